package admin

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/node/recovery"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/storage/segment"
)

// survivor is a candidate with the report that it came from.
type survivor struct {
	api.RecoveryCandidate
	report *node.CopyReport
}

func (s survivor) isLeader() bool { return !s.IsQuarantined && s.report.Role == leaderRole }

// findStaleEnd returns the offset below which other may hold records whose tombstones the log of s has purged.
func (s survivor) findStaleEnd(other *node.CopyReport) int64 {
	if max(other.CompactedThrough, other.Position.LogStart) < s.report.PurgePoint {
		return s.report.PurgePoint
	}
	return 0
}

// findSharedEnd returns the offset below which the records of other belong to the log of s too.
func (s survivor) findSharedEnd(other survivor) int64 {
	return s.report.History.FindSharedEnd(other.report.History, other.CommitOffset)
}

// findPossibleEnd is findSharedEnd with the unproven records of other.
func (s survivor) findPossibleEnd(other survivor) int64 {
	return s.report.History.FindPossibleEnd(other.report.History, other.CommitOffset)
}

// hasReplacedTail reports whether other has committed records in place of the uncommitted entries of s. Its last term
// can be the lower one if it has received only a part of a later leader's log.
func (s survivor) hasReplacedTail(other survivor) bool {
	isReplaced := other.report.History.CurrentTerm > s.LastTerm && other.CommitOffset > s.findSharedEnd(other) || s.hasLaterTermBelowCommit(other)
	return isReplaced && other.LastTerm < s.LastTerm && !other.report.History.MayHaveOtherEntries(s.report.History, s.report.CommitIndex) &&
		s.CommitOffset <= min(other.findSharedEnd(s), other.report.History.EndOffset)
}

// hasLaterTermBelowCommit reports whether s has an uncommitted record of a term after the last one of other, at an offset
// that other has committed. Segments that are ahead of their WAL have no index at which a fork could show.
func (s survivor) hasLaterTermBelowCommit(other survivor) bool {
	history := s.report.History
	index := slices.IndexFunc(history.Terms, func(start replica.Term) bool { return start.Term > other.LastTerm })
	if index < 0 || other.LastTerm == 0 {
		return false
	}
	offsets := segment.Range{Start: max(s.CommitOffset, history.Terms[index].Offset), End: min(history.EndOffset, other.CommitOffset)}
	return offsets.Start < offsets.End && len(offsets.Subtract(s.report.Gaps)) > 0
}

func compareLogs(a, b survivor) int {
	return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex))
}

// rankSurvivors puts the copy first that an election would pick, because its log reaches every committed entry
// of the others. The exceptions are a copy that continues that log beyond its damaged WAL, and hasReplacedTail.
func rankSurvivors(copies map[ids.Node]*node.GroupCopies) ([]survivor, error) {
	var survivors []survivor
	for _, id := range slices.Sorted(maps.Keys(copies)) {
		if copies[id].IsRecovering {
			return nil, newError(controller.CodeConflict, "node %d is recovering the group; wait until it has finished", id)
		}
		for i, report := range slices.Concat(copies[id].Current, copies[id].Quarantined) {
			candidate := api.RecoveryCandidate{
				Node: id, IsQuarantined: i >= len(copies[id].Current), LastTerm: report.LastTerm, LastIndex: report.LastIndex,
				CommitOffset: report.History.LimitCommitOffset(report.CommitOffset),
			}
			for _, gap := range segment.SubtractRanges(report.Gaps, []segment.Range{{End: report.RecordedLogStart}}) {
				candidate.GapOffsets += gap.End - gap.Start
			}
			if report.LastIndex > 0 || report.CommitOffset > 0 {
				survivors = append(survivors, survivor{candidate, &report})
			}
		}
	}
	return sortSurvivors(survivors), nil
}

// sortSurvivors returns a copy of survivors in the order of rankSurvivors.
func sortSurvivors(survivors []survivor) []survivor {
	survivors = slices.Clone(survivors)
	slices.SortStableFunc(survivors, func(a, b survivor) int { return cmp.Or(compareLogs(b, a), cmp.Compare(a.GapOffsets, b.GapOffsets)) })
	for i, other := range survivors {
		best, history := survivors[0], survivors[0].report.History
		hasUnknownEnd := history.HasSkipped && history.EndOffset == 0 && other.report.History.EndOffset > 0
		if hasUnknownEnd || best.findSharedEnd(other) > history.EndOffset || best.hasReplacedTail(other) {
			copy(survivors[1:], survivors[:i])
			survivors[0] = other
		}
	}
	return survivors
}

