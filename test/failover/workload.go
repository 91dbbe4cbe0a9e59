package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"pacelog/internal/retry"
)

const (
	// The peak traffic, per node, that `pacelog bench` adds to that of the measured clients.
	peakGroupsPerNode = 33
	partitionsPerNode = 4
	// Mean intervals between the records of one client. Arrivals are Poisson.
	producerInterval = 10 * time.Millisecond
	feederInterval   = 20 * time.Millisecond
)

var libraries = []struct {
	name                  string
	isIdempotentByDefault bool
	start                 func(context.Context, *cluster) (library, error)
}{
	{"Java", true, startJava},
	{"librdkafka", false, startLibrdkafka},
	{"franz-go", true, startFranz},
	{"sarama", false, startSarama},
}

// defaultClientCounts is the number of default producers, and of consumers, per library. Each scope also gets one
// producer with the opposite idempotence setting.
var defaultClientCounts = map[scope]int{allNodes: 3, affectedNode: 1, unaffectedNode: 1}

// workload is the measured clients of one cluster.
type workload struct {
	clients, feeders []*client
	sendContext      context.Context
	stopSending      context.CancelFunc
	topicCount       int
}

// createTopic creates topics until one has its leader in the scope. A transfer would delay a drain by a minute.
func (w *workload) createTopic(ctx context.Context, c *cluster, s scope) (topic, error) {
	const maxTopicCount = 100
	for w.topicCount < maxTopicCount {
		w.topicCount++
		created := topic{fmt.Sprint("topic-", w.topicCount), 1}
		if s == allNodes {
			created.partitionCount = partitionsPerNode * c.getNodeCount()
		}
		if err := c.retryCLI(ctx, "topic", "create", created.name, "--policy", "delete", "--groups", fmt.Sprint(created.partitionCount)); err != nil {
			return topic{}, err
		}
		leader, err := c.findLeader(ctx, created.name+":0")
		if err != nil || s == allNodes || slices.Contains(c.affectedHosts, leader) == (s == affectedNode) {
			return created, err
		}
	}
	return topic{}, fmt.Errorf("none of %d topics has its leader on the %s", maxTopicCount, s)
}

// startWorkload starts clients that run until ctx is done.
func startWorkload(ctx context.Context, c *cluster) (*workload, error) {
	w := &workload{}
	w.sendContext, w.stopSending = context.WithCancel(ctx)
	for s := range defaultClientCounts {
		if err := w.addClients(ctx, c, s); err != nil {
			return nil, err
		}
	}
	started := map[string]library{"": newInformedLibrary(ctx, c)}
	var err error
	for _, l := range libraries {
		if started[l.name], err = l.start(ctx, c); err != nil {
			return nil, err
		}
	}
	for _, added := range slices.Concat(w.feeders, w.clients) {
		if err := w.startClient(started[added.library], added); err != nil {
			return nil, fmt.Errorf("start %s: %w", added.name, err)
		}
	}
	return w, nil
}

func (w *workload) addClients(ctx context.Context, c *cluster, s scope) error {
	producerTopic, err := w.createTopic(ctx, c, s)
	if err != nil {
		return err
	}
	consumerTopic, err := w.createTopic(ctx, c, s)
	if err != nil {
		return err
	}
	feeder := &client{name: "feeder-" + consumerTopic.name, scope: s, topic: consumerTopic, isIdempotent: true}
	feeder.source = feeder
	w.feeders = append(w.feeders, feeder)
	for _, l := range libraries {
		for index := range defaultClientCounts[s] + 1 {
			name, isDefault := fmt.Sprintf("%s-%s-%d", l.name, strings.Fields(string(s))[0], index), index > 0
			producer := &client{
				name: name + "-producer", library: l.name, scope: s, topic: producerTopic,
				isDefault: isDefault, isIdempotent: l.isIdempotentByDefault == isDefault,
			}
			producer.source = producer
			w.clients = append(w.clients, producer)
			if isDefault {
				w.clients = append(w.clients, &client{
					name: name + "-consumer", library: l.name, scope: s, topic: consumerTopic, isDefault: true, source: feeder,
				})
			}
		}
	}
	return nil
}

// startClient schedules a producer's records in an open loop: a blocked send does not move later schedule times.
func (w *workload) startClient(l library, c *client) error {
	if !c.isProducer() {
		return l.startConsumer(c)
	}
	send, err := l.startProducer(c)
	if err != nil {
		return err
	}
	interval := producerInterval
	if slices.Contains(w.feeders, c) {
		interval = feederInterval
	}
	go func() {
		for next := time.Now(); retry.Sleep(w.sendContext, time.Until(next)); {
			scheduled := c.addRecord(next)
			send(scheduled.partition, scheduled.value)
			next = next.Add(time.Duration(rand.ExpFloat64() * float64(interval)))
		}
	}()
	return nil
}

// waitForOutcomes waits until every record that has been scheduled by now has its outcomes.
func (w *workload) waitForOutcomes(ctx context.Context, timeout time.Duration) error {
	end, waiting := time.Now(), slices.Concat(w.feeders, w.clients)
	return retryUntilSuccess(ctx, timeout, func() error {
		if waiting = slices.DeleteFunc(waiting, func(c *client) bool { return c.hasCompleted(end) }); len(waiting) > 0 {
			return fmt.Errorf("%s and %d other clients have unfinished records after %v", waiting[0].name, len(waiting)-1, timeout)
		}
		return nil
	})
}
