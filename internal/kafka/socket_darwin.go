package kafka

import "pacelog/internal/loop"

// hasQueuedPackets finds none, because macOS does not report them.
func hasQueuedPackets(*loop.Socket) bool { return false }
