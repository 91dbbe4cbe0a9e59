package coordinator

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"iter"
	"maps"
	"slices"

	"pacelog/internal/controller"
)

// topicID identifies a topic across deletions and creations of its name. In JSON, it is hexadecimal.
type topicID [16]byte

// MarshalText implements encoding.TextMarshaler.
func (id topicID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *topicID) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(id)) {
		return fmt.Errorf("topic ID has %d characters, expected %d", len(text), hex.EncodedLen(len(id)))
	}
	_, err := hex.Decode(id[:], text)
	return err
}

type partitionID struct {
	topic topicID
	index int32
}

// assignment is an immutable set of partitions. Each topic in it has at least one, in ascending order.
type assignment map[topicID][]int32

// sortPartitions completes an assignment that was built by appending.
func (a assignment) sortPartitions() assignment {
	for topic, indexes := range a {
		slices.Sort(indexes)
		if a[topic] = slices.Compact(indexes); len(indexes) == 0 {
			delete(a, topic)
		}
	}
	return a
}

func (a assignment) listTopics() []topicID {
	return slices.SortedFunc(maps.Keys(a), func(x, y topicID) int { return bytes.Compare(x[:], y[:]) })
}

func (a assignment) iteratePartitions() iter.Seq[partitionID] {
	return func(yield func(partitionID) bool) {
		for topic, indexes := range a {
			for _, index := range indexes {
				if !yield(partitionID{topic, index}) {
					return
				}
			}
		}
	}
}

func (a assignment) hasPartition(partition partitionID) bool {
	_, isFound := slices.BinarySearch(a[partition.topic], partition.index)
	return isFound
}

// selectPartitions returns nil if no partition is selected.
func (a assignment) selectPartitions(isSelected func(partitionID) bool) (selected assignment) {
	for partition := range a.iteratePartitions() {
		if isSelected(partition) {
			if selected == nil {
				selected = assignment{}
			}
			selected[partition.topic] = append(selected[partition.topic], partition.index)
		}
	}
	return selected
}

func (a assignment) getDifference(other assignment) assignment {
	return a.selectPartitions(func(partition partitionID) bool { return !other.hasPartition(partition) })
}

func (a assignment) getUnion(other assignment) assignment {
	union := assignment{}
	for _, part := range []assignment{a, other} {
		for topic, indexes := range part {
			union[topic] = append(union[topic], indexes...)
		}
	}
	return union.sortPartitions()
}

func (a assignment) hasOverlap(other assignment) bool {
	return a.selectPartitions(other.hasPartition) != nil
}

func (a assignment) isEqual(other assignment) bool { return maps.EqualFunc(a, other, slices.Equal) }

// findLiveTopic returns nil for a topic that is deleted, even if it can be undeleted.
func findLiveTopic(catalog *controller.Catalog, id topicID) *controller.Topic {
	if topic := catalog.GetTopicByID(id); topic != nil && findLiveTopicByName(catalog, topic.Name) == topic {
		return topic
	}
	return nil
}

// findLiveTopicByName is findLiveTopic for a name.
func findLiveTopicByName(catalog *controller.Catalog, name string) *controller.Topic {
	if topic := catalog.Topics[name]; topic != nil && !topic.IsHidden() {
		return topic
	}
	return nil
}
