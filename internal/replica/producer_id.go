package replica

import "time"

const (
	// producerCounterBits leaves 15 bits of a Kafka producer ID for the day on which it was issued, so that
	// expired IDs are lower than current ones.
	producerCounterBits = 48
	// maxIssueSkew is how far the clock that dates an ID may be ahead of the one that dates its append.
	maxIssueSkew = time.Hour
	// minDropAge is how long a Kafka producer must be idle before its state is dropped, whatever producer.expiry says.
	// An ID holds only the day of its issue, so after a shorter time a new producer could be taken for a dropped one.
	minDropAge = 48 * time.Hour
)

// NewProducerID combines the day of issueTime with the low bits of counter.
func NewProducerID(issueTime time.Time, counter int64) int64 {
	day := issueTime.Unix() / (24 * 60 * 60) & (1<<(63-producerCounterBits) - 1)
	return day<<producerCounterBits | counter&(1<<producerCounterBits-1)
}

// mayBeIssued reports whether the cluster can have issued id by now. A client chose any higher ID itself.
func mayBeIssued(id int64, now time.Time) bool { return id <= NewProducerID(now.Add(maxIssueSkew), -1) }

// mayBeDropped reports whether DropProducers may have deleted the state of a Kafka producer.
func (r *Replica) mayBeDropped(id int64) bool {
	droppedBefore := r.state.evictions.dropped.KafkaBefore
	return droppedBefore > 0 && mayBeIssued(id, time.UnixMilli(droppedBefore)) && r.MayHaveExpired(id)
}

// MayHaveExpired reports whether a Kafka producer may have written to the group and been forgotten.
func (r *Replica) MayHaveExpired(id int64) bool {
	if id > r.state.MaxExpiredProducerID {
		return false
	}
	// Version 0.1.0 counted IDs that clients chose, so its bound can cover the IDs that are issued today.
	now := r.host.GetWallTime()
	return mayBeIssued(r.state.MaxExpiredProducerID, now) || id < NewProducerID(now, 0)
}
