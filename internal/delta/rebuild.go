package delta

import (
	"bytes"
	"slices"
)

// rebuildSampleCount inputs cover the samples of a dictionary, even among as many that the Compressor has not seen.
const rebuildSampleCount = 2 * sampleCount

// Rebuilder finds a lost dictionary again from the inputs that preceded it, of which it was made. Its zero value is usable.
type Rebuilder struct {
	inputs     [][]byte      // the latest, oldest first
	candidates []*Dictionary // of inputs; nil until needed
}

// AddInput takes each intact input of a Compressor in order, and copies it.
func (r *Rebuilder) AddInput(raw []byte) {
	if isSupported(raw) {
		r.inputs, r.candidates = append(r.inputs[max(0, len(r.inputs)+1-rebuildSampleCount):], bytes.Clone(raw)), nil
	}
}

// FindDictionary returns one that decodes encoded, or nil. If later samples are lost, that is a prefix of the original.
func (r *Rebuilder) FindDictionary(encoded []byte) *Dictionary {
	if r.candidates == nil {
		for first := range r.inputs {
			samples := r.inputs[first:min(len(r.inputs), first+sampleCount)]
			// The repeated sample adds no shape, and keeps buildIndex from refusing the others as incompressible.
			if built := buildIndex(slices.Concat(samples, samples[:1])); built != nil {
				r.candidates = append(r.candidates, built.dictionary)
			}
		}
	}
	for _, candidate := range r.candidates {
		if _, err := candidate.Decode(encoded); err == nil { // the encoding has a checksum of its input
			return candidate
		}
	}
	return nil
}
