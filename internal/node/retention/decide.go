package retention

import (
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/storage/compaction"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// ProposeDecisions proposes retention and producer expiry. It requires an established leader and a current catalog
// that knows the group.
func (p *Planner) ProposeDecisions(g *group.Group) {
	if !p.startDecision(g) {
		return
	}
	if len(g.ListProposedTransactions()) > 0 {
		p.Transactions.WatchGroup(g)
	}
	now := p.getAgeTime(g)
	settings := g.ReloadDeletionSettings()
	g.StoreRestoredLimit()
	p.Producers.ProposeProducerExpiry(g, now, settings.ProducerExpiry, settings.NamedProducerExpiry)
	if p.Stores.HasOpenStore(g) && !getState(g).isDeciding && p.mayUseCatalog() {
		p.decideRetention(g, now, settings.Config)
	}
}

// mayHaveOldRecords reports whether a search for the records before cutoff could advance the log start.
func (p *Planner) mayHaveOldRecords(g *group.Group, cutoff int64) bool {
	local := getState(g)
	// A backfill can bring older records, and a corrected clock a cap on the time.
	if len(g.GetGaps()) > 0 || local.nextAppendTime > p.getMaxValidTime() {
		local.nextAppendTime = 0
	}
	return local.nextAppendTime < cutoff && hasStoredRecords(g)
}

func hasStoredRecords(g *group.Group) bool {
	written := g.GetCoverage().Written
	return len(written) > 0 && written[len(written)-1].End > g.GetState().LogStart
}

// getCountedStart returns the offset from which the store's bytes count toward retention.bytes. Until the store has reached
// the committed target, it may hold records below it that the group has removed, and their size would displace live keys.
func getCountedStart(g *group.Group) int64 {
	if point := g.GetState().CompactionPoint; needsPassTo(g, point) {
		return point
	}
	return 0
}

func needsPassTo(g *group.Group, point int64) bool {
	state := g.GetState()
	return compaction.IsNeeded(g.GetCoverage(), compaction.Target{LogStart: state.LogStart, CompactionPoint: point, PurgePoint: state.PurgePoint})
}

// getRestoredTombstoneEnd returns the offset below which a restored group may hold tombstones that its source had purged.
// They stay until its first purge, and must not count toward retention.bytes either.
func (p *Planner) getRestoredTombstoneEnd(g *group.Group, config *controller.TopicConfig) int64 {
	if state := g.GetState(); config.Compact && state.PurgePoint == 0 && p.Metadata.GetCatalog().IsRestoredGroup(g.ID) {
		return state.PurgeCandidate
	}
	return 0
}

func (p *Planner) decideRetention(g *group.Group, now int64, config controller.TopicConfig) {
	local := getState(g)
	state, coverage := g.GetState(), g.GetCoverage()
	var proposed replica.Retention
	// A gap only makes the store look smaller and younger, so deletion goes on; the gap may never be filled.
	// Compaction goes on too if only that can free the space to fill it.
	mayCompact := config.Compact && (len(g.GetGaps()) == 0 || p.Disk.IsFull())
	// A backup can be less compacted than its source. The restore ends once compaction has caught up.
	isRestoring := config.Compact && p.Metadata.GetCatalog().GetRestoringBackup(g.ID) != ""
	isTooLarge := config.Delete && config.RetentionBytes >= 0 && coverage.RawBytes > config.RetentionBytes && !isRestoring
	countedStart, allowedPoint := getCountedStart(g), g.GetAllowedCompactionPoint()
	// The committed target stays until the leader has reached it, or its size might never be known.
	mayCompact = mayCompact && (!isTooLarge || !needsPassTo(g, allowedPoint))
	if mayCompact && len(g.GetGaps()) == 0 && !isRestoring {
		proposed.PurgePoint = p.advancePurgeWait(g, now, config.DeleteRetentionMillis)
	}
	retainBytes := p.Compactor.GetRetainBytes(g)
	needsCompaction := mayCompact && max(coverage.CompactedThrough, state.LogStart) >= allowedPoint &&
		p.Compactor.IsPassDue(g, retainBytes)
	if mayCompact && p.Compactor.IsPassWaitingForFlush(g, retainBytes) {
		p.Flusher.FlushEverything(g)
	}
	keptBytes := p.Compactor.GetBytesAfterPass(g, retainBytes)
	isTooOld := config.Delete && config.RetentionMillis >= 0 && p.mayHaveOldRecords(g, now-config.RetentionMillis)
	proposed.LogStart = p.findElapsedLogStart(g, &config)
	lags, currentPoint := p.buildLagPolicy(g, &config, now), max(allowedPoint, state.LogStart)
	checksErasure := mayCompact && config.MaxCompactionLagMillis > 0 && p.startErasureCheck(g, now, lags)
	countedStart = max(countedStart, p.getRestoredTombstoneEnd(g, &config))
	search := newSizeSearch(coverage, config.RetentionBytes, countedStart)
	isTooLarge = isTooLarge && search != local.finishedSizeSearch
	if !needsCompaction && !checksErasure && !isTooLarge && !isTooOld && proposed.LogStart == 0 && proposed.PurgePoint <= state.PurgePoint {
		p.settleDecision(g, now)
		return
	}
	local.isDeciding = true
	isExact := isTooLarge && p.admitExactSizeSearch()
	var ageBoundary segment.AgeBoundary
	hadGap := len(g.GetGaps()) > 0
	p.Stores.RunStoreJob(g, iosched.Flush, vfs.Alignment, func(store *segment.Store) (total vfs.Usage, err error) {
		find := func(isNeeded bool, offset *int64, search func(int64) (int64, vfs.Usage, error), argument int64) {
			if isNeeded && err == nil {
				found, usage, searchErr := search(argument)
				total.Add(usage)
				*offset, err = max(*offset, found), searchErr
			}
		}
		find(needsCompaction, &proposed.CompactionPoint, store.FindBatchBySize, keptBytes)
		var sizeBoundary int64
		find(isExact, &sizeBoundary, store.FindOffsetBySize, config.RetentionBytes)
		if find(isTooLarge && !isExact, &sizeBoundary, store.FindSpanBySize, config.RetentionBytes); sizeBoundary >= countedStart {
			proposed.LogStart = max(proposed.LogStart, sizeBoundary)
		}
		if isTooOld && err == nil {
			var usage vfs.Usage
			ageBoundary, usage, err = store.FindAgeBoundary(now - config.RetentionMillis)
			total.Add(usage)
			proposed.LogStart = max(proposed.LogStart, ageBoundary.Offset)
		}
		if err == nil {
			proposed.CompactionPoint, err = lags.limitPoint(store, proposed.CompactionPoint, &total)
		}
		if checksErasure && err == nil {
			var erasurePoint int64
			erasurePoint, err = lags.findErasurePoint(store, currentPoint, &total)
			proposed.CompactionPoint = max(proposed.CompactionPoint, erasurePoint)
		}
		return total, err
	}, func(err error) {
		// The settings may have changed during the search.
		if err != nil || g.Config == nil || g.ReloadDeletionSettings().Config != config {
			proposed, isExact = replica.Retention{}, false
		}
		p.proposeRetention(g, proposed, func(proposalErr error) {
			local.isDeciding = false
			if isExact && proposalErr == nil {
				local.finishedSizeSearch = search
			}
			if isTooOld && !hadGap && g.GetState().LogStart >= ageBoundary.Offset {
				local.nextAppendTime = ageBoundary.NextAppendTime
			}
		})
	})
}

func (p *Planner) proposeRetention(g *group.Group, proposed replica.Retention, done func(error)) {
	proposed.CompactionPoint = min(proposed.CompactionPoint, g.GetState().GetMaxCompactionPoint())
	switch current := g.GetState().Retention; {
	case g.IsClosed || !g.CanPropose():
		done(nodeerr.ErrNotLeader)
	case proposed.LogStart <= current.LogStart && proposed.CompactionPoint <= g.GetAllowedCompactionPoint() &&
		proposed.PurgePoint <= current.PurgePoint:
		done(nil)
	default:
		if proposed.CompactionPoint > g.GetAllowedCompactionPoint() {
			g.ProposeCompactionLimit(proposed.CompactionPoint)
		}
		g.ProposeRetention(proposed, p.Now()+group.ControlEntryTimeout,
			replica.CompleterFunc(func(outcome replica.Outcome) { done(outcome.Err) }))
	}
}

// deletionHoldPollInterval is how often a waiting DeleteRecords checks whether the hold has ended.
const deletionHoldPollInterval = 250 * time.Millisecond

// DeleteRecords, on the leader, commits a log start of at least offset; -1 means the log end. openTime is the loop's
// time at which the request's connection was opened. A delayed request for -1 would delete what was appended after
// its repetition, so it is refused if another connection or another leader may have deleted records since then.
// checkAccess, unless it is nil, follows the wait for the leader's confirmation. Its error becomes ErrUnavailable.
// While a backup holds the group's deletions, the request waits for at most group.MaxDeletionHold.
func (p *Planner) DeleteRecords(id ids.Group, offset int64, openTime time.Duration, checkAccess func() error, done func(error)) {
	p.Loop.Post(func() {
		p.deleteRecordsAfterHold(id, offset, openTime, p.Now()+group.MaxDeletionHold, checkAccess, done)
	})
}

func (p *Planner) deleteRecordsAfterHold(id ids.Group, offset int64, openTime, waitDeadline time.Duration, checkAccess func() error, done func(error)) {
	p.Access.ConfirmLeader(id, func(g *group.Group, err error) {
		if err == nil && checkAccess != nil && checkAccess() != nil {
			err = nodeerr.ErrUnavailable
		}
		if err != nil {
			done(err)
			return
		}
		isOnlyLeader := p.Now()-g.GetLeaderAge() <= openTime || g.GetElectionCause().Reason == raft.ReasonFirstElection
		isCurrent := isOnlyLeader && (g.DeletionTime <= openTime || g.DeleterOpenTime == openTime)
		if offset == -1 && !isCurrent {
			done(nodeerr.ErrOutdatedConnection)
			return
		}
		if offset == -1 { // resolved before the wait, which must not extend the deletion to later appends
			offset = g.GetState().NextOffset
		}
		if offset < 0 || offset > g.GetState().NextOffset {
			done(nodeerr.ErrOffsetOutOfRange)
			return
		}
		if p.Now() < min(g.DeletionHoldEnd, waitDeadline) {
			p.Loop.After(deletionHoldPollInterval, func() { p.deleteRecordsAfterHold(id, offset, openTime, waitDeadline, checkAccess, done) })
			return
		}
		if g.DeletionTime, g.DeleterOpenTime = p.Now(), -1; isCurrent {
			g.DeleterOpenTime = openTime
		}
		p.proposeRetention(g, replica.Retention{LogStart: offset}, done)
	})
}

// CompactGroup, on the leader, commits a compaction point that keeps the newest retainBytes whole, and the records
// within the minimum compaction lag.
func (p *Planner) CompactGroup(id ids.Group, retainBytes int64, done func(error)) {
	p.Loop.Post(func() {
		p.Access.ConfirmLeader(id, func(g *group.Group, err error) {
			switch {
			case err != nil:
				done(err)
			case g.Config == nil || !g.ReloadDeletionSettings().Config.Compact:
				message := "the topic's cleanup.policy does not include compact"
				if g.HasLostSetting(controller.CleanupPolicySetting) {
					message = "a recovery of the metadata group has lost a change of cleanup.policy; set it again with `pacelog topic alter`"
				}
				done(&controller.Error{Code: controller.CodeInvalidConfig, Message: message})
			case retainBytes == 0 && g.Config.MinCompactionLagMillis == 0:
				p.proposeRetention(g, replica.Retention{CompactionPoint: g.GetState().NextOffset}, done)
			case !p.Stores.HasOpenStore(g) || len(g.GetGaps()) > 0 && !p.Disk.IsFull():
				done(nodeerr.ErrUnavailable)
			default:
				var point int64
				config := *g.Config
				lags := p.buildLagPolicy(g, &config, p.getAgeTime(g))
				recentPoint := findRecentOffsetBySize(g, retainBytes)
				storedRetainBytes := max(0, retainBytes-int64(g.GetUnflushedBytes()))
				p.Stores.RunStoreJob(g, iosched.Flush, vfs.Alignment,
					func(store *segment.Store) (usage vfs.Usage, err error) {
						point, usage, err = store.FindBatchBySize(storedRetainBytes)
						if err == nil {
							point, err = lags.limitPoint(store, max(point, recentPoint), &usage)
						}
						return usage, err
					}, func(err error) {
						if err != nil || g.Config == nil || g.ReloadDeletionSettings().Config != config {
							done(nodeerr.ErrUnavailable)
							return
						}
						p.proposeRetention(g, replica.Retention{CompactionPoint: point}, done)
					})
			}
		})
	})
}

// findRecentOffsetBySize returns the highest batch boundary in memory that has at least rawBytes after it, or 0.
func findRecentOffsetBySize(g *group.Group, rawBytes int64) (offset int64) {
	excessBytes := -rawBytes
	g.VisitRecent(g.GetRecentStart(), func(data batch.Batch) bool {
		excessBytes += int64(len(data))
		return true
	})
	g.VisitRecent(g.GetRecentStart(), func(data batch.Batch) bool {
		if excessBytes -= int64(len(data)); excessBytes >= 0 {
			offset = data.GetNextOffset()
		}
		return excessBytes >= 0
	})
	return offset
}
