package segment

import (
	"math/rand/v2"

	"pacelog/internal/batch"
)

const (
	// sampleBytes are taken in equal runs, one from each equal part of the input.
	// Long runs miss the cache less, and vary more.
	sampleBytes   = 4096
	shortRunBytes = 4
	longRunBytes  = 16
	// minSampledBytes keeps the cost of the sample below that of an attempt to compress.
	minSampledBytes = 32 << 10
	// maxCollisionExcess is the most by which two sampled bytes may be equal more often than random ones. Random bytes
	// measure 0 ± 0.006. Random values with a twentieth of text or headers exceed it; see journal/large-batches.md.
	maxCollisionExcess = 0.05
	// maxLargeCollisionExcess applies to batches with a mean size of minSampledBytes. It passes random values with up to
	// a twelfth of text, for which columns triple the CPU time of an append.
	maxLargeCollisionExcess = 0.3
)

// isIncompressible reports whether columns would save only a few percent of batches, of totalBytes in all. That holds for
// large batches of encrypted or compressed data.
func isIncompressible(batches []Batch, totalBytes int) bool {
	if totalBytes < minSampledBytes {
		return false
	}
	if areLarge, areCompressed := classifyBatches(batches, totalBytes); areLarge {
		return areCompressed || measureCollisionExcess(batches, totalBytes, longRunBytes) <= maxLargeCollisionExcess
	}
	return measureCollisionExcess(batches, totalBytes, shortRunBytes) <= maxCollisionExcess
}

// classifyBatches reports whether their mean size reaches minSampledBytes and, if so, whether their producers have
// compressed them all. An element may hold several concatenated batches.
func classifyBatches(batches []Batch, totalBytes int) (areLarge, areCompressed bool) {
	areCompressed = true
	for index := range batches {
		for contained := range batch.Split(batches[index].Data) {
			if totalBytes -= minSampledBytes; totalBytes < 0 {
				return false, false
			}
			areCompressed = areCompressed && contained.IsCompressed()
		}
	}
	return true, areCompressed
}

// measureCollisionExcess returns the probability that two sampled bytes are equal, times 256, minus 1.
func measureCollisionExcess(batches []Batch, totalBytes, runBytes int) float64 {
	var random rand.PCG // evenly spaced samples could all miss the headers of equally long records
	var sample [sampleBytes + longRunBytes]byte
	runCount := sampleBytes / runBytes
	stride, batchStart := totalBytes/runCount, 0
	for index := range runCount { // This loop only loads, so that its cache misses overlap.
		position := index*stride + int(random.Uint64()>>32*uint64(stride-runBytes+1)>>32)
		for position >= batchStart+len(batches[0].Data) {
			batchStart, batches = batchStart+len(batches[0].Data), batches[1:]
		}
		data := batches[0].Data
		// A copy of constant size needs no call. The next run overwrites its excess.
		*(*[longRunBytes]byte)(sample[index*runBytes:]) = [longRunBytes]byte(data[min(position-batchStart, len(data)-longRunBytes):])
	}
	var counts [256]int
	collisionCount := 0
	for _, value := range sample[:sampleBytes] {
		collisionCount += counts[value]
		counts[value]++
	}
	return float64(collisionCount)*256/(sampleBytes*(sampleBytes-1)/2) - 1
}
