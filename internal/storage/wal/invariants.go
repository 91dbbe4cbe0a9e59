package wal

import (
	"errors"

	"pacelog/internal/invariant"
)

// CheckInvariants compares the positions of the live records with the last header and with the ring.
func (l *Log) CheckInvariants() error {
	liveCount := int(l.last.sequence-min(l.last.releaseBefore, l.last.sequence)) + 1
	if err := invariant.CheckTotal("the WAL's count of live records", liveCount, len(l.livePositions)); err != nil {
		return err
	}
	return errors.Join(
		invariant.CheckTotal("the WAL's releasePosition", l.last.releasePosition, l.livePositions[0]),
		invariant.CheckTotal("the WAL's end", l.end, l.livePositions[liveCount-1]+l.last.getStoredBytes()),
		invariant.CheckOrder("0 <= the WAL's free bytes", 0, l.GetFreeBytes()),
	)
}
