package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/node/transactions"
	"pacelog/internal/version"
)

// A coordinator of release 0.5.0 allows no cut, so a transaction that commits during the backup may be committed in only
// some of its groups. The coordinators' states before and after the copy then show which transactional IDs that concerns.

// SplitTransactions are the transactions of one ID that a restore may show in part.
type SplitTransactions struct {
	TransactionalID string `json:"transactional_id"`
	ProducerID      int64  `json:"producer_id"` // at the end of the backup
	// Since is the start of the first of them. All earlier ones are whole.
	Since time.Time `json:"since"`
}

// copyWithTransactions is copyToCut, but lists the split transactions if a coordinator allows no cut.
func (c *creation) copyWithTransactions(ctx context.Context, catalog *api.BackupCatalog) (_ *api.BackupCatalog, err error) {
	if catalog.ClusterVersion >= version.Cluster6 {
		return c.copyToCut(ctx, catalog)
	}
	before, err := c.listTransactions(ctx)
	if err != nil {
		return nil, err
	}
	if catalog, err = c.copyToCut(ctx, catalog); !errors.Is(err, errCutUnsupported) {
		return catalog, err
	}
	after, err := c.listTransactions(ctx)
	c.next.SplitTransactions = findSplitTransactions(before, after, c.next.StartTime)
	return catalog, err
}

// listTransactions returns the state of every transactional ID.
func (c *creation) listTransactions(ctx context.Context) (map[string]transactions.Description, error) {
	var mutex sync.Mutex
	descriptions := map[string]transactions.Description{}
	return descriptions, runWorkers(ctx, c.coordinatorGroups, func(ctx context.Context, id ids.Group) error {
		snapshot, err := retryRequest(ctx, c.cluster, func() (*node.Snapshot, error) {
			leader, err := c.cluster.connectLeader(ctx, id)
			if err != nil {
				return nil, err
			}
			return leader.TakeSnapshot(ctx, id, api.SnapshotRequest{ListsTransactions: true})
		})
		if err != nil {
			return fmt.Errorf("list the transactions in group %d of %s: %w", id, controller.TransactionsTopic, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, description := range snapshot.Transactions {
			descriptions[description.ID] = description
		}
		return nil
	})
}

// findSplitTransactions compares the states from before the first snapshot, at startTime, and after the last.
func findSplitTransactions(before, after map[string]transactions.Description, startTime time.Time) (split []SplitTransactions) {
	for id, last := range after {
		first, isKnown := before[id]
		if first.Status != transactions.StatusPrepareCommit && first.EndedSerial == last.EndedSerial {
			continue
		}
		found := SplitTransactions{TransactionalID: id, ProducerID: last.Producer.ID, Since: startTime}
		if since := time.UnixMilli(first.StartTime).UTC(); isKnown && first.StartTime >= 0 && since.Before(startTime) {
			found.Since = since
		}
		split = append(split, found)
	}
	slices.SortFunc(split, func(a, b SplitTransactions) int { return cmp.Compare(a.TransactionalID, b.TransactionalID) })
	return split
}

// mayHoldUnlistedAborts reports whether the chunk may have aborted records that the source has compacted away, and
// has since dropped from its index.
func (c *chunk) mayHoldUnlistedAborts(snapshot *node.Snapshot) bool {
	return max(c.Start, c.CleanPoint, snapshot.Offsets.Start) < min(c.End, snapshot.AbortedStart)
}
