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
	"pacelog/internal/retry"
)

// A restore aborts every transaction that is open in a group's copy. Each transaction is therefore whole or absent if there
// is an instant, the cut, such that every copy has the commit markers from before it, and none from after it.
//
// The first pass copies as if no transaction committed. If one did, the next pass holds all commits while it takes the
// snapshots of the groups concerned. It then copies what those add, and brings the other groups up to date. The
// coordinators finally tell whether one of the others has had a commit since the cut, which takes another pass.

const (
	// maxPassCount bounds the passes of one backup. From fullCutPass on, the cut has the snapshots of all groups.
	maxPassCount = 20
	fullCutPass  = 3
	// minHoldTimeout ends a hold whose command has died. It doubles whenever the snapshots have taken longer.
	minHoldTimeout = 3 * time.Second
	// cutRetryDelay lets the producers work between two holds.
	cutRetryDelay = time.Second
)

var (
	errNoCut = errors.New("leader changes, compaction, retention or DeleteRecords keep invalidating the snapshots in which transactions are whole " +
		"and consumers skip no record; repeat the command, which keeps what it has copied")
	// errCutUnsupported means that a coordinator runs release 0.5.0.
	errCutUnsupported = errors.New("a transaction coordinator cannot hold commits")
)

// cut is the instant that one pass copies.
type cut struct {
	positions map[ids.Group]transactions.CommitPosition // of the coordinators
	// snapshots were taken while commits were held. The first pass has none.
	snapshots map[ids.Group]leaderSnapshot
}

type leaderSnapshot struct {
	*node.Snapshot
	leader      *api.Client
	receiveTime time.Time // not before the snapshot was taken
}

// commitList combines the answers of all coordinators.
type commitList struct {
	positions map[ids.Group]transactions.CommitPosition
	groups    map[ids.Group]bool
	// isPartial means that a coordinator has changed, so groups may lack some.
	isPartial bool
}

// copyToCut is copyCluster, repeated until all transactions are whole and no copy has a late deletion.
// After errCutUnsupported, the result is still valid.
func (c *creation) copyToCut(ctx context.Context, catalog *api.BackupCatalog) (*api.BackupCatalog, error) {
	start, cutErr := c.listCommitsWithRetries(ctx)
	if cutErr != nil && !errors.Is(cutErr, errCutUnsupported) {
		return nil, cutErr
	}
	c.cut.positions, c.offsetsTime = start.positions, time.Now()
	cutTopics := map[[16]byte]bool{}
	c.heldGroups = map[ids.Group]bool{}
	defer c.releaseDeletions(ctx, c.heldGroups)
	for pass := 1; ; pass++ {
		var err error
		if len(c.coordinatorGroups) > 0 { // An earlier catalog may lack a topic with a commit from before the cut.
			if catalog, err = c.fetchCatalog(ctx); err != nil {
				return nil, err
			}
		}
		c.lastPass, c.next.Groups = c.next.Groups, map[ids.Group]*groupCopy{}
		if catalog, err = c.copyCluster(ctx, catalog); err != nil {
			return nil, err
		}
		commits, err := c.listCommitsWithRetries(ctx)
		if err != nil && !errors.Is(err, errCutUnsupported) {
			return nil, err
		}
		cutErr = cmp.Or(cutErr, err)
		lateGroups := c.listGroupsWithLateDeletions(catalog)
		// A failed cut may have left consumer offsets that are newer than other copies.
		if len(lateGroups) == 0 && (cutErr == nil && c.matchesCut(catalog, commits) || cutErr != nil && len(c.cut.snapshots) == 0) {
			return catalog, cutErr
		}
		if pass == maxPassCount {
			return nil, errNoCut
		}
		for _, id := range lateGroups {
			c.heldGroups[id] = true
		}
		c.holdDeletions(ctx, c.heldGroups)
		var offsetGroups, otherGroups []ids.Group
		for _, topic := range catalog.Topics {
			// A producer that has committed in one partition may soon use the others.
			if pass >= fullCutPass || slices.ContainsFunc(topic.Groups, func(id ids.Group) bool { return commits.groups[id] || c.heldGroups[id] }) {
				cutTopics[topic.ID] = true
			}
			if topic.Name == controller.OffsetsTopic {
				offsetGroups = topic.Groups
			} else if cutTopics[topic.ID] {
				otherGroups = append(otherGroups, topic.Groups...)
			}
		}
		if cutErr == nil {
			cutErr = c.takeCutWithRetries(ctx, offsetGroups, otherGroups)
		}
		if errors.Is(cutErr, errCutUnsupported) {
			c.cut, c.offsetsTime = cut{}, time.Now()
		} else if cutErr != nil {
			return nil, cutErr
		}
	}
}

// matchesCut reports whether the pass has copied the cut, given the commits since then.
func (c *creation) matchesCut(catalog *api.BackupCatalog, commits commitList) bool {
	for _, topic := range catalog.Topics {
		for _, id := range topic.Groups {
			// Consumer offsets must not be newer than any other copy.
			isOutOfOrder := topic.Name == controller.OffsetsTopic && len(c.cut.snapshots) > 0
			if !c.next.Groups[id].isAtCut && (commits.isPartial || commits.groups[id] || isOutOfOrder) {
				return false
			}
		}
	}
	return true
}

