package recovery

import (
	"errors"
	"slices"
	"sync"

	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// maxLocatingBytes limits the search for the spans that have failed one read of fillChunkBytes.
const maxLocatingBytes = 16 * fillChunkBytes

// unreadableRanges holds, by store directory, what a failed recovery has suspended in a quarantined store. No file
// records that, because the error may pass. It is safe for concurrent use.
type unreadableRanges struct {
	mutex       sync.Mutex
	byDirectory map[string][]segment.Range
}

func (u *unreadableRanges) getRanges(directory string) []segment.Range {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return slices.Clone(u.byDirectory[directory])
}

func (u *unreadableRanges) setRanges(directory string, ranges []segment.Range) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if len(ranges) == 0 {
		delete(u.byDirectory, directory)
	} else {
		u.byDirectory[directory] = ranges
	}
}

// recordUnreadableRanges verifies a donor's store from startOffset, so that the next plan does not count on the
// spans whose reads keep failing. It blocks.
func (s *Service) recordUnreadableRanges(store *segment.Store, startOffset int64) {
	verification := segment.NewVerification(startOffset)
	for readBytes, errorCount := int64(0), 0; readBytes < maxLocatingBytes && errorCount < maxReadErrorCount; {
		isDone, usage, err := verification.VerifyNext(store, verifyJobBytes)
		if isDone {
			break
		}
		if readBytes += usage.ReadBytes; err == nil || errors.Is(err, vfs.ErrDamaged) {
			errorCount = 0
		} else {
			errorCount++
		}
	}
	s.unreadableRanges.setRanges(store.GetDirectory(), store.ListSuspendedRanges())
}
