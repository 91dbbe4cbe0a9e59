package kafka

import (
	"sync/atomic"
	"time"
)

// persistentRedirectDuration is longer than a client needs to find a new leader, and than its backoff between retries.
const persistentRedirectDuration = int64(3 * time.Second)

// redirectPeriod is a connection's latest run of NOT_LEADER_OR_FOLLOWER answers to appends, in the server's uptime.
type redirectPeriod struct{ start, end atomic.Int64 }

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
