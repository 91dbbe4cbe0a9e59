package segment

import (
	"math"
	"slices"
)

// IsDataFileName reports the files that hold a store's bulk. A store never replaces one by a file of the same name.
func IsDataFileName(name string) bool {
	return slices.ContainsFunc([]string{segmentSuffix, keysSuffix, temporarySuffix}, func(suffix string) bool {
		_, isNumbered := parseID(name, suffix)
		return isNumbered
	})
}

// SealFiles makes the next Write start a new file. It does no I/O.
func (s *Store) SealFiles() { s.update(func() { s.sealBelow(math.MaxInt64) }) }
