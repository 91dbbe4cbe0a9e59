package kafka

import (
	"net"
	"time"

	"pacelog/internal/loop"
)

// hasQueuedPackets finds none, because macOS does not report them.
func hasQueuedPackets(*loop.Socket) bool { return false }

// isOutputAcknowledged assumes the worst, so every close stays orderly on macOS.
func isOutputAcknowledged(*loop.Socket) bool { return false }

func isHandshakeAbandoned(*net.TCPConn) bool { return false }

// getSegmentCounters knows none, because macOS has no TCP_INFO.
func getSegmentCounters(*loop.Socket) (segmentCounters, bool) { return segmentCounters{}, false }

func getInputIdleDuration(*loop.Socket) time.Duration { return 0 }
