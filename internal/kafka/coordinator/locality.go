package coordinator

import (
	"encoding/binary"
	"slices"

	"pacelog/internal/controller"
)

// rackSet has a bit for each of the first maxRackCount racks in which a member runs. Members in further racks count as
// having none.
type rackSet uint64

const maxRackCount = 64

// setRacks completes topics and subscribers, which is parallel to members.
func setRacks(catalog *controller.Catalog, members []*consumerMember, topics []assignedTopic, subscribers []subscriber) {
	rackByName := map[string]rackSet{}
	for index, m := range members {
		if name := m.getRack(); name != "" && rackByName[name] == 0 && len(rackByName) < maxRackCount {
			rackByName[name] = 1 << len(rackByName)
		}
		subscribers[index].rack = rackByName[m.getRack()]
	}
	if len(rackByName) == 0 {
		return
	}
	for index, topic := range topics {
		topics[index].racks = make([]rackSet, topic.partitionCount)
		for partition, group := range catalog.GetTopicByID(topic.id).Groups {
			for _, voter := range catalog.Groups[group].Voters {
				if n := catalog.Nodes[voter]; n != nil {
					topics[index].racks[partition] |= rackByName[n.Rack]
				}
			}
		}
	}
}

// exchangeUnit is one partition index of one or more topics, which moves between members as a whole.
type exchangeUnit struct {
	topicIndexes []int
	partition    int32
	racks        rackSet // with a replica in each of the topics
	owner        int     // index of the subscriber
}

// improveLocality exchanges partitions of targets between pairs of members, until no exchange gives more of them a replica
// in their member's rack. Each member keeps its partition count. isCoPartitioned keeps together the equal partition
// indexes of topics with equal partition counts and subscribers.
func improveLocality(topics []assignedTopic, subscribers []subscriber, targets []assignment, isCoPartitioned bool) {
	if len(topics) == 0 || topics[0].racks == nil {
		return
	}
	owners := make([][]int, len(topics)) // by topic index and partition
	for index, topic := range topics {
		owners[index] = make([]int, topic.partitionCount)
	}
	for owner, current := range subscribers {
		for _, topicIndex := range current.topicIndexes {
			for _, partition := range targets[owner][topics[topicIndex].id] {
				owners[topicIndex][partition] = owner
			}
		}
		targets[owner] = assignment{}
	}
	for _, pool := range listTopicPools(topics, subscribers, isCoPartitioned) {
		var units []exchangeUnit
		unitTopicCount := 1
		if isCoPartitioned {
			unitTopicCount = len(pool)
		}
		for topicIndexes := range slices.Chunk(pool, unitTopicCount) {
			for partition, owner := range owners[topicIndexes[0]] {
				unit := exchangeUnit{topicIndexes, int32(partition), ^rackSet(0), owner}
				for _, topicIndex := range topicIndexes {
					unit.racks &= topics[topicIndex].racks[partition]
				}
				units = append(units, unit)
			}
		}
		for exchangeUnits(units, subscribers) {
		}
		for _, unit := range units {
			for _, topicIndex := range unit.topicIndexes {
				id := topics[topicIndex].id
				targets[unit.owner][id] = append(targets[unit.owner][id], unit.partition)
			}
		}
	}
}

// listTopicPools groups the indexes of the topics that have the same subscribers, and optionally the same partition count.
func listTopicPools(topics []assignedTopic, subscribers []subscriber, needsEqualCounts bool) map[string][]int {
	keys, pools := make([][]byte, len(topics)), map[string][]int{}
	for index, current := range subscribers {
		for _, topicIndex := range current.topicIndexes {
			keys[topicIndex] = binary.AppendUvarint(keys[topicIndex], uint64(index))
		}
	}
	for topicIndex, key := range keys {
		if key == nil {
			continue
		}
		if needsEqualCounts {
			key = binary.AppendUvarint(key, uint64(topics[topicIndex].partitionCount))
		}
		pools[string(key)] = append(pools[string(key)], topicIndex)
	}
	return pools
}

// exchangeUnits makes one pass of exchanges that each add a local unit, and reports whether there was any.
func exchangeUnits(units []exchangeUnit, subscribers []subscriber) (hasExchanged bool) {
	// The units of one class are interchangeable, so the search is over classes. A slice keeps the result deterministic.
	type unitClass struct{ ownerRack, racks rackSet }
	var classes []unitClass
	var classUnits [][]*exchangeUnit
	indexByClass := map[unitClass]int{}
	for index := range units {
		class := unitClass{subscribers[units[index].owner].rack, units[index].racks}
		if _, exists := indexByClass[class]; !exists {
			indexByClass[class], classes, classUnits = len(classes), append(classes, class), append(classUnits, nil)
		}
		classUnits[indexByClass[class]] = append(classUnits[indexByClass[class]], &units[index])
	}
	for remoteIndex, remote := range classes {
		if remote.racks&remote.ownerRack != 0 {
			continue
		}
		for otherIndex, other := range classes {
			losesLocality := other.racks&other.ownerRack != 0 && other.racks&remote.ownerRack == 0
			if remote.racks&other.ownerRack == 0 || losesLocality {
				continue
			}
			first, second := &classUnits[remoteIndex], &classUnits[otherIndex]
			for ; len(*first) > 0 && len(*second) > 0; *first, *second = (*first)[1:], (*second)[1:] {
				(*first)[0].owner, (*second)[0].owner, hasExchanged = (*second)[0].owner, (*first)[0].owner, true
			}
		}
	}
	return hasExchanged
}
