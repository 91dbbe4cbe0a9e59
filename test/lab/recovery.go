package lab

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"pacelog/internal/api"
	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/loadgen"
	"pacelog/internal/node"
	"pacelog/test/lab/throttle"
)

// ReturningNode is one node's part of a Recovery. Times are from the start of its process, and nil if the
// state was not reached.
type ReturningNode struct {
	Node          ids.Node `json:"node"`
	QuorumSeconds *float64 `json:"quorum_seconds"`
	InStepSeconds *float64 `json:"in_step_seconds"`
	// MissedBytes is the size of the values appended to its groups while it was down, and NeededBytes the
	// part of that which compaction had left at the restart.
	MissedBytes int64 `json:"missed_bytes"`
	NeededBytes int64 `json:"needed_bytes"`
	// StoredBytes estimates the needed records from the sources' own ratio of stored to raw bytes.
	StoredBytes       int64 `json:"stored_bytes"`
	ReceivedBytes     int64 `json:"received_bytes"`
	SnapshotBytes     int64 `json:"snapshot_bytes"`
	PeakInflightBytes int64 `json:"peak_inflight_bytes"`
	SourceChangeCount int64 `json:"source_change_count"`

	startTime time.Duration
	endTime   time.Duration // when it was in step or stopped again, or 0
}

// Recovery is the return of the nodes that one step started.
type Recovery struct {
	StartSeconds float64          `json:"start_seconds"`
	Nodes        []*ReturningNode `json:"nodes"`
	GroupCount   int              `json:"group_count"`
	// Total has the slowest node's times, the highest peak, and the sums of the rest.
	Total    ReturningNode `json:"total"`
	Roofline *Roofline     `json:"roofline"` // nil without limits or without a backlog
	// Latency covers the windows from the restart until all nodes were in step, by series.
	Latency []PhaseLatency `json:"latency"`

	groups []api.Group // at the restart; nil if the cluster could not list them
	limits map[int]throttle.Limits
}

// PhaseLatency is one series during a part of the run.
type PhaseLatency struct {
	Name     string          `json:"name"`
	WorstP99 loadgen.Millis  `json:"worst_window_p99_ms"`
	Total    loadgen.Summary `json:"total"`
}

func (r *ReturningNode) observe(report *node.Report, now time.Duration) {
	status, seconds := report.CatchUp, (now - r.startTime).Seconds()
	r.ReceivedBytes, r.SnapshotBytes = status.ReceivedBytes, status.SnapshotBytes
	r.PeakInflightBytes, r.SourceChangeCount = status.PeakInflightBytes, status.SourceChangeCount
	if r.QuorumSeconds == nil && countsForQuorum(report) {
		r.QuorumSeconds = &seconds
	}
	if isInStep(report) {
		r.InStepSeconds, r.endTime = &seconds, now
	}
}

// findReturningNode returns the node's recovery in progress, or nil. The caller holds the mutex.
func (e *experiment) findReturningNode(m *member) *ReturningNode {
	for _, recovery := range slices.Backward(e.recoveries) {
		for _, returning := range recovery.Nodes {
			if returning.Node == m.ID && returning.endTime == 0 {
				return returning
			}
		}
	}
	return nil
}

// isRecoveryImminent reports whether the node is about to count for quorum or to be in step.
func (e *experiment) isRecoveryImminent(m *member, report *node.Report) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.findReturningNode(m) != nil && (!countsForQuorum(report) || report.CatchUp.EstimatedSeconds < 1)
}

// getBacklogShare returns the part of the latest recovery's backlog that has been received.
func (e *experiment) getBacklogShare() float64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.recoveries) == 0 {
		return 1
	}
	var receivedBytes, totalBytes int64
	isOver := true
	for _, returning := range e.recoveries[len(e.recoveries)-1].Nodes {
		receivedBytes += returning.ReceivedBytes
		totalBytes += max(returning.StoredBytes, returning.ReceivedBytes, 1)
		isOver = isOver && returning.endTime != 0
	}
	if isOver {
		return 1
	}
	return float64(receivedBytes) / float64(totalBytes)
}

// listGroupsOrWarn returns nil if the cluster is in no state to answer; backlog figures are then missing.
func (e *experiment) listGroupsOrWarn(ctx context.Context) []api.Group {
	groups, err := e.listGroups(ctx)
	if err != nil {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		fmt.Fprintln(e.options.Progress, "the backlog is unknown:", err)
		return nil
	}
	e.fillLeaderlessLogs(ctx, groups)
	return groups
}

// fillLeaderlessLogs takes the log of a group for which no leader has reported one from its most advanced replica.
func (e *experiment) fillLeaderlessLogs(ctx context.Context, groups []api.Group) {
	unreported := map[ids.Group]*api.Group{}
	for index := range groups {
		if group := &groups[index]; group.LogEnd == 0 {
			unreported[group.ID] = group
		}
	}
	if len(unreported) == 0 {
		return
	}
	e.visitReplicaReports(ctx, func(_ *member, report *node.Report) {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		for _, replica := range report.Replicas {
			if group, position := unreported[replica.Group], replica.Position; group != nil && position.LogEnd > group.LogEnd {
				group.LogStart, group.LogEnd, group.CompactionPoint = position.LogStart, position.LogEnd, position.CompactionPoint
				group.StoredBytes, group.RawBytes = replica.StoredBytes, replica.RawBytes
			}
		}
	})
}

