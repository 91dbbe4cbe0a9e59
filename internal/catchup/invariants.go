package catchup

import (
	"errors"

	"pacelog/internal/invariant"
)

// CheckInvariants compares the bytes in flight with those of the streams and the writers.
func (e *Engine) CheckInvariants() error {
	var unconfirmedBytes, requestedBytes, unwrittenBytes int64
	for _, stream := range e.sender.streams {
		for _, sent := range stream.unconfirmed {
			unconfirmedBytes += sent.bytes
		}
	}
	for _, reply := range e.sender.sentReplies {
		unconfirmedBytes += reply.bytes
	}
	r, streamCount := e.receiver, 0
	for _, b := range r.backfills {
		unwrittenBytes += getEncodedBytes(b.unwritten)
		if b.stream != nil {
			requestedBytes += b.stream.requestedBytes
			streamCount++
		}
	}
	return errors.Join(
		invariant.CheckTotal("sender.window.usedBytes", e.sender.window.usedBytes, unconfirmedBytes),
		invariant.CheckTotal("receiver.window.usedBytes", r.window.usedBytes, requestedBytes+r.externalBytes),
		invariant.CheckTotal("receiver.unwrittenBytes", r.unwrittenBytes, unwrittenBytes),
		invariant.CheckTotal("the length of receiver.running", len(r.running), streamCount),
	)
}
