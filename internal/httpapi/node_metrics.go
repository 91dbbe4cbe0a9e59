package httpapi

import (
	"context"
	"maps"
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"pacelog/internal/appendhealth"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/node"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/vfs"
)

// nodeCollector exports the node's report. No label names a topic, a group, a user or a peer, so the
// number of series does not grow with the cluster.
type nodeCollector struct{ server *Server }

// Describe sends nothing: the metrics are described where they are collected.
func (nodeCollector) Describe(chan<- *prometheus.Desc) {}

func (c nodeCollector) Collect(metrics chan<- prometheus.Metric) { c.collectReport(metrics) }

// collectReport returns the report that it exported, or nil if the node did not answer.
func (c nodeCollector) collectReport(sink metricSink) *node.Report {
	report, err := c.server.getReport(context.Background(), func(ids.Group) bool { return true })
	sink.addGauge("node_responsive", "1 if the node's event loop answered this scrape.", convertBool(err == nil))
	if err != nil {
		return nil
	}
	sink.addState(report)
	sink.addReplicas(report)
	sink.addTraffic(&report.Counters)
	sink.addCatchUp(report)
	sink.addDisk(report)
	catalog := c.server.node.GetCatalog()
	sink.addGauge("latency_target_seconds", "The append latency that background work must preserve at p99.", catalog.Settings.LatencyTarget.Seconds())
	sink.addGauge("maintenance", "1 if the cluster is in maintenance mode.", convertBool(catalog.Settings.Maintenance))
	sink.addGauge("cluster_groups_leaderless", "Groups of the whole cluster for which this node knows no leader.", float64(c.countLeaderlessGroups(catalog)))
	return report
}

// countLeaderlessGroups includes the groups without a running replica, which nobody else can report.
func (c nodeCollector) countLeaderlessGroups(catalog *controller.Catalog) (groupCount int) {
	if self := catalog.Nodes[c.server.node.GetID()]; self != nil && self.State == controller.NodeDecommissioned {
		return 0
	}
	for id := range catalog.Groups {
		if c.server.node.GetGroupView(id).Leader == ids.NoNode {
			groupCount++
		}
	}
	return groupCount
}

type metricSink chan<- prometheus.Metric

// addMetric takes labels as alternating names and values.
func (s metricSink) addMetric(valueType prometheus.ValueType, name, help string, value float64, labels []string) {
	var labelNames, labelValues []string
	for index := 0; index < len(labels); index += 2 {
		labelNames, labelValues = append(labelNames, labels[index]), append(labelValues, labels[index+1])
	}
	description := prometheus.NewDesc("pacelog_"+name, help, labelNames, nil)
	metric, err := prometheus.NewConstMetric(description, valueType, value, labelValues...)
	if err != nil {
		metric = prometheus.NewInvalidMetric(description, err)
	}
	s <- metric
}

func (s metricSink) addGauge(name, help string, value float64, labels ...string) {
	s.addMetric(prometheus.GaugeValue, name, help, value, labels)
}

func (s metricSink) addCounter(name, help string, value int64, labels ...string) {
	s.addMetric(prometheus.CounterValue, name, help, float64(value), labels)
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}

func (s metricSink) addState(report *node.Report) {
	s.addGauge("node_info", "The node's identity.", 1, "node", strconv.Itoa(int(report.ID)), "rack", report.Rack, "version", report.Version)
	s.addGauge("node_ready", "1 if the node has joined and all its replicas are in step.", convertBool(report.IsReady))
	s.addGauge("node_overloaded", "1 if the node is overloaded.", convertBool(report.IsOverloaded))
	s.addGauge("admission_share_bytes_per_second", "The rate to which admission control limits each busy group that the node leads, or 16 GiB/s without a limit.", float64(report.ShareBytesPerSecond))
	s.addGauge("node_quarantined", "1 while other nodes are preferred as leaders, after a failure or a restart.", convertBool(report.IsQuarantined))
	s.addGauge("node_problems", "Problems that the node reports; cluster status lists them.", float64(len(report.Problems)))
	for _, cause := range node.ListAppendFailureCauses() {
		isFailing := slices.ContainsFunc(report.AppendFailures, func(f appendhealth.Failure) bool { return f.Cause == cause && f.IsPersistent })
		s.addGauge("appends_failing", "1 while appends are persistently refused, stalled or not committed, by cause.", convertBool(isFailing), "cause", cause)
	}
}