// listOffers returns the ranges of the log of s that survivors hold.
func (s survivor) listOffers(survivors []survivor, findEnd func(s, other survivor) int64, getMissing func(*node.CopyReport) []segment.Range) (offers []node.Fill) {
	for _, other := range survivors {
		shared := segment.Range{Start: other.report.Position.LogStart, End: findEnd(s, other)}
		for _, held := range shared.Subtract(getMissing(other.report)) {
			offers = append(offers, node.Fill{Node: other.Node, StoreID: other.report.StoreID, Offsets: held})
		}
	}
	return offers
}

func (s survivor) listMissingOrStale(other *node.CopyReport) []segment.Range {
	whole := segment.Range{End: math.MaxInt64}
	return whole.Subtract(segment.Range{Start: s.findStaleEnd(other), End: whole.End}.Subtract(other.Gaps))
}

// planFills assigns gaps of source to the survivors that hold them below findEnd, and returns the ranges that none holds.
// staleFills is the part of fills that may bring back deleted keys.
func planFills(
	source survivor, survivors []survivor, gaps []segment.Range, findEnd func(s, other survivor) int64, policy api.StaleCopyPolicy,
) (fills, staleFills []node.Fill, lost []segment.Range) {
	lost = gaps
	// A compacted copy lacks the earlier values of keys whose later records may be lost.
	survivors = slices.SortedStableFunc(slices.Values(survivors), func(a, b survivor) int {
		return cmp.Compare(a.report.CompactedThrough, b.report.CompactedThrough)
	})
	assignGaps := func(getMissing func(*node.CopyReport) []segment.Range) (assigned []node.Fill) {
		assigned, lost = recovery.AssignFills(lost, source.listOffers(survivors, findEnd, getMissing))
		return assigned
	}
	cleanFills := assignGaps(source.listMissingOrStale)
	oldFills := assignGaps(func(report *node.CopyReport) []segment.Range { return report.Gaps })
	// Running nodes overwrite their WAL files, so those are the last choice, and are copied first.
	walFills := assignGaps(func(report *node.CopyReport) []segment.Range {
		return segment.Range{End: report.History.EndOffset}.Subtract(report.WALRanges)
	})
	for _, fill := range slices.Concat(walFills, oldFills) {
		// A fill that reaches the purge point contains the tombstones of its own records.
		if fill.Offsets.End < source.report.PurgePoint {
			staleFills = append(staleFills, fill)
		}
	}
	fills = slices.Concat(walFills, cleanFills, oldFills)
	if policy != api.IgnoreStaleCopies {
		return fills, staleFills, lost
	}
	fills = slices.DeleteFunc(fills, func(fill node.Fill) bool { return slices.Contains(staleFills, fill) })
	_, lost = recovery.AssignFills(gaps, fills)
	return fills, nil, lost
}

// chooseSource returns the survivor to recover from, or an error if the group needs no recovery or allows none.
func chooseSource(group *controller.Group, survivors []survivor, choices *api.RecoverRequest) (survivor, error) {
	name := group.GetName()
	if len(survivors) == 0 && len(group.Voters) == 0 { // this node has no catalog
		return survivor{}, newError(controller.CodeConflict, "no reachable node holds a copy of group %s; start a node that has one, or restore a backup into a new cluster", name)
	}
	if len(survivors) == 0 {
		return survivor{}, newError(controller.CodeConflict, "no reachable node holds a copy of group %s; it was placed on nodes %s", name, formatList(sortNodes(group.Voters)))
	}
	if i := slices.IndexFunc(survivors, survivor.isLeader); i >= 0 {
		if survivors[i].GapOffsets == 0 && !survivors[i].report.HasProducerGap {
			return survivor{}, newError(controller.CodeConflict, "group %s needs no recovery: node %d leads it", name, survivors[i].Node)
		}
		survivors = append([]survivor{survivors[i]}, survivors...)
	}
	for candidates := survivors; len(candidates) > 0; candidates = sortSurvivors(candidates[1:]) {
		candidate := candidates[0]
		// Nodes delete the replicas of a group whose record is missing from the middle of the catalog's log.
		if group.ID != ids.MetadataGroup || len(planLog(candidate, survivors, choices).lost) == 0 {
			return candidate, nil
		} else if candidate.isLeader() {
			break
		}
	}
	advice := "start a node that has a whole copy"
	keeping := &api.RecoverRequest{StaleCopies: choices.StaleCopies, Unproven: api.KeepUnproven}
	if slices.ContainsFunc(survivors, func(candidate survivor) bool { return len(planLog(candidate, survivors, keeping).lost) == 0 }) {
		advice += ", or fill it with records that a recovery may have replaced, with --unproven keep"
	}
	return survivor{}, newError(controller.CodeConflict, "group %s has a gap that no reachable copy fills, and recovering it would delete the topics created there; %s", name, advice)
}