// recordDeparture notes where the logs end, unless a node still lacks the backlog of an earlier absence.
func (e *experiment) recordDeparture(ctx context.Context, nodes []int) {
	groups := e.listGroupsOrWarn(ctx)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, id := range nodes {
		if returning := e.findReturningNode(e.getMember(id)); returning != nil {
			returning.endTime = e.runner.GetElapsed()
		} else if e.getMember(id).shouldRun.Load() {
			state := departure{preloadedBytes: e.preloadedBytes}
			for _, group := range groups {
				state.logEnds = append(state.logEnds, group.LogEnd)
			}
			e.departures[id] = state
		}
	}
}

func (e *experiment) recordWipe(nodes []int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, id := range nodes {
		e.departures[id] = departure{logEnds: make([]int64, e.scenario.GroupCount)}
	}
}

// beginRecovery sizes the backlog of nodes that are about to start, and returns the time of the start.
func (e *experiment) beginRecovery(ctx context.Context, nodes []int) time.Duration {
	groups := e.listGroupsOrWarn(ctx)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	now := e.runner.GetElapsed()
	recovery := &Recovery{StartSeconds: now.Seconds(), groups: groups, limits: maps.Clone(e.currentLimits)}
	involved := map[int]bool{}
	for _, id := range nodes {
		returning := &ReturningNode{Node: ids.Node(id), startTime: now}
		since := e.departures[id]
		preloadShare := e.getPreloadShare(since, groups)
		for index, group := range groups {
			if since.logEnds != nil && slices.Contains(group.Voters, returning.Node) {
				involved[index] = true
				returning.addBacklog(e.scenario, group, since.logEnds[index], preloadShare)
			}
		}
		recovery.Nodes = append(recovery.Nodes, returning)
	}
	recovery.GroupCount = len(involved)
	e.recoveries = append(e.recoveries, recovery)
	return now
}

// addBacklog adds one group's part, at the first workload's record size and keys. Of the compacted range
// it counts one record per key. preloadShare is the part of the missed records that preloads wrote.
func (r *ReturningNode) addBacklog(scenario *Scenario, group api.Group, departureOffset int64, preloadShare float64) {
	// The sources' raw size includes each record's key and framing, and each batch's header.
	const recordOverheadBytes = 28
	workload := scenario.Workloads[0]
	firstOffset := max(departureOffset, group.LogStart)
	neededCount := max(group.LogEnd-firstOffset, 0)
	if !workload.DistinctKeys {
		neededCount -= max(group.CompactionPoint-firstOffset-int64(workload.KeyCount/len(workload.Groups)), 0)
	}
	r.MissedBytes += max(group.LogEnd-departureOffset, 0) * int64(workload.RecordBytes)
	r.NeededBytes += neededCount * int64(workload.RecordBytes)
	if group.RawBytes > 0 {
		batchesPerRecord := preloadShare/preloadBatchRecords + (1-preloadShare)/float64(workload.RecordsPerBatch)
		rawRecordBytes := float64(workload.RecordBytes+recordOverheadBytes) + batch.HeaderBytes*batchesPerRecord
		r.StoredBytes += int64(float64(neededCount) * rawRecordBytes * float64(group.StoredBytes) / float64(group.RawBytes))
	}
}

// departure is the state of the topic when a node stopped.
type departure struct {
	logEnds        []int64 // by group; nil if unknown
	preloadedBytes int64
}

func (e *experiment) getPreloadShare(since departure, groups []api.Group) float64 {
	var recordCount int64
	for index, logEnd := range since.logEnds[:min(len(since.logEnds), len(groups))] {
		recordCount += groups[index].LogEnd - logEnd
	}
	return min(float64(e.preloadedBytes-since.preloadedBytes)/float64(max(recordCount, 1)*int64(e.scenario.Workloads[0].RecordBytes)), 1)
}

// getSlowest returns nil if either time is unknown.
func getSlowest(a, b *float64) *float64 {
	if a == nil || b == nil {
		return nil
	}
	return new(max(*a, *b))
}

// summarize fills in the totals, the latency and the roofline.
func (r *Recovery) summarize(scenario *Scenario, load *loadgen.Result, compressionRatio float64, hasOneDiskQueue bool) {
	total := &r.Total
	*total = ReturningNode{Node: ids.NoNode, QuorumSeconds: new(0.0), InStepSeconds: new(0.0)}
	for _, returning := range r.Nodes {
		total.QuorumSeconds = getSlowest(total.QuorumSeconds, returning.QuorumSeconds)
		total.InStepSeconds = getSlowest(total.InStepSeconds, returning.InStepSeconds)
		total.endTime = max(total.endTime, cmp.Or(returning.endTime, load.Duration))
		total.MissedBytes += returning.MissedBytes
		total.NeededBytes += returning.NeededBytes
		total.StoredBytes += returning.StoredBytes
		total.ReceivedBytes += returning.ReceivedBytes
		total.SnapshotBytes += returning.SnapshotBytes
		total.SourceChangeCount += returning.SourceChangeCount
		total.PeakInflightBytes = max(total.PeakInflightBytes, returning.PeakInflightBytes)
	}
	window := load.Window.Seconds()
	first, end := int(r.StartSeconds/window), int(total.endTime/load.Window)+1
	for _, series := range load.Series {
		phase := series.GetWindows(first, end)
		r.Latency = append(r.Latency, PhaseLatency{series.Name, phase.GetWorstP99(), phase.GetTotal().Summarize()})
	}
	if seconds := min(float64(end)*window, load.Duration.Seconds()) - float64(first)*window; seconds > 0 && total.NeededBytes > 0 {
		r.Roofline = r.getRoofline(scenario, float64(r.Latency[0].Total.AcknowledgedCount)/seconds, compressionRatio, hasOneDiskQueue)
	}
}
