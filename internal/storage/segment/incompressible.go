package segment

import "math/rand/v2"

const (
	// One run of sampleRunBytes is taken from each of sampleRunCount equal parts of the input.
	sampleRunCount = 1024
	sampleRunBytes = 4
	// minSampledBytes keeps the cost of the sample below that of an attempt to compress.
	minSampledBytes = 32 << 10
	// maxCollisionExcess is the most by which two sampled bytes may be equal more often than random ones. Random bytes
	// measure 0 ± 0.006. Random values with a twentieth of text or headers exceed it; see journal/large-batches.md.
	maxCollisionExcess = 0.05
)

// isIncompressible reports whether batches, of totalBytes in all, look so random that columns would save only a few
// percent. That holds for large batches of encrypted or compressed data.
func isIncompressible(batches []Batch, totalBytes int) bool {
	return totalBytes >= minSampledBytes && measureCollisionExcess(batches, totalBytes) <= maxCollisionExcess
}

// measureCollisionExcess returns the probability that two sampled bytes are equal, times 256, minus 1.
func measureCollisionExcess(batches []Batch, totalBytes int) float64 {
	var random rand.PCG // evenly spaced samples could all miss the headers of equally long records
	var runs [sampleRunCount][sampleRunBytes]byte
	stride, batchStart := totalBytes/sampleRunCount, 0
	for index := range runs { // This loop only loads, so that its cache misses overlap.
		position := index*stride + int(random.Uint64()>>32*uint64(stride-sampleRunBytes+1)>>32)
		for position >= batchStart+len(batches[0].Data) {
			batchStart, batches = batchStart+len(batches[0].Data), batches[1:]
		}
		data := batches[0].Data
		runs[index] = [sampleRunBytes]byte(data[min(position-batchStart, len(data)-sampleRunBytes):])
	}
	var counts [256]int
	collisionCount := 0
	for _, run := range &runs {
		for _, value := range run {
			collisionCount += counts[value]
			counts[value]++
		}
	}
	const sampleCount = sampleRunCount * sampleRunBytes
	return float64(collisionCount)*256/(sampleCount*(sampleCount-1)/2) - 1
}
