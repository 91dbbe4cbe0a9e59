package segment

import (
	"math"

	"pacelog/internal/storage/vfs"
)

// Verification is one pass of ScrubStep's checks over a store, beside the scrubber's. The zero value starts one.
type Verification struct{ position scrubPosition }

// NewVerification returns a pass that omits the spans before startOffset.
func NewVerification(startOffset int64) *Verification {
	return &Verification{scrubPosition{offset: startOffset}}
}

// VerifyNext reads about maxBytes. The pass can continue after any error.
func (v *Verification) VerifyNext(s *Store, maxBytes int64) (isDone bool, usage vfs.Usage, err error) {
	s.scrubMutex.Lock()
	defer s.scrubMutex.Unlock()
	for err == nil && usage.ReadBytes < maxBytes {
		if len(s.listViews(Range{v.position.offset, math.MaxInt64}, 1)) == 0 {
			return true, usage, nil
		}
		err = s.scrubNextChunk(&v.position, &usage)
	}
	return false, usage, err
}
