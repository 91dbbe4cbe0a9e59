package admin

import (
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

// Each risk that the surviving copies show needs its own choice in the request. Only the possible loss after the log's end
// needs none: no copy can show it, and every recovery has it.

// logPlan is the content of the recovered log.
type logPlan struct {
	source            survivor
	fills, staleFills []node.Fill
	keptBatches       []segment.Range // of the source's replica.History.UnprovenBatches
	lost              []segment.Range // below endOffset
	endOffset         int64
	// unproven are the offsets for which only unproven records exist, with their holders. They are kept or exported.
	unproven []node.Fill
}

// planLog completes the log of source with the proven records of survivors, and then with the unproven ones if choices says so.
func planLog(source survivor, survivors []survivor, choices *api.RecoverRequest) *logPlan {
	p := &logPlan{source: source, endOffset: source.report.History.EndOffset}
	p.fills, p.staleFills, p.lost = planFills(source, survivors, source.report.Gaps, survivor.findSharedEnd, choices.StaleCopies)
	// Any copy of the source's generation may show that its recovery has reused an offset.
	findPossibleEnd := func(source, other survivor) int64 {
		end := source.findPossibleEnd(other)
		for _, witness := range survivors {
			if generation := raft.GetGeneration(witness.LastTerm); generation == raft.GetGeneration(source.LastTerm) && generation > raft.GetGeneration(other.LastTerm) {
				end = min(end, witness.findPossibleEnd(other))
			}
		}
		return end
	}
	fills, staleFills, lost := planFills(source, survivors, p.lost, findPossibleEnd, choices.StaleCopies)
	p.unproven = slices.Clone(fills)
	var batches []segment.Range
	vacant, endOffset := append(slices.Clone(lost), segment.Range{Start: p.endOffset, End: math.MaxInt64}), p.endOffset
	for _, offsets := range source.report.History.UnprovenBatches {
		if len(offsets.Subtract(vacant)) == 0 && offsets.End > source.report.Position.LogStart {
			batches, endOffset = append(batches, offsets), max(endOffset, offsets.End)
			p.unproven = append(p.unproven, node.Fill{Node: source.Node, Offsets: offsets})
		}
	}
	if choices.Unproven == api.KeepUnproven {
		p.lost = segment.SubtractRanges(append(slices.Clone(lost), segment.Range{Start: p.endOffset, End: endOffset}), batches)
		p.fills, p.staleFills, p.keptBatches, p.endOffset = append(p.fills, fills...), append(p.staleFills, staleFills...), batches, endOffset
	}
	return p
}

// findKeptEnd returns the offset below which the plan counts the records of other as part of the recovered log.
func (p *logPlan) findKeptEnd(other survivor) int64 {
	end := p.source.findSharedEnd(other)
	for _, fill := range p.fills {
		if fill.Node == other.Node && fill.StoreID == other.report.StoreID {
			end = max(end, fill.Offsets.End)
		}
	}
	return end
}

// listUnprovenRanges returns p.unproven as sorted and merged ranges.
func (p *logPlan) listUnprovenRanges() []segment.Range {
	whole := segment.Range{End: math.MaxInt64}
	_, others := recovery.AssignFills([]segment.Range{whole}, p.unproven)
	return whole.Subtract(others)
}

// formatRanges renders the first few of ranges.
func formatRanges(ranges []segment.Range) string {
	const maxCount = 8
	var parts []string
	for _, offsets := range ranges[:min(len(ranges), maxCount)] {
		parts = append(parts, fmt.Sprintf("%d to %d", offsets.Start, offsets.End-1))
	}
	if len(ranges) > maxCount {
		parts = append(parts, fmt.Sprintf("and %d more ranges", len(ranges)-maxCount))
	}
	return strings.Join(parts, ", ")
}

// addRisk tells the operator of a risk, and refuses the recovery with choices unless isAccepted.
func addRisk(plan *api.Recovery, isAccepted bool, description, choices string) {
	if plan.MayBeLost = append(plan.MayBeLost, description); !isAccepted {
		plan.Refusals = append(plan.Refusals, description+" "+choices)
	}
}

const lossChoices = "Start a node that holds the records, or continue without them with --accept-loss"

// addLossRisks describes the offsets that the plan gives up.
func (p *logPlan) addLossRisks(plan *api.Recovery, choices *api.RecoverRequest) {
	unexpired := segment.SubtractRanges(p.lost, []segment.Range{{End: p.source.report.RecordedLogStart}})
	for _, gap := range unexpired {
		plan.LostOffsetCount += gap.End - gap.Start
	}
	if lost := segment.SubtractRanges(unexpired, p.listUnprovenRanges()); len(lost) > 0 {
		addRisk(plan, choices.AcceptsLoss, fmt.Sprintf("Offsets %s are lost: no reachable node holds records that provably belong there.", formatRanges(lost)), lossChoices)
	}
	if len(unexpired) > 0 {
		plan.MayBeLost = append(plan.MayBeLost, "In a compacted topic, a key whose latest record or tombstone is lost may keep an older value.")
	}
	for _, fill := range p.staleFills {
		addRisk(plan, choices.StaleCopies == api.UseStaleCopies, fmt.Sprintf("Deleted keys may return in offsets %d to %d: "+
			"only node %d holds them, in a copy that may predate the purge of their tombstones.", fill.Offsets.Start, fill.Offsets.End-1, fill.Node),
			"Keep its records with --stale-copies use, or give them up with --stale-copies ignore")
	}
	if len(p.unproven) == 0 {
		return
	}
	var holders []ids.Node
	for _, fill := range p.unproven {
		holders = append(holders, fill.Node)
	}
	outcome := map[api.UnprovenPolicy]string{api.KeepUnproven: " They are kept.", api.ExportUnproven: " They are exported, and leave the log."}
	addRisk(plan, choices.Unproven != "", fmt.Sprintf("Offsets %s are unproven: nodes (%s) hold intact records there, but WAL damage hides "+
		"whether a later leader or recovery replaced them.%s", formatRanges(p.listUnprovenRanges()), formatList(sortNodes(holders)), outcome[choices.Unproven]),
		"Choose --unproven keep (an offset may then hold another record than was acknowledged there), "+
			"or --unproven export (readers miss the records until you append them again)")
}

// addHistoryRisks describes the other histories that survivors show, when the recovery replaces all replicas.
func (p *logPlan) addHistoryRisks(plan *api.Recovery, survivors []survivor, knownTerm uint64, choices *api.RecoverRequest) {
	source, generation := p.source, raft.GetGeneration(p.source.LastTerm)
	if raft.GetGeneration(knownTerm) > generation {
		addRisk(plan, choices.AcceptsLoss, "The source's log predates an earlier recovery, after which other records may have been acknowledged at its offsets.", lossChoices)
	}
	if end := source.report.History.TruncatedEnd; end > p.endOffset {
		addRisk(plan, choices.AcceptsLoss, fmt.Sprintf("Offsets %d to %d are lost: the catalog ends before its first damaged record.", p.endOffset, end-1), lossChoices)
	}
	commitOffset := source.CommitOffset
	for _, other := range survivors {
		omitted := segment.Range{Start: max(min(p.findKeptEnd(other), p.endOffset), source.report.Position.LogStart), End: other.CommitOffset}
		if len(omitted.Subtract(p.listUnprovenRanges())) > 0 { // An earlier recovery has given up those of an earlier generation.
			addRisk(plan, choices.AcceptsLoss || raft.GetGeneration(other.LastTerm) < generation, fmt.Sprintf(
				"Node %d has committed offsets %d to %d, which may not be part of the recovered log.", other.Node, omitted.Start, omitted.End-1),
				"It exports those that are not; continue with --accept-loss")
		}
		// A later log is no source only if it has no records, or is a catalog with a gap.
		if other.LastTerm > source.LastTerm && other.findPossibleEnd(source) > other.findSharedEnd(source) {
			addRisk(plan, choices.Unproven == api.KeepUnproven, fmt.Sprintf("Offsets %d to %d are unproven: node %d has a later log, and WAL damage hides "+
				"whether a recovery replaced the source's.", other.findSharedEnd(source), p.endOffset-1, other.Node),
				"Start a node that has a whole copy, or continue with --unproven keep")
		}
		commitOffset = max(commitOffset, min(other.CommitOffset, source.report.History.FindMatchEnd(other.report.History), source.findSharedEnd(other)))
	}
	if end := source.report.History.EndOffset; commitOffset < end && (len(source.report.Members) != 1 || source.report.History.HasSkipped) {
		plan.MayBeLost = append(plan.MayBeLost, fmt.Sprintf("No reachable node has recorded the commit of offsets %d to %d. They are kept, "+
			"but a later leader may have acknowledged other records there.", commitOffset, end-1))
	}
}

// addProducerRisks describes the records that stay in the log although no copy knows their named producer. Only the source's
// node can tell whether its producer files are complete, so it checks node.RecoveryRequest.RequiresProducers too.
func (p *logPlan) addProducerRisks(plan *api.Recovery, group *controller.Group, survivors []survivor, choices *api.RecoverRequest) {
	if p.source.isLeader() && p.source.report.HasProducerGap {
		addRisk(plan, choices.ForgetsProducers, fmt.Sprintf("Node %d lacks the sequences of some idle producers. "+
			"Unless another reachable node holds them, a retry of their earlier appends may be written again.", p.source.Node), recovery.ProducerChoices)
	}
	if group.ID == ids.MetadataGroup || controller.IsInternalTopic(group.Topic) { // none has named producers
		return
	}
	unnamed := segment.SubtractRanges(segment.SubtractRanges(p.source.report.History.SkippedRanges, p.lost), p.keptBatches)
	for _, other := range survivors {
		end := p.findKeptEnd(other)
		unnamed = segment.SubtractRanges(unnamed, segment.Range{End: end}.Subtract(other.report.History.SkippedRanges))
		unnamed = segment.SubtractRanges(unnamed, []segment.Range{{End: min(end, other.report.NamedSnapshotEnd)}})
	}
	if len(unnamed) > 0 {
		addRisk(plan, choices.ForgetsProducers, fmt.Sprintf("No intact WAL or producer file names the HTTP producers of offsets %s. If any used "+
			"the parameter producer, its retry may be written again, as may a Kafka batch that retention or compaction has removed.", formatRanges(unnamed)), recovery.ProducerChoices)
	}
}

// addHiddenDiskRisks names each voter's disk that its node has left for an earlier one.
func addHiddenDiskRisks(plan *api.Recovery, copies map[ids.Node]*node.GroupCopies, choices *api.RecoverRequest) {
	locations := map[string]bool{}
	for _, answer := range copies {
		for _, member := range answer.HiddenMembers {
			if holder := copies[member.Node]; holder == nil || holder.Incarnation != member.Incarnation {
				locations[member.FormatLocation()] = true
			}
		}
	}
	for _, location := range slices.Sorted(maps.Keys(locations)) {
		addRisk(plan, choices.AcceptsLoss, fmt.Sprintf("Acknowledged records may be in directory %s; that node has returned to an earlier data directory.", location),
			"Restart it on the later one (if that is under a mount, unmount it and add --abandon-volume), or continue without it with --accept-loss")
	}
}

// listExporters returns every node that has answered, because even one without a copy may have batches in its WAL.
func listExporters(source *replica.History, copies map[ids.Node]*node.GroupCopies, abandoned []ids.Node) (exporters []recovery.Exporter) {
	for _, id := range slices.Sorted(maps.Keys(copies)) {
		exporter := recovery.Exporter{Node: id, IsAbandoned: slices.Contains(abandoned, id)}
		conflictOffset := int64(math.MaxInt64)
		for _, report := range slices.Concat(copies[id].Current, copies[id].Quarantined) {
			conflictOffset = min(conflictOffset, source.FindConflictOffset(report.History))
		}
		if conflictOffset < math.MaxInt64 {
			exporter.ConflictOffset = &conflictOffset
		}
		exporters = append(exporters, exporter)
	}
	return exporters
}
