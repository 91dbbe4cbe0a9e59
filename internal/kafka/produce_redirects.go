package kafka

import (
	"sync/atomic"
	"time"
)

// persistentRedirectDuration is longer than a client needs to find a new leader, and than its backoff between retries.
const persistentRedirectDuration = int64(3 * time.Second)

// refreshRequestInterval exceeds the time for which franz-go postpones a second Metadata request.
const refreshRequestInterval = int64(10 * time.Second)

// redirectPeriod is a connection's latest run of NOT_LEADER_OR_FOLLOWER answers to appends, in the server's uptime.
type redirectPeriod struct {
	start, end         atomic.Int64
	nextRefreshRequest atomic.Int64 // see takeRefreshRequest
}

func (p *redirectPeriod) addRedirect(uptime int64) {
	if uptime-p.end.Load() > persistentRedirectDuration {
		p.start.Store(uptime)
	}
	p.end.Store(uptime)
}

// isPersistent reports that the client ignores the leaders of which it is told.
func (p *redirectPeriod) isPersistent(uptime int64) bool {
	end := p.end.Load()
	return end-p.start.Load() > persistentRedirectDuration && uptime-end <= persistentRedirectDuration
}

// takeRefreshRequest reports whether a redirect must omit its leader hint. A hint moves one partition, and franz-go
// then requests no Metadata, so each of its other partitions would first meet this node's stalls.
func (c *connection) takeRefreshRequest() bool {
	uptime := c.server.uptime.Load()
	if !c.server.node.HasLeftAsUnfit() || uptime < c.redirects.nextRefreshRequest.Load() {
		return false
	}
	c.redirects.nextRefreshRequest.Store(uptime + refreshRequestInterval)
	return true
}
