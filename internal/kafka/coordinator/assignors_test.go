package coordinator

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func buildTopics(topicCount int, getPartitionCount func() int) (topics []assignedTopic, indexes []int) {
	for index := range topicCount {
		topics, indexes = append(topics, assignedTopic{id: topicID{byte(index), byte(index >> 8)}, partitionCount: getPartitionCount()}), append(indexes, index)
	}
	return topics, indexes
}

func setRandomRacks(topics []assignedTopic, random *rand.Rand, rackCount, replicaCount int) {
	for index := range topics {
		topics[index].racks = make([]rackSet, topics[index].partitionCount)
		for partition := range topics[index].racks {
			for _, rack := range random.Perm(rackCount)[:replicaCount] {
				topics[index].racks[partition] |= 1 << rack
			}
		}
	}
}

func countPartitions(a assignment) int { return len(slices.Collect(a.iteratePartitions())) }

func TestAssignorsCoverEachPartitionOnceAndUniformBalances(t *testing.T) {
	t.Parallel()
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 0))
		topics, indexes := buildTopics(1+random.IntN(6), func() int { return 1 + random.IntN(20) })
		var subscribers []subscriber
		for range 8 {
			subscribers = append(subscribers, subscriber{topicIndexes: slices.DeleteFunc(slices.Clone(indexes), func(int) bool { return random.IntN(3) == 0 })})
			if seed >= 200 {
				subscribers[len(subscribers)-1].rack = 1 << random.IntN(5) >> 1
				setRandomRacks(topics, random, 4, 2)
			}
			for name, assign := range assignors {
				targets := assign(topics, subscribers)
				for topicIndex, topic := range topics {
					var assigned []int32
					var loads, ownerLoads []int
					for index, target := range targets {
						if !slices.Contains(subscribers[index].topicIndexes, topicIndex) {
							require.Empty(t, target[topic.id], "seed %d", seed)
						} else if loads = append(loads, countPartitions(target)); len(target[topic.id]) > 0 {
							assigned, ownerLoads = append(assigned, target[topic.id]...), append(ownerLoads, countPartitions(target))
						}
					}
					if slices.Sort(assigned); len(loads) > 0 {
						require.Len(t, assigned, topic.partitionCount, "seed %d", seed)
						require.Len(t, slices.Compact(assigned), topic.partitionCount, "seed %d", seed)
						require.True(t, name != defaultAssignor || slices.Max(ownerLoads) <= slices.Min(loads)+1, "seed %d", seed)
					}
				}
				for index := range subscribers {
					if name == defaultAssignor {
						subscribers[index].previous = targets[index]
					}
				}
			}
		}
	}
}

func TestUniformAssignorMovesOnlyTheNewMembersShare(t *testing.T) {
	t.Parallel()
	topics, indexes := buildTopics(7, func() int { return 13 })
	var subscribers []subscriber
	for memberCount := 1; memberCount <= 100; memberCount++ {
		subscribers = append(subscribers, subscriber{topicIndexes: indexes})
		movedCount := 0
		for index, target := range assignUniformly(topics, subscribers) {
			movedCount += countPartitions(target.getDifference(subscribers[index].previous))
			subscribers[index].previous = target
		}
		require.Equal(t, 7*13/memberCount, movedCount)
	}
}

func TestRangeAssignorCopartitions(t *testing.T) {
	t.Parallel()
	topics, indexes := buildTopics(2, func() int { return 5 })
	require.Equal(t, []assignment{{topics[0].id: {0, 1, 2}, topics[1].id: {0, 1, 2}}, {topics[0].id: {3, 4}, topics[1].id: {3, 4}}},
		assignRanges(topics, []subscriber{{topicIndexes: indexes}, {topicIndexes: indexes}}))
}

func TestAssignorsGivePartitionsToTheRacksOfTheirReplicas(t *testing.T) {
	t.Parallel()
	topics, indexes := buildTopics(2, func() int { return 6 })
	topics[0].racks, topics[1].racks = []rackSet{4, 2, 1, 4, 2, 1}, []rackSet{4, 2, 1, 5, 6, 3}
	subscribers := []subscriber{{topicIndexes: indexes, rack: 1}, {topicIndexes: indexes, rack: 2}, {topicIndexes: indexes, rack: 4}}
	first, second := topics[0].id, topics[1].id
	require.Equal(t, []assignment{{first: {2, 5}, second: {2, 5}}, {first: {1, 4}, second: {1, 4}}, {first: {0, 3}, second: {0, 3}}},
		assignRanges(topics, subscribers))
	targets := assignUniformly(topics, subscribers)
	for index, target := range targets {
		require.Equal(t, 4, countPartitions(target))
		for partition := range target.iteratePartitions() {
			require.NotZero(t, topics[partition.topic[0]].racks[partition.index]&subscribers[index].rack, "partition %v", partition)
		}
		subscribers[index].previous = target
	}
	require.Equal(t, targets, assignUniformly(topics, subscribers))
}

// BenchmarkAssignors assigns 20,000 partitions of 100 topics after the 5,000th member has joined.
func BenchmarkAssignors(b *testing.B) {
	topics, indexes := buildTopics(100, func() int { return 200 })
	for _, rackCount := range []int{0, 12} {
		subscribers := slices.Repeat([]subscriber{{topicIndexes: indexes}}, maxMemberCount)
		if rackCount > 0 {
			setRandomRacks(topics, rand.New(rand.NewPCG(1, 0)), rackCount, 3)
			for index := range subscribers {
				subscribers[index].rack = 1 << (index % rackCount)
			}
		}
		benchmarkAssignors(b, fmt.Sprint("racks=", rackCount), topics, subscribers)
	}
}

func benchmarkAssignors(b *testing.B, label string, topics []assignedTopic, initial []subscriber) {
	for name, assign := range assignors {
		subscribers := slices.Clone(initial)
		for index, target := range assign(topics, subscribers[:maxMemberCount-1]) {
			subscribers[index].previous = target
		}
		b.Run(label+"/"+name, func(b *testing.B) {
			for b.Loop() {
				assign(topics, subscribers)
			}
		})
	}
}

// A search of all of a member's partitions for each move and each unrelated subscription would not end within the timeout of go test.
func TestUniformAssignorSearchesOnceForEachUnrelatedSubscription(t *testing.T) {
	t.Parallel()
	const sharedTopicCount, unrelatedCount = 12_000, 4000
	topics, indexes := buildTopics(sharedTopicCount+unrelatedCount, func() int { return 1 })
	var subscribers []subscriber
	for index := range unrelatedCount {
		subscribers = append(subscribers, subscriber{topicIndexes: []int{sharedTopicCount + index}})
	}
	first := subscriber{topicIndexes: indexes[:sharedTopicCount], previous: assignment{}}
	for _, topic := range topics[:sharedTopicCount] {
		first.previous[topic.id] = []int32{0}
	}
	targets := assignUniformly(topics, append(subscribers, first, subscriber{topicIndexes: first.topicIndexes}))
	require.Equal(t, sharedTopicCount/2, countPartitions(targets[unrelatedCount]))
	require.Equal(t, sharedTopicCount/2, countPartitions(targets[unrelatedCount+1]))
}
