package main

import (
	"fmt"
	"maps"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// requireCurrentMetadata requires every node of a healthy cluster to name the leaders that answer linearizable reads.
// Clients would hide a node with an outdated cache or a lost announcement, because they ask the others too.
func (w *workload) requireCurrentMetadata() {
	for _, n := range w.shuffleNodes() {
		client := w.newKafkaClient(kgo.SeedBrokers(n.getAddress(kafkaPort)))
		var expected, actual map[Group]int
		waitUntil(commandRetryTimeout, func() bool {
			expected, actual = w.findLeaders(), w.requestLeaders(client.SeedBrokers()[0])
			return maps.Equal(expected, actual)
		})
		client.Close()
		w.history.addAssertion(promiseKafkaMetadata, "leaders in the Metadata of node "+n.String(), expected, actual)
	}
}

func (w *workload) findLeaders() map[Group]int {
	leaders := map[Group]int{}
	for _, group := range w.groups {
		path := fmt.Sprintf("/v1/topics/%s/partitions/%d/records?offset=end", group.Topic, group.Partition)
		leaders[group] = sendRequest(w.pickNode(), path, nil, requestTimeout).Node
	}
	return leaders
}

// requestLeaders omits the topics that a scenario has created.
func (w *workload) requestLeaders(broker *kgo.Broker) map[Group]int {
	response, err := kmsg.NewPtrMetadataRequest().RequestWith(w.readContext, broker)
	if err != nil {
		return nil
	}
	leaders := map[Group]int{}
	for _, topic := range response.Topics {
		for _, partition := range topic.Partitions {
			if getTopic(*topic.Topic).groupCount > 0 {
				leaders[Group{Topic: *topic.Topic, Partition: partition.Partition}] = int(partition.Leader)
			}
		}
	}
	return leaders
}
