package walwriter

import (
	"errors"

	"pacelog/internal/invariant"
)

// GetBaseBytes returns the total of AddBaseBytes.
func (w *Writer) GetBaseBytes() int64 { return w.baseBytes }

// CheckInvariants compares the writer with its log, unless a write uses that off the loop.
func (w *Writer) CheckInvariants() error {
	if w.isWriting {
		return nil
	}
	return errors.Join(
		w.log.CheckInvariants(),
		invariant.CheckOrder("openSequence-1 == syncedSequence == the log's last sequence",
			w.openSequence-1, w.syncedSequence, w.log.GetLastSequence(), w.openSequence-1),
	)
}
