package admin

import (
	"net/http"

	"golang.org/x/sync/errgroup"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/node"
)

const (
	// snapshotWorkerCount groups of one batch confirm their leader at a time.
	snapshotWorkerCount = 128
	// maxSnapshotBatchBytes is the size of the states from which a batch takes no further snapshots.
	maxSnapshotBatchBytes = 8 << 20
)

// takeSnapshotBatch saves a backup one round trip per group while it holds commits.
func (s *Service) takeSnapshotBatch(request *http.Request, body *api.SnapshotBatchRequest) (*api.SnapshotBatch, error) {
	if len(body.Groups) == 0 || len(body.Groups) > api.MaxSnapshotBatchLength {
		return nil, newError(controller.CodeInvalid, "groups has %d elements, expected 1 to %d", len(body.Groups), api.MaxSnapshotBatchLength)
	}
	for _, group := range body.Groups {
		if err := checkGroupBackupRight(request, group.ID); err != nil {
			return nil, err
		}
	}
	return collectSnapshots(body.Groups, func(group *api.GroupSnapshotRequest) (*node.Snapshot, error) {
		return s.takeGroupSnapshot(request, group.ID, &group.SnapshotRequest)
	})
}

// collectSnapshots stops after the first error, or at maxSnapshotBatchBytes.
func collectSnapshots(groups []api.GroupSnapshotRequest, takeSnapshot func(*api.GroupSnapshotRequest) (*node.Snapshot, error)) (*api.SnapshotBatch, error) {
	snapshots := make([]*node.Snapshot, len(groups))
	end := 0
	for byteCount := 0; end < len(groups) && byteCount < maxSnapshotBatchBytes; {
		start := end
		end = min(start+snapshotWorkerCount, len(groups))
		var workers errgroup.Group
		for index := start; index < end; index++ {
			workers.Go(func() (err error) {
				snapshots[index], err = takeSnapshot(&groups[index])
				return err
			})
		}
		if err := workers.Wait(); err != nil {
			return nil, err
		}
		for _, snapshot := range snapshots[start:end] {
			byteCount += len(snapshot.State)
		}
	}
	return &api.SnapshotBatch{Snapshots: snapshots[:end]}, nil
}
