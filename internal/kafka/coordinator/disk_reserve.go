package coordinator

import "time"

// Full disks stay readable, but a consumer group can read only if it can store its members. An offsets partition may
// therefore write to the disks' reserve at a low rate, from which compaction reclaims what later records replace.
const (
	reserveBurstBytes     = 1 << 20
	reserveBytesPerSecond = 4 << 10
	// commitReserveBytes is the part of the burst that commits may use, so that they cannot keep members from joining.
	commitReserveBytes = reserveBurstBytes / 2
)

// reserveAllowance is a token bucket. Its zero value is unused.
type reserveAllowance struct {
	usedBytes  float64
	updateTime time.Time
}

// takeBytes charges a write of byteCount, unless limitBytes are used. One large write may exceed them.
func (a *reserveAllowance) takeBytes(now time.Time, byteCount, limitBytes int) bool {
	a.usedBytes, a.updateTime = max(0, a.usedBytes-now.Sub(a.updateTime).Seconds()*reserveBytesPerSecond), now
	if a.usedBytes >= float64(limitBytes) {
		return false
	}
	a.usedBytes += float64(byteCount)
	return true
}