func (s metricSink) addReplicas(report *node.Report) {
	var leaderlessCount, underReplicatedCount, maxProducerCount int
	var maxProducerStoreBytes int64
	var storedBytes, uncompactedBytes int64
	for index := range report.Replicas {
		replica := &report.Replicas[index]
		if replica.Leader == ids.NoNode {
			leaderlessCount++
		}
		if replica.Leader == report.ID && hasLaggingVoter(replica) {
			underReplicatedCount++
		}
		maxProducerCount = max(maxProducerCount, replica.ProducerCount)
		maxProducerStoreBytes = max(maxProducerStoreBytes, replica.ProducerStoreBytes)
		storedBytes += replica.StoredBytes
		uncompactedBytes += replica.UncompactedBytes
	}
	s.addGauge("replicas", "Replicas on this node.", float64(report.ReplicaCount))
	s.addGauge("replicas_active", "Replicas on this node that periodic work visits; the others are idle.", float64(report.ActiveCount))
	s.addGauge("replicas_in_step", "Replicas on this node that are in step.", float64(report.InStepCount))
	s.addGauge("replicas_in_quorum", "Replicas on this node that count for quorum, with or without a gap.", float64(report.QuorumCount))
	s.addGauge("replicas_leaderless", "Replicas on this node that know no leader.", float64(leaderlessCount))
	s.addGauge("groups_led", "Groups that this node leads.", float64(report.LeaderCount))
	s.addGauge("groups_under_replicated", "Groups led by this node that have a voter out of step.", float64(underReplicatedCount))
	s.addGauge("group_producers_max", "The largest producer table among this node's replicas.", float64(maxProducerCount))
	s.addGauge("group_producer_store_max_bytes", "The most disk space that the producers of one replica take.", float64(maxProducerStoreBytes))
	s.addGauge("stored_bytes", "Size of this node's segments.", float64(storedBytes))
	s.addGauge("uncompacted_bytes", "Uncompressed size of the stored records that no compaction has processed, in topics of any policy.", float64(uncompactedBytes))
}

func hasLaggingVoter(replica *node.ReplicaReport) bool {
	for _, member := range replica.Members {
		if member.IsVoter && !member.IsInStep {
			return true
		}
	}
	return false
}

func (s metricSink) addTraffic(counters *node.Counters) {
	s.addCounter("appends_total", "Batches acknowledged by this node as leader.", counters.AppendCount)
	s.addCounter("appends_slow_total", "Acknowledged batches that took longer than latency.target.", counters.SlowAppendCount)
	s.addCounter("append_records_total", "Records acknowledged by this node as leader.", counters.RecordCount)
	s.addCounter("append_bytes_total", "Bytes acknowledged by this node as leader.", counters.AppendBytes)
	s.addCounter("append_duplicates_total", "Retries that were recognized and not written again.", counters.DuplicateCount)
	s.addCounter("append_refusals_total", "Appends refused by admission control.", counters.RefusalCount)
	s.addCounter("transaction_commits_total", "Transactions that this node has committed as their coordinator.", counters.TransactionCommitCount)
	s.addCounter("transaction_aborts_total", "Transactions that this node has aborted as their coordinator.", counters.TransactionAbortCount)
	s.addCounter("transaction_timeouts_total", "Aborts by a timeout, an operator or a recovery.", counters.TransactionTimeoutCount)
	s.addCounter("read_bytes_total", "Bytes returned to consumers.", counters.ReadBytes)
	s.addCounter("checkpoint_installs_total", "Checkpoints installed by rejoining replicas.", counters.CheckpointInstallCount)
	s.addCounter("elections_with_gap_total", "Elections won by a replica that had a gap.", counters.LeaderWithGapCount)
	s.addCounter("damaged_ranges_total", "Stored ranges that failed their checksum and became gaps.", counters.DamagedRangeCount)
	s.addCounter("entry_compression_saved_bytes_total", "WAL bytes saved because leaders compressed small batches.", counters.CompressionSavedBytes)
	s.addCounter("reused_bytes_total", "Stored bytes that new replicas took from quarantined segments instead of fetching them.", counters.ReusedBytes)
	// increase() ignores the first sample of a series, so each one starts at 0.
	leaderChanges := map[string]int64{}
	for _, reason := range leadership.ListChangeReasons() {
		leaderChanges[reason] = 0
	}
	maps.Copy(leaderChanges, counters.LeaderChanges)
	for reason, count := range leaderChanges {
		s.addCounter("leader_changes_total", "Elections won by this node, by reason.", count, "reason", reason)
	}
	for reason, count := range counters.HeldTransfers {
		s.addCounter("held_transfers_total", "Decisions not to move a leadership, by reason.", count, "reason", reason)
	}
	buckets := map[float64]uint64{}
	var cumulativeCount uint64
	for index, count := range counters.AppendLatency {
		cumulativeCount += uint64(count)
		if index < len(node.LatencyBounds) {
			buckets[node.LatencyBounds[index].Seconds()] = cumulativeCount
		}
	}
	description := prometheus.NewDesc("pacelog_append_duration_seconds", "Time from an append's arrival at the leader to its acknowledgement.", nil, nil)
	s <- prometheus.MustNewConstHistogram(description, cumulativeCount, counters.AppendLatencySum.Seconds(), buckets)
}

