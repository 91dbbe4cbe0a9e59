package backup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

// cutWorkerCount batches are in flight while commits are held.
const cutWorkerCount = 32

// snapshotBatch is a request to one leader, and its result.
type snapshotBatch struct {
	leader    *api.Client
	groups    []api.GroupSnapshotRequest
	snapshots []*node.Snapshot // in the order of groups
}

// takeSnapshots runs while commits are held, so each phase asks all its leaders at once, for many groups per request.
func (c *creation) takeSnapshots(ctx context.Context, leaders map[ids.Group]*api.Client, phases [][]ids.Group) (map[ids.Group]leaderSnapshot, error) {
	snapshots := map[ids.Group]leaderSnapshot{}
	for _, groups := range phases {
		batches := buildSnapshotBatches(leaders, groups, func(id ids.Group) api.SnapshotRequest {
			return api.SnapshotRequest{Earlier: c.next.Groups[id].History}
		})
		if err := runWorkersWithLimit(ctx, cutWorkerCount, batches, c.takeSnapshotBatch); err != nil {
			return nil, err
		}
		for _, batch := range batches {
			for index, group := range batch.groups {
				snapshots[group.ID] = leaderSnapshot{batch.snapshots[index], batch.leader, time.Now()}
			}
		}
	}
	return snapshots, nil
}

// buildSnapshotBatches omits the groups that leaders lacks.
func buildSnapshotBatches(leaders map[ids.Group]*api.Client, groups []ids.Group, buildRequest func(ids.Group) api.SnapshotRequest) (batches []*snapshotBatch) {
	requests := map[*api.Client][]api.GroupSnapshotRequest{}
	for _, id := range groups {
		if leader := leaders[id]; leader != nil {
			requests[leader] = append(requests[leader], api.GroupSnapshotRequest{ID: id, SnapshotRequest: buildRequest(id)})
		}
	}
	for leader, leaderRequests := range requests {
		for chunk := range slices.Chunk(leaderRequests, api.MaxSnapshotBatchLength) {
			batches = append(batches, &snapshotBatch{leader: leader, groups: chunk})
		}
	}
	return batches
}

// takeSnapshots repeats the request for the groups that a response lacks.
func (b *snapshotBatch) takeSnapshots(ctx context.Context) error {
	for len(b.snapshots) < len(b.groups) {
		snapshots, err := b.leader.TakeSnapshotBatch(ctx, b.groups[len(b.snapshots):])
		if err != nil {
			return err
		}
		b.snapshots = append(b.snapshots, snapshots...)
	}
	return nil
}

func (c *creation) takeSnapshotBatch(ctx context.Context, batch *snapshotBatch) error {
	err := batch.takeSnapshots(ctx)
	if isNotFound(err) {
		return c.takeSnapshotsSeparately(ctx, batch)
	}
	if err != nil {
		remaining := batch.groups[len(batch.snapshots):]
		return fmt.Errorf("take the snapshots of %d groups from the leader of %s: %w", len(remaining), c.next.Groups[remaining[0].ID].Name, err)
	}
	return nil
}

// takeSnapshotsSeparately is for a node of release 0.5.0, which has no batches. It also names a group that a leader lacks.
func (c *creation) takeSnapshotsSeparately(ctx context.Context, batch *snapshotBatch) error {
	batch.snapshots = make([]*node.Snapshot, len(batch.groups))
	indexes := make([]int, len(batch.groups))
	for index := range indexes {
		indexes[index] = index
	}
	return runWorkersWithLimit(ctx, cutWorkerCount, indexes, func(ctx context.Context, index int) (err error) {
		group := batch.groups[index]
		if batch.snapshots[index], err = takeSnapshot(ctx, batch.leader, group.ID, group.Earlier); err != nil {
			return fmt.Errorf("take a snapshot of group %s: %w", c.next.Groups[group.ID].Name, err)
		}
		return nil
	})
}
