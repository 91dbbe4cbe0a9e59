package httpapi

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

func TestTopicCountersAreBoundedAndNeverFall(t *testing.T) {
	catalog := &controller.Catalog{Topics: map[string]*controller.Topic{}, Groups: map[ids.Group]*controller.Group{}}
	var replicas []node.ReplicaReport
	for index := range maxTopicLabels + 5 {
		name, id := fmt.Sprint("topic-", index), ids.Group(index+2)
		catalog.Topics[name], catalog.Groups[id] = &controller.Topic{Name: name}, &controller.Group{ID: id, Topic: name}
		replicas = append(replicas, node.ReplicaReport{Group: id, Acknowledged: node.Traffic{RecordCount: 10, Bytes: 100}})
	}
	var traffic topicTraffic
	traffic.addReplicas(catalog, replicas)
	replicas[1].Acknowledged = node.Traffic{RecordCount: 12, Bytes: 120}
	replicas[2].Acknowledged = node.Traffic{RecordCount: 3, Bytes: 30} // opened again
	delete(catalog.Topics, "topic-3")
	delete(catalog.Groups, replicas[3].Group)
	traffic.addReplicas(catalog, replicas[1:]) // the replica of topic-0 has left

	require.Len(t, traffic.totals, maxTopicLabels)
	require.NotContains(t, traffic.totals, "topic-3")
	for label, expected := range map[string]int64{"topic-0": 10, "topic-1": 12, "topic-2": 13, otherTopicsLabel: 50} {
		require.Equal(t, node.Traffic{RecordCount: expected, Bytes: 10 * expected}, traffic.totals[label], label)
	}
}

func TestDeletedTopicHasNoLabel(t *testing.T) {
	const id = ids.Group(2)
	var traffic topicTraffic
	addReport := func(topicName string, recordCount int64) {
		catalog := &controller.Catalog{
			Topics: map[string]*controller.Topic{topicName: {Name: topicName}},
			Groups: map[ids.Group]*controller.Group{id: {ID: id, Topic: topicName}},
		}
		traffic.addReplicas(catalog, []node.ReplicaReport{{Group: id, Acknowledged: node.Traffic{RecordCount: recordCount}}})
	}
	addReport("events", 10)
	addReport("events~deleted-2", 10)
	require.Empty(t, traffic.totals)
	addReport("events", 13)
	require.Equal(t, map[string]node.Traffic{"events": {RecordCount: 3}}, traffic.totals, "after an undeletion")
}

func TestLagSeriesAreBoundedAndKeepTheLargest(t *testing.T) {
	var groups []api.ConsumerGroup
	addGroup := func(name string, lag api.Lag) {
		groups = append(groups, api.ConsumerGroup{Name: name, Topics: []api.TopicLag{{Topic: "events", Lag: lag}}})
	}
	for index := range int64(maxLagSeries) {
		addGroup(fmt.Sprint("reader-", index), api.Lag{OffsetCount: index})
	}
	addGroup("invalid\xff", api.Lag{OffsetCount: 7000})
	addGroup("invalid\xfe", api.Lag{OffsetCount: 6000})
	addGroup("partial", api.Lag{OffsetCount: 9000, UnreportedPartitionCount: 1})
	server := newFakeCluster(t).startServer(1, Config{ListConsumerGroups: func(context.Context) []api.ConsumerGroup { return groups }})

	exposition := server.sendGet("/metrics").requireOK()
	require.Equal(t, maxLagSeries, strings.Count(exposition, "\npacelog_consumer_group_lag{"))
	require.Contains(t, exposition, "{consumer_group=\"invalid\uFFFD\",topic=\"events\"} 7000\n")
	require.NotContains(t, exposition, `"reader-0"`)
	require.NotContains(t, exposition, `"partial"`)
	require.Contains(t, exposition, `pacelog_consumer_group_lag_omitted{reason="series_limit"} 1`+"\n")
	require.Contains(t, exposition, `pacelog_consumer_group_lag_omitted{reason="no_leader"} 1`+"\n")
}
