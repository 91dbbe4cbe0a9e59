package segment

import (
	"math/rand/v2"

	"pacelog/internal/batch"
)

const (
	// sampleBytes are taken in equal runs, one from each equal part of the input.
	sampleBytes = 4096
	// minSampledBytes keeps the cost of the sample below that of an attempt to compress.
	minSampledBytes = 32 << 10
	// maxCollisionExcess is the most by which two sampled bytes may be equal more often than random ones. Random bytes
	// measure 0 ± 0.006. Random values with a twentieth of text or headers exceed it; see journal/large-batches.md.
	maxCollisionExcess = 0.05
	// maxLargeCollisionExcess applies to batches with a mean size of minSampledBytes. It passes random values with up to
	// a twelfth of text, for which columns triple the CPU time of an append.
	maxLargeCollisionExcess = 0.3
)

// isIncompressible reports whether batches, of totalBytes in all, look so random that columns would save only a few
// percent. That holds for large batches of encrypted or compressed data.
func isIncompressible(batches []Batch, totalBytes int) bool {
	if totalBytes < minSampledBytes {
		return false
	}
	if areBatchesLarge(batches, totalBytes) {
		return measureCollisionExcess(batches, totalBytes, 16) <= maxLargeCollisionExcess // longer runs miss the cache less
	}
	return measureCollisionExcess(batches, totalBytes, 4) <= maxCollisionExcess
}

// areBatchesLarge compares their mean size with minSampledBytes. An element may hold several concatenated batches.
func areBatchesLarge(batches []Batch, totalBytes int) bool {
	for index := range batches {
		for range batch.Split(batches[index].Data) {
			if totalBytes -= minSampledBytes; totalBytes < 0 {
				return false
			}
		}
	}
	return true
}

// measureCollisionExcess returns the probability that two sampled bytes are equal, times 256, minus 1.
func measureCollisionExcess(batches []Batch, totalBytes, runBytes int) float64 {
	var random rand.PCG // evenly spaced samples could all miss the headers of equally long records
	var sample [sampleBytes]byte
	runCount := sampleBytes / runBytes
	stride, batchStart := totalBytes/runCount, 0
	for index := range runCount { // This loop only loads, so that its cache misses overlap.
		position := index*stride + int(random.Uint64()>>32*uint64(stride-runBytes+1)>>32)
		for position >= batchStart+len(batches[0].Data) {
			batchStart, batches = batchStart+len(batches[0].Data), batches[1:]
		}
		data := batches[0].Data
		copy(sample[index*runBytes:][:runBytes], data[min(position-batchStart, len(data)-runBytes):])
	}
	var counts [256]int
	collisionCount := 0
	for _, value := range &sample {
		collisionCount += counts[value]
		counts[value]++
	}
	return float64(collisionCount)*256/(sampleBytes*(sampleBytes-1)/2) - 1
}
