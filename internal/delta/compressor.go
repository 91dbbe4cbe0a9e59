package delta

import "slices"

const (
	// sampleCount consecutive inputs are examined for a dictionary, which takes at most maxShapeCount of them.
	sampleCount   = 8
	maxShapeCount = 4
	// dictionaryPeriod is the number of inputs between two sets of samples.
	dictionaryPeriod = 512
)

// Compressor encodes a stream of inputs with dictionaries that it makes from the stream. Its zero value retains
// nothing of earlier inputs.
type Compressor struct {
	index          *index // nil while the inputs are not known to be compressible
	samples        [][]byte
	remainingCount int // inputs until the next sample
	failureCount   int // consecutive inputs that did not shrink
}

// Compress returns nil unless raw shrinks by a quarter. The caller must not modify raw afterwards.
func (c *Compressor) Compress(raw []byte) (encoded []byte, dictionary *Dictionary) {
	if len(raw) > MaxRawBytes {
		return nil, nil
	}
	if c.remainingCount > 0 {
		c.remainingCount--
	} else if c.samples = append(c.samples, raw); len(c.samples) == sampleCount {
		*c = Compressor{index: buildIndex(c.samples), remainingCount: dictionaryPeriod}
	}
	if c.index == nil {
		return nil, nil
	}
	if encoded = c.index.encode(raw, len(raw)*3/4); encoded != nil {
		c.failureCount = 0
		return encoded, c.index.dictionary
	}
	if c.failureCount++; c.failureCount == sampleCount {
		*c = Compressor{}
	}
	return nil, nil
}

// buildIndex makes a dictionary from the samples that do not resemble an earlier one. It returns nil if none shrinks.
func buildIndex(samples [][]byte) *index {
	result, shapeCount, isUseful := newIndex(samples[0]), 1, false
	for _, sample := range samples[1:] {
		encoded, content := result.encode(sample, len(sample)*3/4), result.dictionary.GetContent()
		isUseful = isUseful || encoded != nil
		if (encoded == nil || len(encoded) > len(sample)/2) && shapeCount < maxShapeCount && len(content) < MaxDictionaryBytes {
			result, shapeCount = newIndex(slices.Concat(content, sample)), shapeCount+1
		}
	}
	if !isUseful {
		return nil
	}
	return result
}
