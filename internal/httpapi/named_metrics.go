package httpapi

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

const (
	// maxTopicLabels bounds the topics that get their own series on a node. Further ones share otherTopicsLabel,
	// which is not a legal topic name.
	maxTopicLabels   = 200
	otherTopicsLabel = "(other)"
	// maxLagSeries bounds a node's pairs of a consumer group and a topic. Those with the least lag are omitted.
	maxLagSeries = 500
)

// namedCollector adds to nodeCollector the series that name a topic or a consumer group.
type namedCollector struct {
	nodeCollector
	mutex   sync.Mutex // makes traffic see the reports in order
	traffic topicTraffic
}

func (c *namedCollector) Collect(metrics chan<- prometheus.Metric) {
	c.collectTraffic(metrics)
	if listConsumerGroups := c.server.config.ListConsumerGroups; listConsumerGroups != nil {
		metricSink(metrics).addConsumerLag(listConsumerGroups(context.Background()))
	}
}

func (c *namedCollector) collectTraffic(sink metricSink) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if report := c.collectReport(sink); report != nil {
		c.traffic.addReplicas(c.server.node.GetCatalog(), report.Replicas)
	}
	for topic, total := range c.traffic.totals {
		sink.addCounter("topic_records_total", "Records acknowledged by this node as leader, by topic.", total.RecordCount, "topic", topic)
		sink.addCounter("topic_bytes_total", "Bytes acknowledged by this node as leader, by topic.", total.Bytes, "topic", topic)
	}
}

// topicTraffic sums the increases of the replicas' counters. A sum of the counters themselves would fall when a
// replica leaves the node, which Prometheus would take for a reset.
type topicTraffic struct {
	previous map[ids.Group]node.Traffic
	totals   map[string]node.Traffic // by label
}

func (t *topicTraffic) addReplicas(catalog *controller.Catalog, replicas []node.ReplicaReport) {
	if t.totals == nil {
		t.totals = map[string]node.Traffic{}
	}
	maps.DeleteFunc(t.totals, func(label string, _ node.Traffic) bool {
		return label != otherTopicsLabel && catalog.Topics[label] == nil
	})
	current := map[ids.Group]node.Traffic{}
	for index := range replicas {
		group, increase := catalog.Groups[replicas[index].Group], replicas[index].Acknowledged
		if group == nil || group.ID == ids.MetadataGroup || increase.RecordCount == 0 {
			continue
		}
		current[group.ID] = increase
		if controller.IsHiddenName(group.Topic) { // a deleted topic keeps its groups until the purge
			continue
		}
		// A lower counter belongs to a replica that was opened again.
		if previous := t.previous[group.ID]; previous.RecordCount <= increase.RecordCount && previous.Bytes <= increase.Bytes {
			increase.RecordCount -= previous.RecordCount
			increase.Bytes -= previous.Bytes
		}
		label := group.Topic
		if _, hasLabel := t.totals[label]; !hasLabel && len(t.totals) >= maxTopicLabels {
			label = otherTopicsLabel
		}
		total := t.totals[label]
		total.Add(increase)
		t.totals[label] = total
	}
	t.previous = current
}

// addConsumerLag omits a lag that lacks a partition, which would look like progress.
func (s metricSink) addConsumerLag(groups []api.ConsumerGroup) {
	type seriesKey struct{ consumerGroup, topic string }
	lags, incompleteCount := map[seriesKey]int64{}, 0
	for _, group := range groups {
		for _, topic := range group.Topics {
			if topic.UnreportedPartitionCount > 0 {
				incompleteCount++
				continue
			}
			// Invalid UTF-8 or a repeated series would fail the whole scrape.
			key := seriesKey{strings.ToValidUTF8(group.Name, "\uFFFD"), topic.Topic}
			lags[key] = max(lags[key], topic.OffsetCount)
		}
	}
	keys := slices.SortedFunc(maps.Keys(lags), func(a, b seriesKey) int {
		return cmp.Or(cmp.Compare(lags[b], lags[a]), cmp.Compare(a.consumerGroup, b.consumerGroup), cmp.Compare(a.topic, b.topic))
	})
	keys = keys[:min(len(keys), maxLagSeries)]
	for _, key := range keys {
		s.addGauge("consumer_group_lag", "Offsets from a consumer group's committed offsets to the ends of a topic's logs.",
			float64(lags[key]), "consumer_group", key.consumerGroup, "topic", key.topic)
	}
	const omittedHelp = "Series of pacelog_consumer_group_lag that this scrape omits, by reason."
	s.addGauge("consumer_group_lag_omitted", omittedHelp, float64(len(lags)-len(keys)), "reason", "series_limit")
	s.addGauge("consumer_group_lag_omitted", omittedHelp, float64(incompleteCount), "reason", "no_leader")
}