// planRecovery returns the description for the operator, and the request for the source's node.
func planRecovery(
	group *controller.Group, copies map[ids.Node]*node.GroupCopies, choices *api.RecoverRequest, abandoned ...ids.Node,
) (*api.Recovery, *node.RecoveryRequest, error) {
	survivors, err := rankSurvivors(copies)
	if err != nil {
		return nil, nil, err
	}
	if err := checkSilentLeader(group, copies); err != nil {
		return nil, nil, err
	}
	readErrors := describeReadErrors(copies)
	if len(survivors) == 0 && len(describeReadErrors(copies, abandoned...)) == 0 && group.ID != ids.MetadataGroup {
		return planEmptyRecovery(group, copies, choices, abandoned)
	}
	source, err := chooseSource(group, survivors, choices)
	if err != nil && len(readErrors) > 0 {
		err = fmt.Errorf("%w. %s", err, strings.Join(readErrors, " "))
	}
	if err != nil {
		return nil, nil, err
	}
	log := planLog(source, survivors, choices)
	lost := log.lost
	if err := checkHungReads(group, survivors, lost); err != nil {
		return nil, nil, err
	}
	request := &node.RecoveryRequest{
		Group: group.ID, FromQuarantine: source.IsQuarantined, StoreID: source.report.StoreID, Fills: log.fills, KeptBatches: log.keptBatches,
		MinOffsetCount: source.report.CountHeldOffsets(), RequiresProducers: !choices.ForgetsProducers,
		Exporters: listExporters(source.report.History, copies, abandoned), NamedSnapshotEnds: map[uint64]int64{},
	}
	for _, answer := range copies {
		request.KnownTerm = max(request.KnownTerm, answer.KnownTerm)
	}
	recovery := &api.Recovery{Group: group.GetName(), Source: source.RecoveryCandidate, MayBeLost: []string{}}
	for _, other := range survivors {
		recovery.Candidates = append(recovery.Candidates, other.RecoveryCandidate)
		request.KnownTerm = max(request.KnownTerm, other.report.Position.Term, other.report.History.CurrentTerm)
		if end := other.report.NamedSnapshotEnd; end > 0 {
			request.NamedSnapshotEnds[other.report.StoreID] = end
		}
		if other != source {
			donor := node.Donor{
				Node: other.Node, StoreID: other.report.StoreID,
				IsDiverged: source.report.History.MayHaveOtherEntries(other.report.History, other.report.CommitIndex),
			}
			if source.report.History.HasSkipped || other.report.History.HasSkipped {
				donor.KeptEnd = log.findKeptEnd(other)
			}
			request.Donors = append(request.Donors, donor)
		}
	}
	log.addLossRisks(recovery, choices)
	recovery.MayBeLost = append(recovery.MayBeLost, describePossibleExpiry(source, lost)...)
	// A leader's log has every committed record, so another copy matters only for what it lacks.
	unread := addReadErrorRisks(recovery, copies, choices, abandoned, !source.isLeader() || len(lost) > 0 || source.report.HasProducerGap)
	log.addProducerRisks(recovery, group, survivors, choices)
	request.AbandonsProducers = source.report.HasProducerGap && !source.IsQuarantined
	if source.isLeader() {
		recovery.KeepsReplicas, request.KeepsMembership, request.LostRanges = true, true, lost
		if err := checkGapRepair(recovery, source, copies, abandoned); err != nil {
			return nil, nil, err
		}
		for _, member := range source.report.Members {
			if len(lost) > 0 && copies[member.Node] == nil {
				request.AbandonedNodes = append(request.AbandonedNodes, member.Node)
			}
		}
		requireAbandonment(recovery, request.AbandonedNodes, abandoned)
		// The log end is left out, because appends continue.
		recovery.Confirmation = formatConfirmation(group, recovery, "gaps"+unread)
		return recovery, request, nil
	}
	others := slices.DeleteFunc(slices.Clone(survivors), func(other survivor) bool { return other == source })
	request.Offers = source.listOffers(others, survivor.findSharedEnd, source.listMissingOrStale)
	if err := checkElectableMajority(group, copies); err != nil {
		return nil, nil, err
	}
	request.RedundantCopies = listRedundantCopies(group.ID, source, others, abandoned)
	recovery.UnreachableNodes = listSilentMembers(group, copies, source.report, slices.MaxFunc(survivors, compareLogs).report)
	requireAbandonment(recovery, recovery.UnreachableNodes, abandoned)
	recovery.Confirmation = formatConfirmation(group, recovery, fmt.Sprintf("%d-%t%s", source.LastIndex, source.IsQuarantined, unread))
	tailLoss := fmt.Sprintf("Acknowledged records from offset %d on are lost, if there are any; their offsets will be reused.", log.endOffset)
	log.addHistoryRisks(recovery, survivors, request.KnownTerm, choices)
	recovery.MayBeLost = slices.Concat([]string{tailLoss}, recovery.MayBeLost, describeRisks(group, source, recovery.UnreachableNodes))
	return recovery, request, nil
}

