package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/node/recovery"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/storage/segment"
	"pacelog/internal/wire"
)

var (
	noChoices      = &api.RecoverRequest{}
	keepUnproven   = &api.RecoverRequest{AcceptsLoss: true, ForgetsProducers: true, Unproven: api.KeepUnproven}
	exportUnproven = &api.RecoverRequest{AcceptsLoss: true, ForgetsProducers: true, Unproven: api.ExportUnproven}
)

// modelRecords identifies the record at each offset by its term.
type modelRecords map[int64]uint64

type modelRecord struct {
	offset int64
	term   uint64
}

// modelCopy is a salvaged replica with its segments.
type modelCopy struct {
	*replica.Replica
	stored modelRecords
}

func getLastStoredRecord(stored modelRecords) (endOffset int64, term uint64) {
	if len(stored) == 0 {
		return 0, 0
	}
	offset := slices.Max(slices.Collect(maps.Keys(stored)))
	return offset + 1, stored[offset]
}

func newModelCopy(id ids.Group, log *replica.SalvagedLog, stored modelRecords) modelCopy {
	var coverage segment.Coverage
	for _, offset := range slices.Sorted(maps.Keys(stored)) {
		if count := len(coverage.Written); count > 0 && coverage.Written[count-1].End == offset {
			coverage.Written[count-1].End++
		} else {
			coverage.Written = append(coverage.Written, segment.Range{Start: offset, End: offset + 1})
		}
	}
	endOffset, lastTerm := getLastStoredRecord(stored)
	if id == ids.MetadataGroup {
		log.TruncateAtGap(endOffset)
	}
	log.Finish(endOffset, lastTerm)
	log.Replica.RefreshGaps(&coverage)
	log.Replica.AdoptQuarantinedStore(lastTerm)
	return modelCopy{log.Replica, stored}
}

// loadCopies returns the copies by store ID, as recovery.Service.loadQuarantined does.
func (v *modelVoter) loadCopies(t *testing.T, id ids.Group) map[uint64]modelCopy {
	salvage := &replica.Salvage{
		CreateReplica: func(build func(replica.Host) (*replica.Replica, error)) (*replica.Replica, error) {
			return build(&v.walHost)
		},
		MaxInheritedBytes: 1 << 30,
	}
	for _, write := range v.writes {
		switch {
		case write.isLost:
			salvage.NoteLostWrite()
		case write.removedID != 0:
			salvage.AddTombstone(write.removedID)
		case write.base != nil:
			require.NoError(t, salvage.AddBase(write.storeID, &wire.Reader{Buffer: write.base}))
		default:
			for _, record := range write.records {
				require.NoError(t, salvage.AddRecord(&wire.Reader{Buffer: record.Buffer}))
			}
		}
	}
	logs := map[uint64]*replica.SalvagedLog{}
	for _, log := range salvage.Logs {
		logs[log.StoreID] = log
	}
	if _, lastTerm := getLastStoredRecord(v.stored); logs[v.storeID] == nil && logs[0] != nil && logs[0].MatchesStore(lastTerm) {
		logs[v.storeID] = logs[0]
		delete(logs, 0)
	} else if logs[v.storeID] == nil {
		logs[v.storeID] = salvage.StartLog()
	}
	copies := map[uint64]modelCopy{v.storeID: newModelCopy(id, logs[v.storeID], v.stored)}
	for storeID, log := range logs {
		if storeID != v.storeID {
			copies[storeID] = newModelCopy(id, log, nil)
		}
	}
	return copies
}

func buildCopyReport(r *replica.Replica) node.CopyReport {
	return node.CopyReport{History: new(r.GetWholeHistory()), ReplicaReport: node.ReplicaReport{
		LastTerm: r.GetLastTerm(), LastIndex: r.GetLastIndex(), CommitIndex: r.GetCommitIndex(), CommitOffset: r.GetState().NextOffset, Gaps: r.GetGaps(),
	}}
}