func (s metricSink) addCatchUp(report *node.Report) {
	status := &report.CatchUp
	s.addGauge("catchup_replicas", "Replicas on this node that are being backfilled.", float64(status.GroupCount))
	s.addGauge("catchup_remaining_bytes", "Estimated bytes left to backfill.", float64(status.RemainingBytes))
	s.addGauge("catchup_inflight_bytes", "Backfill bytes requested and not yet written.", float64(status.InflightBytes))
	s.addGauge("catchup_window_bytes", "The pacer's current limit on backfill bytes in flight.", float64(status.WindowBytes))
	const receivedHelp = "Backfill bytes received, by form."
	s.addCounter("catchup_received_bytes_total", receivedHelp, status.ReceivedBytes-status.SnapshotBytes, "form", "entries")
	s.addCounter("catchup_received_bytes_total", receivedHelp, status.SnapshotBytes, "form", "snapshot")
	s.addCounter("catchup_sent_bytes_total", "Backfill bytes sent to other nodes.", status.SentBytes)
	s.addCounter("catchup_source_changes_total", "Times that a backfill moved to another source.", status.SourceChangeCount)
}

func (s metricSink) addDisk(report *node.Report) {
	s.addGauge("disk_free_bytes", "Free space of the data directories' file systems.", float64(report.DiskFreeBytes))
	s.addGauge("disk_size_bytes", "Size of the data directories' file systems.", float64(report.DiskTotalBytes))
	for _, directory := range report.Directories {
		s.addGauge("directory_free_bytes", "Free space of one of several data directories.", float64(directory.FreeBytes), "directory", directory.ID)
		s.addGauge("directory_size_bytes", "Size of one of several data directories.", float64(directory.TotalBytes), "directory", directory.ID)
	}
	s.addGauge("wal_bytes", "WAL bytes that a restart would replay.", float64(report.WALBytes))
	s.addGauge("wal_retained_bytes", "Older WAL files that are kept for a deferred flush.", float64(report.DeferredFlush.RetainedBytes))
	s.addGauge("deferred_flush_bytes", "Batches that are read from those files.", float64(report.DeferredFlush.ReferencedBytes))
	s.addCounter("wal_stalls_total", "Times that a stall of the WAL set a limit on background writes.", report.Disk.StallCount)
	addUsage := func(class string, usage vfs.Usage) {
		s.addCounter("disk_read_bytes_total", "Bytes read from disk, by class of work.", usage.ReadBytes, "class", class)
		s.addCounter("disk_written_bytes_total", "Bytes written to disk, by class of work.", usage.WrittenBytes, "class", class)
		s.addCounter("disk_syncs_total", "Syncs, by class of work.", usage.SyncCount, "class", class)
	}
	addUsage("wal", report.Disk.WALUsage)
	for class, usage := range report.Disk.UsageByClass {
		addUsage(iosched.Class(class).String(), usage)
	}
}
