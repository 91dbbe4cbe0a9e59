package delta

import (
	"slices"
	"sync/atomic"
)

const (
	// sampleCount consecutive inputs are examined for a dictionary, which takes at most maxShapeCount of them.
	sampleCount   = 8
	maxShapeCount = 4
	// dictionaryPeriod is the number of inputs between two sets of samples.
	dictionaryPeriod = 512
	// minRawBytes is the size from which a quarter repays the checksum and a typical head.
	minRawBytes = 64
)

// Compressor encodes a stream of inputs with dictionaries that it makes from the stream. Its zero value is usable.
type Compressor struct {
	index          atomic.Pointer[index] // nil while the inputs are not known to be compressible
	samples        [][]byte
	remainingCount int // inputs until the next sample
	failureCount   int // consecutive inputs that did not shrink
}

// Reset discards everything that is derived from earlier inputs.
func (c *Compressor) Reset() { c.setIndex(nil, 0) }

func (c *Compressor) setIndex(x *index, remainingCount int) {
	if c.index.Load() != x {
		c.index.Store(x)
	}
	c.samples, c.remainingCount, c.failureCount = nil, remainingCount, 0
}

func isSupported(raw []byte) bool { return len(raw) >= minRawBytes && len(raw) <= MaxRawBytes }

func getMaxBodyBytes(raw []byte) int { return len(raw) * 3 / 4 }

// PrepareDraft does most of the work of Compress in advance. Unlike the other methods, it is safe on any goroutine.
func (c *Compressor) PrepareDraft(raw []byte) Draft {
	if x := c.index.Load(); x != nil && isSupported(raw) {
		return x.encodeBody(raw, getMaxBodyBytes(raw))
	}
	return Draft{}
}

// Compress returns nil unless raw shrinks by about a quarter. It ignores draft if the dictionary has changed since
// then, or raw beyond its head. The caller must not modify raw afterwards.
func (c *Compressor) Compress(raw []byte, draft Draft) (encoded []byte, dictionary *Dictionary) {
	if !isSupported(raw) {
		return nil, nil
	}
	if c.remainingCount > 0 {
		c.remainingCount--
	} else if c.samples = append(c.samples, raw); len(c.samples) == sampleCount {
		c.setIndex(buildIndex(c.samples), dictionaryPeriod)
	}
	x := c.index.Load()
	if x == nil {
		return nil, nil
	}
	if draft.index != x || draft.bodyHash != hashBody(raw) {
		draft = c.PrepareDraft(raw)
	}
	if encoded = draft.addHead(raw); encoded != nil {
		c.failureCount = 0
		return encoded, x.dictionary
	}
	if c.failureCount++; c.failureCount == sampleCount {
		c.Reset()
	}
	return nil, nil
}

// buildIndex makes a dictionary from the samples that earlier ones do not halve. It returns nil if none shrinks.
func buildIndex(samples [][]byte) *index {
	result, shapeCount, isUseful := newIndex(samples[0]), 1, false
	for _, sample := range samples[1:] {
		encoded := result.encodeBody(sample, getMaxBodyBytes(sample)).addHead(sample)
		isUseful = isUseful || encoded != nil
		isNewShape, content := encoded == nil || len(encoded) > len(sample)/2, result.dictionary.GetContent()
		if isNewShape && shapeCount < maxShapeCount && len(content) < MaxDictionaryBytes {
			result, shapeCount = newIndex(slices.Concat(content, sample)), shapeCount+1
		}
	}
	if !isUseful {
		return nil
	}
	return result
}