// modelRecovery is the outcome of a recovery from the damaged disks of survivors.
type modelRecovery struct {
	group         ids.Group
	survivors     []*modelVoter
	copies        map[ids.Node]map[uint64]modelCopy
	source        *modelVoter
	sourceCopy    modelCopy
	termByOffset  modelRecords // the recovered log
	endOffset     int64
	exported      map[modelRecord]bool
	messages      []string
	keepsUnproven bool
	// refusals are those of a request without any choice.
	refusals string
}

// recoverModel recovers a data group, and exports the unproven records.
func recoverModel(t *testing.T, survivors ...*modelVoter) *modelRecovery {
	result, err := recoverWithChoices(t, 2, exportUnproven, survivors...)
	require.NoError(t, err)
	return result
}

func recoverWithChoices(t *testing.T, id ids.Group, choices *api.RecoverRequest, survivors ...*modelVoter) (*modelRecovery, error) {
	result := &modelRecovery{group: id, survivors: survivors, copies: map[ids.Node]map[uint64]modelCopy{}, termByOffset: modelRecords{}}
	result.keepsUnproven = choices.Unproven == api.KeepUnproven
	answers := map[ids.Node]*node.GroupCopies{}
	for _, v := range survivors {
		result.copies[v.id], answers[v.id] = v.loadCopies(t, id), &node.GroupCopies{PlacedNodes: []ids.Node{1, 2, 3}}
		for _, storeID := range slices.Sorted(maps.Keys(result.copies[v.id])) {
			report := buildCopyReport(result.copies[v.id][storeID].Replica)
			report.StoreID = storeID
			answers[v.id].Quarantined = append(answers[v.id].Quarantined, report)
		}
	}
	group, abandoned := &controller.Group{ID: id, Topic: "t", Voters: []ids.Node{1, 2, 3}}, []ids.Node{1, 2, 3, 4, 5}
	plan, request, err := planRecovery(group, answers, choices, abandoned...)
	if err != nil {
		return nil, err
	}
	if len(plan.Refusals) > 0 {
		return nil, fmt.Errorf("refused: %q", plan.Refusals)
	}
	if strictPlan, _, err := planRecovery(group, answers, noChoices, abandoned...); err != nil {
		result.refusals = err.Error()
	} else if strictPlan.Source != plan.Source { // only this choice gives a catalog without a gap
		result.refusals = "--unproven keep\n" + strings.Join(strictPlan.Refusals, "\n")
	} else {
		result.refusals = strings.Join(strictPlan.Refusals, "\n")
	}
	if len(request.KeptBatches) > 0 { // they can extend the log over a gap
		keepingPlan, _, err := planRecovery(group, answers, &api.RecoverRequest{Unproven: api.KeepUnproven}, abandoned...)
		require.NoError(t, err)
		result.refusals += strings.Join(keepingPlan.Refusals, "\n")
	}
	result.source = survivors[slices.IndexFunc(survivors, func(v *modelVoter) bool { return v.id == plan.Source.Node })]
	result.messages, result.sourceCopy = plan.MayBeLost, result.copies[plan.Source.Node][request.StoreID]
	if request.StartsEmpty {
		empty, err := replica.New(&result.source.walHost, raft.Member{}, replica.NewFirstCheckpoint(&raft.Membership{}))
		require.NoError(t, err)
		result.sourceCopy = modelCopy{Replica: empty}
	}
	result.sourceCopy.KeepUnproven(request.KeptBatches)
	result.endOffset = result.sourceCopy.GetWholeHistory().EndOffset
	result.addRecords(result.sourceCopy, segment.Range{End: result.endOffset})
	for _, fill := range request.Fills {
		result.addRecords(result.copies[fill.Node][fill.StoreID], fill.Offsets)
	}
	require.Equal(t, result.endOffset-int64(len(result.termByOffset)), plan.LostOffsetCount, "lost offsets of %s", result)
	result.exportOmitted(t, request.Exporters)
	return result, nil
}

func (r *modelRecovery) addRecords(holder modelCopy, offsets segment.Range) {
	for offset := offsets.Start; offset < offsets.End; offset++ {
		if term, isStored := holder.stored[offset]; isStored {
			r.termByOffset[offset] = term
		}
		for _, held := range holder.GetBatchesInMemory(segment.Range{Start: offset, End: offset + 1}, 1) {
			r.termByOffset[offset] = uint64(held.Data.GetLeaderEpoch())
		}
	}
}

