package appends

import "time"

const (
	// maxRetryDelay bounds Result.RetryDelay. A paused franz-go sends no other request to the node either, and no client
	// notices a leader change meanwhile.
	maxRetryDelay     = 15 * time.Second
	retrySlotDuration = 100 * time.Millisecond
	retrySlotCount    = int64(maxRetryDelay/retrySlotDuration) + 1
	// A pause lasts at most maxFewClientsDelay, or delayPerClient for each paused client. A few clients cause few refusals,
	// and a group gets no append at all while its only ones pause.
	maxFewClientsDelay = 3 * time.Second
	delayPerClient     = 100 * time.Millisecond
)

// retrySchedule lets the backlog wait in the clients. Each pauses for as long as the node needs to commit the refused
// bytes of all paused clients. They return with at least those bytes, so their pauses do not leave the node idle.
type retrySchedule struct {
	// returningBytes is a ring of the refused bytes, by the slot in which their pause ends. pausedBytes is its sum.
	returningBytes [retrySlotCount]int
	pausedBytes    int
	// returningClientCounts and pausedClientCount are the same for the connections.
	returningClientCounts [retrySlotCount]int
	pausedClientCount     int
	firstSlot             int64
	endTime               time.Duration // of the longest pause
}

// isActive reports that the node is overloaded as a whole, so that a blocked group's retries should wait too.
func (s *retrySchedule) isActive(now time.Duration) bool { return now < s.endTime }

// dropEndedPauses matters because a retry that is refused again would otherwise count twice.
func (s *retrySchedule) dropEndedPauses(now time.Duration) {
	slot := int64(now / retrySlotDuration)
	for s.firstSlot = max(s.firstSlot, slot-retrySlotCount); s.firstSlot < slot; s.firstSlot++ {
		s.pausedBytes -= s.returningBytes[s.firstSlot%retrySlotCount]
		s.returningBytes[s.firstSlot%retrySlotCount] = 0
		s.pausedClientCount -= s.returningClientCounts[s.firstSlot%retrySlotCount]
		s.returningClientCounts[s.firstSlot%retrySlotCount] = 0
	}
}

// addRetry returns how long the client of request should pause. drainRate is in bytes per second. The age of the
// append limits the pause, so that a short stall is not taken for a low capacity.
func (s *retrySchedule) addRetry(request *Request, now time.Duration, drainRate float64) time.Duration {
	stream := request.Stream
	if stream == nil {
		return 0 // only a connection can be paused
	}
	s.dropEndedPauses(now)
	maxDelay := min((now-request.getFirstAttemptTime())/2, max(maxFewClientsDelay, time.Duration(s.pausedClientCount)*delayPerClient), maxRetryDelay)
	getDelay := func() time.Duration {
		return time.Duration(min(float64(s.pausedBytes)/max(drainRate, 1), maxDelay.Seconds()) * float64(time.Second))
	}
	// All appends that were in flight share one pause, or a connection would wait for its own bytes.
	if request.arrivalTime > stream.pauseStart {
		stream.pauseStart, stream.pauseEnd = now, now+getDelay()
		s.returningClientCounts[int64(stream.pauseEnd/retrySlotDuration)%retrySlotCount]++
		s.pausedClientCount++
	}
	s.returningBytes[int64(max(stream.pauseEnd, now)/retrySlotDuration)%retrySlotCount] += request.getCost()
	s.pausedBytes += request.getCost()
	s.endTime = max(s.endTime, now+getDelay())
	return max(0, stream.pauseEnd-now)
}
