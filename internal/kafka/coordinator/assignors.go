package coordinator

import (
	"cmp"
	"container/heap"
	"encoding/binary"
	"math/big"
	"slices"
)

const defaultAssignor = "uniform"

// assignors has the functions that return one target assignment per subscriber. Each partition of a topic with a
// subscriber is in exactly one of them.
var assignors = map[string]func([]assignedTopic, []subscriber) []assignment{defaultAssignor: assignUniformly, "range": assignRanges}

type assignedTopic struct {
	id             topicID
	partitionCount int
	// racks holds the racks of each partition's replicas. It is nil unless a subscriber has a rack.
	racks []rackSet
}

// subscriber is a member, in an order that a restart of a static member does not change.
type subscriber struct {
	topicIndexes []int // ascending
	previous     assignment
	rack         rackSet // empty, or one rack
}

// assignRanges gives a topic's subscribers consecutive ranges, so topics with equal partition counts and subscribers are
// co-partitioned.
func assignRanges(topics []assignedTopic, subscribers []subscriber) []assignment {
	subscriberCounts, ranks := make([]int, len(topics)), make([]int, len(topics))
	for _, current := range subscribers {
		for _, topicIndex := range current.topicIndexes {
			subscriberCounts[topicIndex]++
		}
	}
	targets := make([]assignment, len(subscribers))
	for index, current := range subscribers {
		targets[index] = assignment{}
		for _, topicIndex := range current.topicIndexes {
			topic, rank := topics[topicIndex], ranks[topicIndex]
			ranks[topicIndex]++
			quota, remainder := topic.partitionCount/subscriberCounts[topicIndex], topic.partitionCount%subscriberCounts[topicIndex]
			for partition := rank*quota + min(rank, remainder); partition < (rank+1)*quota+min(rank+1, remainder); partition++ {
				targets[index][topic.id] = append(targets[index][topic.id], int32(partition))
			}
		}
	}
	improveLocality(topics, subscribers, targets, true)
	return targets
}

// assignUniformly keeps the previous assignment as far as it can while it balances the members' partition counts: in the
// result, no member has two partitions more than another that subscribes to one of them. With equal subscriptions,
// and without racks, it moves the minimum number of partitions.
func assignUniformly(topics []assignedTopic, subscribers []subscriber) []assignment {
	b := newBalancer(topics, subscribers)
	b.assignFreePartitions()
	for b.moveExcessPartitions() {
	}
	targets := make([]assignment, len(subscribers))
	for index, m := range b.members {
		targets[index] = assignment{}
		for _, partition := range m.partitions {
			id := topics[partition.topicIndex].id
			targets[index][id] = append(targets[index][id], partition.index)
		}
		targets[index].sortPartitions()
	}
	improveLocality(topics, subscribers, targets, false)
	return targets
}

type balancedPartition struct {
	topicIndex int
	index      int32
}

type balancedMember struct {
	partitions []balancedPartition
	class      *subscriptionClass
	heapIndex  int
	// disjointClasses has a bit for each class that subscribes to none of partitions, as far as that is known.
	disjointClasses big.Int
}

// subscriptionClass is a heap of the members with one subscription. The one with the fewest partitions is first.
type subscriptionClass struct {
	topicIndexes []int
	members      []*balancedMember
}

func (c *subscriptionClass) Len() int { return len(c.members) }

func (c *subscriptionClass) Less(i, j int) bool {
	return len(c.members[i].partitions) < len(c.members[j].partitions)
}

func (c *subscriptionClass) Swap(i, j int) {
	c.members[i], c.members[j] = c.members[j], c.members[i]
	c.members[i].heapIndex, c.members[j].heapIndex = i, j
}

func (c *subscriptionClass) Push(m any) {
	m.(*balancedMember).heapIndex = len(c.members)
	c.members = append(c.members, m.(*balancedMember))
}

func (c *subscriptionClass) Pop() any {
	last := c.members[len(c.members)-1]
	c.members = c.members[:len(c.members)-1]
	return last
}

// findLastPartition returns the index of the last of partitions to which the class subscribes, or -1. The last ones are the
// newest, whose move costs no consumer its state.
func (c *subscriptionClass) findLastPartition(partitions []balancedPartition) int {
	checkedTopic := -1
	for index, partition := range slices.Backward(partitions) {
		if partition.topicIndex != checkedTopic {
			checkedTopic = partition.topicIndex
			if _, isFound := slices.BinarySearch(c.topicIndexes, checkedTopic); isFound {
				return index
			}
		}
	}
	return -1
}

