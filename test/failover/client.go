package main

import (
	"fmt"
	"sync"
	"time"
)

// Offsets of a producer's result that are no position in the log.
const (
	unknownOffset = -1 // acknowledged as a duplicate
	failedOffset  = -2
)

// scope says which partitions a client uses.
type scope string

const (
	allNodes       scope = "all nodes"     // partitions led by every node
	affectedNode   scope = "affected node" // one partition, led by the node of the event
	unaffectedNode scope = "other node"    // one partition, led by another node
)

// record is one scheduled send.
type record struct {
	value        string
	partition    int32
	scheduleTime time.Time
}

// outcome is a producer's acknowledgement or failure, or a consumer's receipt.
type outcome struct {
	value  string
	offset int64
	time   time.Time
}

// topic is a topic with its partition count.
type topic struct {
	name           string
	partitionCount int
}

// client is the history of one producer or consumer.
type client struct {
	name, library string
	scope         scope
	topic         topic
	// isIdempotent is the library's default if isDefault is set, and otherwise its opposite.
	isIdempotent, isDefault bool
	// source is the producer of the records that this client must complete: itself, or the feeder of a consumer.
	source *client

	mutex    sync.Mutex
	records  []record
	outcomes []outcome
	// firstOutcomes maps a value to its index in outcomes.
	firstOutcomes map[string]int
}

// sendFunc starts a send and does not wait for its result.
type sendFunc func(partition int32, value string)

// library starts clients of one Kafka library, which report to client.addOutcome.
type library interface {
	startProducer(*client) (sendFunc, error)
	startConsumer(*client) error
}

func (c *client) isProducer() bool { return c.source == c }

func (c *client) addRecord(scheduleTime time.Time) record {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := len(c.records)
	c.records = append(c.records, record{fmt.Sprintf("#%s/%d", c.name, index), int32(index % c.topic.partitionCount), scheduleTime})
	return c.records[index]
}

func (c *client) getRecords() []record {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.records
}

func (c *client) addOutcome(value string, offset int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.firstOutcomes == nil {
		c.firstOutcomes = map[string]int{}
	}
	if _, isRepeated := c.firstOutcomes[value]; !isRepeated {
		c.firstOutcomes[value] = len(c.outcomes)
	}
	c.outcomes = append(c.outcomes, outcome{value, offset, time.Now()})
}

func (c *client) getOutcomes() []outcome {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.outcomes
}

func (c *client) findOutcome(value string) (outcome, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index, isFound := c.firstOutcomes[value]; isFound {
		return c.outcomes[index], true
	}
	return outcome{}, false
}

// hasCompleted reports whether every record that was scheduled before end has an outcome.
func (c *client) hasCompleted(end time.Time) bool {
	records := c.source.getRecords()
	for index := len(records) - 1; index >= 0; index-- {
		if records[index].scheduleTime.Before(end) {
			if _, isFound := c.findOutcome(records[index].value); !isFound {
				return false
			}
		}
	}
	return true
}