// listCommits sends query to each coordinator, for the commits since its entry in positions. callLeader may repeat request.
func (c *creation) listCommits(
	ctx context.Context, positions map[ids.Group]transactions.CommitPosition, query transactions.CommitQuery,
	callLeader func(ctx context.Context, id ids.Group, request func(*api.Client) error) error,
) (commitList, error) {
	var mutex sync.Mutex
	list := commitList{positions: map[ids.Group]transactions.CommitPosition{}, groups: map[ids.Group]bool{}}
	errs := make([]error, len(c.coordinatorGroups))
	var workers sync.WaitGroup // One failure must not keep the others from ending their holds.
	for index, id := range c.coordinatorGroups {
		workers.Go(func() {
			errs[index] = callLeader(ctx, id, func(leader *api.Client) error {
				own := query
				own.Since = positions[id]
				commits, err := leader.ListCommits(ctx, id, own)
				if isNotFound(err) {
					return errCutUnsupported
				}
				if err != nil {
					return fmt.Errorf("ask group %d of %s for its commits: %w", id, controller.TransactionsTopic, err)
				}
				mutex.Lock()
				defer mutex.Unlock()
				list.positions[id], list.isPartial = commits.Position, list.isPartial || commits.Position.Term != own.Since.Term
				for _, marked := range commits.Groups {
					list.groups[marked] = true
				}
				return nil
			})
		})
	}
	workers.Wait()
	return list, cmp.Or(errs...)
}

// listCommitsWithRetries returns the commits since the cut.
func (c *creation) listCommitsWithRetries(ctx context.Context) (commitList, error) {
	return c.listCommits(ctx, c.cut.positions, transactions.CommitQuery{}, func(ctx context.Context, id ids.Group, request func(*api.Client) error) error {
		return c.cluster.retryWithProgress(ctx, new(int64), func() error {
			leader, err := c.cluster.connectLeader(ctx, id)
			if err != nil {
				return fmt.Errorf("group %d of %s: %w", id, controller.TransactionsTopic, err)
			}
			return request(leader)
		})
	})
}

func (c *creation) takeCutWithRetries(ctx context.Context, offsetGroups, otherGroups []ids.Group) error {
	holdTimeout, attemptCount := minHoldTimeout, 0
	var holdMillis int64 // A longer hold counts as progress.
	return c.cluster.retryWithProgress(ctx, &holdMillis, func() error {
		if attemptCount++; attemptCount > 1 && !retry.Sleep(ctx, cutRetryDelay) {
			return ctx.Err()
		}
		leaders, err := c.connectLeaders(ctx, slices.Concat(c.coordinatorGroups, offsetGroups, otherGroups))
		if err != nil {
			return err
		}
		needsMoreTime, err := c.takeCut(ctx, leaders, holdTimeout, offsetGroups, otherGroups)
		if needsMoreTime {
			holdTimeout = min(2*holdTimeout, transactions.MaxCommitHold)
			holdMillis = holdTimeout.Milliseconds()
		}
		return err
	})
}

// connectLeaders keeps the search for leaders out of the hold. The result omits the groups of deleted topics.
func (c *creation) connectLeaders(ctx context.Context, groupIDs []ids.Group) (map[ids.Group]*api.Client, error) {
	list, err := c.cluster.Client.ListGroups(ctx, "")
	if err != nil {
		return nil, err
	}
	groups, leaders := map[ids.Group]*api.Group{}, map[ids.Group]*api.Client{}
	for index, group := range list.Groups {
		groups[group.ID] = &list.Groups[index]
	}
	for _, id := range groupIDs {
		if group := groups[id]; group != nil && !controller.IsHiddenName(group.Topic) {
			if leaders[id], err = c.cluster.connectGroupLeader(ctx, group); err != nil {
				return nil, fmt.Errorf("group %s: %w", group.Name, err)
			}
		}
	}
	return leaders, nil
}

// takeCut holds all commits while it takes the snapshots of each phase in turn. It repeats no request.
func (c *creation) takeCut(
	ctx context.Context, leaders map[ids.Group]*api.Client, holdTimeout time.Duration, phases ...[]ids.Group,
) (needsMoreTime bool, err error) {
	callLeader := func(_ context.Context, id ids.Group, request func(*api.Client) error) error {
		if leaders[id] == nil {
			return newTransientError("group %d of %s is not listed", id, controller.TransactionsTopic)
		}
		return request(leaders[id])
	}
	holdContext, cancelHold := context.WithTimeout(ctx, holdTimeout)
	defer cancelHold()
	held, err := c.listCommits(holdContext, c.cut.positions, transactions.CommitQuery{HoldMillis: holdTimeout.Milliseconds()}, callLeader)
	var snapshots map[ids.Group]leaderSnapshot
	if err == nil {
		c.offsetsTime = time.Now()
		snapshots, err = c.takeSnapshots(holdContext, leaders, phases)
		needsMoreTime = err != nil && holdContext.Err() != nil
	}
	if err != nil && holdContext.Err() != nil && ctx.Err() == nil {
		err = newTransientError("the markers of earlier transactions and the snapshots took over %v, while commits were held", holdTimeout)
	}
	releaseContext, cancelRelease := context.WithTimeout(context.WithoutCancel(ctx), groupViewTimeout)
	defer cancelRelease()
	released, releaseErr := c.listCommits(releaseContext, held.positions, transactions.CommitQuery{EndsHold: true}, callLeader)
	switch {
	case err != nil:
		return needsMoreTime, err
	case releaseErr != nil:
		return false, newTransientError("%v", releaseErr)
	case released.isPartial || len(released.groups) > 0:
		return false, newTransientError("a transaction coordinator has stopped holding commits before the last snapshot")
	}
	c.cut = cut{positions: released.positions, snapshots: snapshots}
	return false, nil
}