func (c *subscriptionClass) getMinimumLoad() int { return len(c.members[0].partitions) }

func (m *balancedMember) setPartitions(partitions []balancedPartition) {
	if len(partitions) > len(m.partitions) {
		m.disjointClasses.SetUint64(0)
	}
	m.partitions = partitions
	heap.Fix(m.class, m.heapIndex)
}

type balancer struct {
	members        []*balancedMember
	classes        []*subscriptionClass
	classesByTopic [][]*subscriptionClass
	isAssigned     [][]bool // by topic index and partition
}

// newBalancer starts from the previous partitions that exist, and to which their members still subscribe.
func newBalancer(topics []assignedTopic, subscribers []subscriber) *balancer {
	b := &balancer{classesByTopic: make([][]*subscriptionClass, len(topics)), isAssigned: make([][]bool, len(topics))}
	for index, topic := range topics {
		b.isAssigned[index] = make([]bool, topic.partitionCount)
	}
	classByKey := map[string]*subscriptionClass{}
	var key []byte
	for _, current := range subscribers {
		m := &balancedMember{}
		key = key[:0]
		for _, topicIndex := range current.topicIndexes {
			key = binary.AppendUvarint(key, uint64(topicIndex))
			for _, index := range current.previous[topics[topicIndex].id] {
				if index >= 0 && int(index) < topics[topicIndex].partitionCount && !b.isAssigned[topicIndex][index] {
					b.isAssigned[topicIndex][index] = true
					m.partitions = append(m.partitions, balancedPartition{topicIndex, index})
				}
			}
		}
		if m.class = classByKey[string(key)]; m.class == nil {
			m.class = &subscriptionClass{topicIndexes: current.topicIndexes}
			classByKey[string(key)], b.classes = m.class, append(b.classes, m.class)
			for _, topicIndex := range current.topicIndexes {
				b.classesByTopic[topicIndex] = append(b.classesByTopic[topicIndex], m.class)
			}
		}
		heap.Push(m.class, m)
		b.members = append(b.members, m)
	}
	return b
}

func compareMinimumLoads(a, b *subscriptionClass) int {
	return cmp.Compare(a.getMinimumLoad(), b.getMinimumLoad())
}

func (b *balancer) assignFreePartitions() {
	for topicIndex, classes := range b.classesByTopic {
		for index, isAssigned := range b.isAssigned[topicIndex] {
			if !isAssigned && len(classes) > 0 {
				m := slices.MinFunc(classes, compareMinimumLoads).members[0]
				m.setPartitions(append(m.partitions, balancedPartition{topicIndex, int32(index)}))
			}
		}
	}
}

// moveExcessPartitions takes partitions from the members with the most first, and reports whether it moved any. Each move
// lowers the sum of the squared loads, so repeated calls end.
func (b *balancer) moveExcessPartitions() (hasMoved bool) {
	waiting := slices.Clone(b.members)
	slices.SortStableFunc(waiting, func(x, y *balancedMember) int { return cmp.Compare(len(y.partitions), len(x.partitions)) })
	var donors []*balancedMember
	for load := len(waiting[0].partitions); load >= 2; load-- {
		for len(waiting) > 0 && len(waiting[0].partitions) >= load {
			donors, waiting = append(donors, waiting[0]), waiting[1:]
		}
		donors = slices.DeleteFunc(donors, func(donor *balancedMember) bool { return !b.moveOnePartition(donor) })
		hasMoved = hasMoved || len(donors) > 0
	}
	return hasMoved
}

// moveOnePartition moves a partition of donor to the least loaded member that can take one, if that improves the balance.
func (b *balancer) moveOnePartition(donor *balancedMember) bool {
	var recipient *balancedMember
	movedIndex, loadLimit := 0, len(donor.partitions)-1
	for classIndex, class := range b.classes {
		if class.getMinimumLoad() >= loadLimit || donor.disjointClasses.Bit(classIndex) != 0 {
			continue
		}
		if index := class.findLastPartition(donor.partitions); index >= 0 {
			recipient, movedIndex, loadLimit = class.members[0], index, class.getMinimumLoad()
		} else {
			donor.disjointClasses.SetBit(&donor.disjointClasses, classIndex, 1)
		}
	}
	if recipient == nil {
		return false
	}
	recipient.setPartitions(append(recipient.partitions, donor.partitions[movedIndex]))
	donor.setPartitions(slices.Delete(donor.partitions, movedIndex, movedIndex+1))
	return true
}
