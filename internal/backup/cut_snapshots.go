package backup

import (
	"context"
	"fmt"
	"slices"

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
		batches := c.buildSnapshotBatches(leaders, groups)
		if err := runWorkersWithLimit(ctx, cutWorkerCount, batches, c.takeSnapshotBatch); err != nil {
			return nil, err
		}
		for _, batch := range batches {
			for index, group := range batch.groups {
				snapshots[group.ID] = leaderSnapshot{batch.snapshots[index], batch.leader}
			}
		}
	}
	return snapshots, nil
}

// buildSnapshotBatches omits the groups that leaders lacks.
func (c *creation) buildSnapshotBatches(leaders map[ids.Group]*api.Client, groups []ids.Group) (batches []*snapshotBatch) {
	requests := map[*api.Client][]api.GroupSnapshotRequest{}
	for _, id := range groups {
		if leader := leaders[id]; leader != nil {
			request := api.GroupSnapshotRequest{ID: id, SnapshotRequest: api.SnapshotRequest{Earlier: c.next.Groups[id].History}}
			requests[leader] = append(requests[leader], request)
		}
	}
	for leader, leaderRequests := range requests {
		for chunk := range slices.Chunk(leaderRequests, api.MaxSnapshotBatchLength) {
			batches = append(batches, &snapshotBatch{leader: leader, groups: chunk})
		}
	}
	return batches
}

func (c *creation) takeSnapshotBatch(ctx context.Context, batch *snapshotBatch) error {
	for len(batch.snapshots) < len(batch.groups) {
		remaining := batch.groups[len(batch.snapshots):]
		snapshots, err := batch.leader.TakeSnapshotBatch(ctx, remaining)
		if isNotFound(err) {
			return c.takeSnapshotsSeparately(ctx, batch)
		}
		if err != nil {
			return fmt.Errorf("take the snapshots of %d groups from the leader of %s: %w", len(remaining), c.next.Groups[remaining[0].ID].Name, err)
		}
		batch.snapshots = append(batch.snapshots, snapshots...)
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
