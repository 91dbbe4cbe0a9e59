package cli

import (
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	// slowTransferDuration is the time on the wire from which a request or response extends --timeout.
	slowTransferDuration = 500 * time.Millisecond
	// transferAttemptCount lets a slow transfer be repeated, as after a change of leader.
	transferAttemptCount = 3
)

// transferMonitor distinguishes a slow link or a quota from a cluster that does not answer.
type transferMonitor struct {
	mutex           sync.Mutex
	answerTime      time.Time     // the latest argument of hasTimedOut
	activeTime      time.Time     // of the latest progress of a slow transfer
	longestDuration time.Duration // of the slow transfers that made progress since answerTime changed
	pauseEndTime    time.Time     // of the pauses that nodes have imposed for a quota
}

// OnBrokerThrottle implements kgo.HookBrokerThrottle.
func (m *transferMonitor) OnBrokerThrottle(_ kgo.BrokerMetadata, pause time.Duration, _ bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if endTime := time.Now().Add(pause); endTime.After(m.pauseEndTime) {
		m.pauseEndTime = endTime
	}
}

// isPaused reports that a node may be leaving requests unread for a quota.
func (m *transferMonitor) isPaused() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return time.Now().Before(m.pauseEndTime)
}

// recordProgress notes that bytes of the message whose transfer began at startTime have been sent or received.
func (m *transferMonitor) recordProgress(startTime time.Time) {
	if duration := time.Since(startTime); duration >= slowTransferDuration {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.activeTime, m.longestDuration = time.Now(), max(m.longestDuration, duration)
	}
}

// getIdleDuration returns the time since a slow transfer made progress or a pause ended.
func (m *transferMonitor) getIdleDuration() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return min(time.Since(m.activeTime), time.Since(m.pauseEndTime))
}

// hasTimedOut reports whether timeout has passed since answerTime, the last pause and the last progress of a slow transfer.
// The extension is at most transferAttemptCount times the longest transfer, so endless retries time out too.
func (m *transferMonitor) hasTimedOut(answerTime time.Time, timeout time.Duration) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	overdueDuration := min(time.Since(answerTime), time.Since(m.pauseEndTime)) - timeout
	if overdueDuration > 0 {
		return time.Since(m.activeTime) > timeout || overdueDuration > transferAttemptCount*m.longestDuration
	}
	if !answerTime.Equal(m.answerTime) {
		m.answerTime, m.longestDuration = answerTime, 0
	}
	return false
}
