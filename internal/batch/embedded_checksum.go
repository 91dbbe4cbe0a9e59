package batch

import (
	"hash/crc32"
	"math"
	"slices"
)

const (
	// checksumResidue is the CRC-32C register after any bytes that are followed by their checksum.
	checksumResidue = 0xb798b438
	// A field above maxSearchedFieldBytes often has such a range by chance.
	maxSearchedFieldBytes = 64 << 10
)

// MayEmbedChecksum reports whether a key, value or header may have a range that ends with its own CRC-32C.
// Fingerprints.Checksum does not depend on the content of such a range.
func (b Batch) MayEmbedChecksum() bool {
	isFound := false
	err := b.VisitRecords(func(record *Record) bool {
		isFound = mayEmbedChecksum(record.Key) || mayEmbedChecksum(record.Value) ||
			slices.ContainsFunc(record.Headers, func(header Header) bool { return mayEmbedChecksum(header.Value) })
		return !isFound
	})
	return isFound || err != nil
}

// mayEmbedChecksum tests all ranges in one pass. The register is linear in its input, so after a division by x for each
// bit, the condition for a range is an equality between one term for its start and one for its end.
func mayEmbedChecksum(field []byte) bool {
	if len(field) > maxSearchedFieldBytes {
		return true
	}
	var sum, weight, initial, residue uint32 = 0, 1, math.MaxUint32, checksumResidue
	startIndexes := make(map[uint32]int, len(field))
	for index, value := range field {
		if _, isKnown := startIndexes[sum^initial]; !isKnown {
			startIndexes[sum^initial] = index
		}
		for bit := range 8 {
			sum ^= weight * uint32(value>>bit&1)
			weight, initial, residue = divideByX(weight), divideByX(initial), divideByX(residue)
		}
		// Four zero bytes are the checksum of an empty range, which has no content to differ in.
		if startIndex, isFound := startIndexes[sum^residue]; isFound && index-startIndex >= crc32.Size {
			return true
		}
	}
	return false
}

// divideByX reverses one shift of the CRC-32C register.
func divideByX(register uint32) uint32 {
	carry := register >> 31
	return (register^carry*crc32.Castagnoli)<<1 | carry
}