// listRedundantCopies returns the current replicas among others that must and can export what the recovered log lacks.
// That excludes those of another generation: at an offset that compaction or retention has emptied, an export cannot tell
// whether the log had their record or a recovery had reused the offset.
func listRedundantCopies(id ids.Group, source survivor, others []survivor, abandoned []ids.Node) (redundant []recovery.RedundantCopy) {
	for _, other := range others {
		isSameGeneration := raft.GetGeneration(other.LastTerm) == raft.GetGeneration(source.LastTerm)
		if isSameGeneration && !other.IsQuarantined && !slices.Contains(abandoned, other.Node) && len(other.report.HungRanges) == 0 {
			redundant = append(redundant, recovery.RedundantCopy{
				Group: id, Node: other.Node, StoreID: other.report.StoreID, LastTerm: other.LastTerm, LastIndex: other.LastIndex,
			})
		}
	}
	return redundant
}

// planEmptyRecovery restarts a group of which no copy is left, so that its topic's other groups need not be deleted.
func planEmptyRecovery(
	group *controller.Group, copies map[ids.Node]*node.GroupCopies, choices *api.RecoverRequest, abandoned []ids.Node,
) (*api.Recovery, *node.RecoveryRequest, error) {
	if err := checkElectableMajority(group, copies); err != nil {
		return nil, nil, err
	}
	request := &node.RecoveryRequest{Group: group.ID, StartsEmpty: true, Exporters: listExporters(&replica.History{}, copies, abandoned)}
	answering := slices.Sorted(maps.Keys(copies))
	for _, id := range answering {
		// An initial voter of a new group creates its replica once its catalog has the group.
		if len(copies[id].PlacedNodes) == 0 && slices.Contains(group.Voters, id) {
			return nil, nil, newError(controller.CodeConflict, "no reachable node holds a copy of group %s, and node %d does not know the group; "+
				"repeat the command once that node is current", group.GetName(), id)
		}
		request.KnownTerm = max(request.KnownTerm, copies[id].KnownTerm)
	}
	targets := slices.DeleteFunc(slices.Concat(group.Voters, answering), func(id ids.Node) bool {
		return copies[id] == nil || len(copies[id].PlacedNodes) == 0
	})
	if len(targets) == 0 {
		return nil, nil, newError(api.CodeUnavailable, "no node that knows group %s has answered", group.GetName())
	}
	// The source of a group with one replica keeps it, and the return of a volume would hide it on a new disk.
	if index := slices.IndexFunc(targets, func(id ids.Node) bool { return !copies[id].HasNewDisk }); index > 0 && len(group.Voters) == 1 {
		targets = targets[index:]
	}
	recovery := &api.Recovery{
		Group: group.GetName(), Source: api.RecoveryCandidate{Node: targets[0]}, Candidates: []api.RecoveryCandidate{},
		UnreachableNodes: listSilentMembers(group, copies),
	}
	addRisk(recovery, choices.AcceptsLoss, "All records of the group are lost, if there are any: no reachable node holds a copy. Offsets start again at 0.", lossChoices)
	if len(recovery.UnreachableNodes) > 0 {
		recovery.MayBeLost = append(recovery.MayBeLost, describeUnreachable(recovery.UnreachableNodes))
	}
	requireAbandonment(recovery, recovery.UnreachableNodes, abandoned)
	recovery.Confirmation = formatConfirmation(group, recovery, "empty")
	return recovery, request, nil
}

