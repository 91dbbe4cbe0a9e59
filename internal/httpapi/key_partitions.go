package httpapi

import (
	"hash/crc32"
	"slices"

	"pacelog/internal/controller"
)

// The values of the partitioner parameter: the default of the Java client, franz-go and this API, that of librdkafka, or either.
const (
	anyPartitioner     = "any"
	murmur2Partitioner = "murmur2"
	crc32Partitioner   = "crc32"
)

// keyPlacement holds the partitions of a key under each partitioner that may have written it, for one partition count.
type keyPlacement []int

// listKeyPlacements has one entry for each partition count that the topic has had, oldest first.
func listKeyPlacements(topic *controller.Topic, key []byte, partitioner string) (placements []keyPlacement) {
	for _, groupCount := range slices.Concat(topic.PreviousGroupCounts, []int{len(topic.Groups)}) {
		var placement keyPlacement
		if partitioner != crc32Partitioner {
			placement = append(placement, mapKey(key, groupCount))
		}
		if partitioner != murmur2Partitioner {
			placement = append(placement, mapKeyByCRC32(key, groupCount))
		}
		placements = append(placements, placement)
	}
	return placements
}

// isKeyMapped reports whether listKeyPlacements has target for anyPartitioner. It allocates nothing.
func isKeyMapped(target partition, key []byte) bool {
	isMapped := func(groupCount int) bool {
		return mapKey(key, groupCount) == target.index || mapKeyByCRC32(key, groupCount) == target.index
	}
	return isMapped(len(target.topic.Groups)) || slices.ContainsFunc(target.topic.PreviousGroupCounts, isMapped)
}

func mapKeyByCRC32(key []byte, groupCount int) int { return int(crc32.ChecksumIEEE(key)) % groupCount }

// listKeyPartitions returns each partition of placements once, oldest first.
func listKeyPartitions(placements []keyPlacement) (indexes []int) {
	for _, index := range slices.Concat(placements...) {
		if !slices.Contains(indexes, index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// keyState is what one partition knows of a key.
type keyState struct {
	hasRecord       bool
	timestampMillis int64 // of the newest record, or without one a bound for those that were removed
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
			for partitioner := range earlier {
				if earlier[partitioner] == from && later[partitioner] == to {
					return true
				}
			}
		}
	}
	return false
}

// listNewestPartitions returns the partitions that may have, or have had, the key's newest record. It returns none if no
// partition has a record. Offsets give no order between partitions, so a record replaces another only if the key has moved
// to its partition and never back. Clients set timestamps, so those only veto that order, as they do after an append by a
// producer that has not learned of a growth.
//
// Any partition that may have removed a record is returned. The exception is one that a named partitioner has left for good,
// if all that it has removed is too old to veto.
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
	isPartitionerNamed := len(placements[0]) == 1
	for _, candidate := range candidates {
		mayReplace := func(holder keyCandidate) bool {
			return !isPartitionerNamed || hasKeyMoved(placements, holder.index, candidate.index) || candidate.timestampMillis > holder.timestampMillis
		}
		if slices.Contains(newest, candidate) || candidate.mayHaveRemoved && slices.ContainsFunc(newest, mayReplace) {
			indexes = append(indexes, candidate.index)
		}
	}
	return indexes
}