// exportOmitted follows recovery.Service.serveExport.
func (r *modelRecovery) exportOmitted(t *testing.T, exporters []recovery.Exporter) {
	var kept recovery.TermRuns
	for _, offset := range slices.Sorted(maps.Keys(r.termByOffset)) {
		kept = append(kept, recovery.TermRun{Range: segment.Range{Start: offset, End: offset + 1}, MinTerm: r.termByOffset[offset], MaxTerm: r.termByOffset[offset]})
	}
	r.exported = map[modelRecord]bool{}
	exportBatches := func(batches []batch.Batch, err error) {
		require.NoError(t, err)
		for _, data := range batches {
			for offset := data.GetBaseOffset(); offset < data.GetNextOffset() && !kept.HasBatch(data); offset++ {
				r.exported[modelRecord{offset, uint64(data.GetLeaderEpoch())}] = true
			}
		}
	}
	for _, v := range r.survivors {
		if !slices.ContainsFunc(exporters, func(exporter recovery.Exporter) bool { return exporter.Node == v.id }) {
			continue
		}
		var scanner replica.BatchScanner
		for _, write := range slices.DeleteFunc(slices.Clone(v.writes), func(write modelWrite) bool { return write.isLost }) {
			if write.base != nil {
				exportBatches(scanner.ListBaseBatches(&wire.Reader{Buffer: write.base}))
			}
			for _, record := range write.records {
				exportBatches(scanner.ListRecordBatches(&wire.Reader{Buffer: record.Buffer}))
			}
		}
		for offset, term := range v.stored {
			exportBatches([]batch.Batch{batch.BuildEmpty(offset, offset+1, int32(term))}, nil)
		}
	}
}

// namesOffset reports whether a message starts with prefix and a list of ranges that has offset, and continues with suffix.
// It is also true for the part of a list that formatRanges omits.
func (r *modelRecovery) namesOffset(prefix string, offset int64, suffix string) bool {
	return slices.ContainsFunc(r.messages, func(message string) bool {
		list, hasPrefix := strings.CutPrefix(message, prefix)
		list, _, hasSuffix := strings.Cut(list, suffix)
		var first, last int64
		return hasPrefix && hasSuffix && slices.ContainsFunc(strings.Split(list, ", "), func(part string) bool {
			_, err := fmt.Sscanf(part, "%d to %d", &first, &last)
			return err == nil && first <= offset && offset <= last || strings.HasSuffix(part, "more ranges") && offset > last
		})
	})
}

func (r *modelRecovery) isUnproven(offset int64) bool {
	return r.namesOffset("Offsets ", offset, " are unproven") && strings.Contains(r.refusals, "--unproven keep")
}

func (r *modelRecovery) isNamedLost(offset int64) bool {
	return r.namesOffset("Offsets ", offset, " are lost") && strings.Contains(r.refusals, "--accept-loss")
}

func (r *modelRecovery) isNamedUncommitted(offset int64) bool {
	return r.namesOffset("No reachable node has recorded the commit of offsets ", offset, ". They are kept")
}

func (r *modelRecovery) String() string {
	var text strings.Builder
	for _, v := range r.survivors {
		for _, write := range v.writes {
			fmt.Fprintf(&text, "node %d: term %d, commit %d, lost %t, base %t, removed %d: %v\n",
				v.id, write.term, write.commitIndex, write.isLost, write.base != nil, write.removedID, write.entries)
		}
		for storeID, salvaged := range r.copies[v.id] {
			fmt.Fprintf(&text, "node %d, store %d: %+v, stored %v\n", v.id, storeID, salvaged.GetWholeHistory(), salvaged.stored)
		}
	}
	return fmt.Sprintf("%ssource %d, terms by offset %v, messages %.90q", &text, cmp.Or(r.source, &modelVoter{}).id, r.termByOffset, r.messages)
}
