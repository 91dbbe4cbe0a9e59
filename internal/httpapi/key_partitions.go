package httpapi

import (
	"hash/crc32"
	"slices"

	"pacelog/internal/controller"
)

// keyPlacement holds the partitions of a key under the default partitioners of Kafka and librdkafka, for one partition count.
type keyPlacement [2]int

// listKeyPlacements has one entry for each partition count that the topic has had, oldest first.
func listKeyPlacements(topic *controller.Topic, key []byte) (placements []keyPlacement) {
	for _, groupCount := range slices.Concat(topic.PreviousGroupCounts, []int{len(topic.Groups)}) {
		placements = append(placements, keyPlacement{mapKey(key, groupCount), int(crc32.ChecksumIEEE(key)) % groupCount})
	}
	return placements
}

// listKeyPartitions returns where the default partitioners of Kafka and librdkafka have put key, oldest first.
func listKeyPartitions(topic *controller.Topic, key []byte) (indexes []int) {
	for _, placement := range listKeyPlacements(topic, key) {
		for _, index := range placement {
			if !slices.Contains(indexes, index) {
				indexes = append(indexes, index)
			}
		}
	}
	return indexes
}

// keyState is what one partition knows of a key.
type keyState struct {
	hasRecord       bool
	timestampMillis int64 // of the newest record
	// mayHaveRemoved means that the partition has no record, but retention or the purge of a tombstone may have removed one.
	mayHaveRemoved bool
}

// keyCandidate is the state of a key in the partition with index.
type keyCandidate struct {
	index int
	keyState
}

// hasKeyMoved reports whether a partitioner has put the key in partition from, and after a growth in partition to.
func hasKeyMoved(placements []keyPlacement, from, to int) bool {
	for generation, earlier := range placements {
		for _, later := range placements[generation+1:] {
			if earlier[0] == from && later[0] == to || earlier[1] == from && later[1] == to {
				return true
			}
		}
	}
	return false
}

// listNewestPartitions returns the partitions that may have, or have had, the key's newest record. It returns none if no
// partition has a record. Offsets give no order between partitions, so a record replaces another only if the key has moved
// to its partition and never back. Clients set timestamps, so those only veto that order, as they do after an append by a
// producer that has not learned of a growth.
func listNewestPartitions(placements []keyPlacement, candidates []keyCandidate) (indexes []int) {
	holders := slices.DeleteFunc(slices.Clone(candidates), func(candidate keyCandidate) bool { return !candidate.hasRecord })
	newest := slices.DeleteFunc(slices.Clone(holders), func(older keyCandidate) bool {
		return slices.ContainsFunc(holders, func(newer keyCandidate) bool {
			return hasKeyMoved(placements, older.index, newer.index) && !hasKeyMoved(placements, newer.index, older.index) &&
				newer.timestampMillis >= older.timestampMillis
		})
	})
	if len(newest) == 0 { // The moves of the two partitioners form a cycle.
		newest = holders
	}
	for _, candidate := range candidates {
		isSuccessor := func(holder keyCandidate) bool { return hasKeyMoved(placements, holder.index, candidate.index) }
		if slices.Contains(newest, candidate) || candidate.mayHaveRemoved && slices.ContainsFunc(newest, isSuccessor) {
			indexes = append(indexes, candidate.index)
		}
	}
	return indexes
}