// checkHungReads refuses to give up offsets that a copy lacks only because its disk is slow.
func checkHungReads(group *controller.Group, survivors []survivor, lost []segment.Range) error {
	for _, candidate := range survivors {
		for _, hung := range candidate.report.HungRanges {
			if slices.ContainsFunc(lost, func(gap segment.Range) bool { return gap.Start < hung.End && hung.Start < gap.End }) {
				return newError(controller.CodeConflict, "node %d holds offsets %d to %d of group %s, but a read of them has stalled; "+
					"they return when its disk responds, or when the node restarts", candidate.Node, hung.Start, hung.End-1, group.GetName())
			}
		}
	}
	return nil
}

// describePossibleExpiry returns a message if lost begins before the first record of a quarantined source without a recorded
// log start, as before version.Cluster5. A segment file that retention has deleted then cannot be told from a lost one.
func describePossibleExpiry(source survivor, lost []segment.Range) []string {
	gaps := source.report.Gaps
	if !source.IsQuarantined || source.report.RecordedLogStart > 0 || len(lost) == 0 || len(gaps) == 0 ||
		gaps[0].Start > source.report.Position.LogStart || lost[0].Start >= gaps[0].End {
		return nil
	}
	return []string{fmt.Sprintf("Retention may already have deleted the offsets below %d: the source's WAL may have lost the log start.", gaps[0].End)}
}

// formatConfirmation identifies what the operator has agreed to lose.
func formatConfirmation(group *controller.Group, recovery *api.Recovery, logEnd string) string {
	confirmation := fmt.Appendf(nil, "%d-%d-%d-%s-%d", group.ID, recovery.Source.Node, recovery.Source.LastTerm, logEnd, recovery.LostOffsetCount)
	for _, id := range recovery.UnreachableNodes {
		confirmation = fmt.Appendf(confirmation, "-%d", id)
	}
	return string(confirmation)
}

// checkGapRepair adds the unreachable voters to the recovery of a group that leader still leads. Such a group
// takes appends, so its records are not given up merely because a node is stopped.
func checkGapRepair(recovery *api.Recovery, leader survivor, copies map[ids.Node]*node.GroupCopies, abandoned []ids.Node) error {
	var unreachable []ids.Node
	for _, member := range leader.report.Members {
		if member.IsVoter && copies[member.Node] == nil {
			unreachable = append(unreachable, member.Node)
		}
	}
	mayLoseData := recovery.LostOffsetCount > 0 || leader.report.HasProducerGap
	if recovery.UnreachableNodes = sortNodes(unreachable); !mayLoseData || len(unreachable) == 0 {
		return nil
	}
	if slices.ContainsFunc(unreachable, func(id ids.Node) bool { return !slices.Contains(abandoned, id) }) {
		return newError(controller.CodeConflict, "group %s lacks records that its unreachable voters (%s) may hold, and node %d leads it; "+
			"start them, or give up their data with --abandon-nodes", recovery.Group, formatList(recovery.UnreachableNodes), leader.Node)
	}
	recovery.MayBeLost = append(recovery.MayBeLost, fmt.Sprintf("Unreachable voters (%s) may hold what is lost. "+
		"If records are given up, their replicas of the group move to the subdirectory `displaced` when they return.", formatList(recovery.UnreachableNodes)))
	return nil
}

func describeUnreachable(voters []ids.Node) string {
	return fmt.Sprintf("Unreachable voters (%s) may hold what is lost. "+
		"Recover only if they are gone for good, and keep them stopped whenever the recovered nodes are down.", formatList(voters))
}

func describeRisks(group *controller.Group, source survivor, unreachable []ids.Node) (risks []string) {
	if source.IsQuarantined {
		risks = append(risks, "The source was quarantined because its disk was rolled back or damaged, so it may be old or incomplete.")
	}
	if group.ID == ids.MetadataGroup {
		risks = append(risks, "Lost records are changes to topics, placement, users and settings: a revoked user may be valid again. "+
			"`pacelog group forgotten list` will show the groups of lost topics.")
	}
	if len(unreachable) > 0 {
		risks = append(risks, describeUnreachable(unreachable))
	}
	return risks
}
