package compactor

// HasCandidate reports that a replica was ready for a pass or a sampling run.
func (s *Survey) HasCandidate() bool { return s.next != nil }
