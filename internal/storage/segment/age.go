package segment

import "slices"

// EstimateBytesSince returns the uncompacted raw bytes that were appended from appendTime on, without I/O. The
// estimate assumes a steady rate within each file; the upper bound counts whole files.
func (s *Store) EstimateBytesSince(appendTime int64) (estimate, upperBound int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, current := range slices.Backward(s.extents) {
		written := current.file.written
		if written.appendTime < appendTime || written.compactionPoint != 0 {
			break
		}
		rawBytes := current.prorate(written.rawBytes, current.Range)
		times := Range{written.firstAppendTime, written.appendTime + 1}
		estimate += min(rawBytes, times.prorate(written.rawBytes, Range{appendTime, times.End}))
		upperBound += rawBytes
	}
	return estimate, upperBound
}
