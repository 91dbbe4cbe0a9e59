package admission

import "time"

// A group lags if it has recently been overdue while other groups committed, as when it needs a follower with a saturated disk.
// Its bytes commit far more slowly than the window assumes, so they would fill it. Lagging groups therefore share a limit of
// their own, and take at most half of the window from the others. See journal/slow-followers.md.

// lagDuration is how long a group lags after it was last overdue.
const lagDuration = 2 * time.Second

func (s *groupState) isLagging() bool { return s.lagExpiry != 0 }

// updateLag changes whether the group lags. It starts only while the group's bytes are outside the window.
func (c *Controller) updateLag(state *groupState) {
	if state.isOverdue && c.window.isOvertaken(state.progressTime) {
		state.lagExpiry = c.Now() + lagDuration
	} else if !state.isOverdue && state.isLagging() && c.Now() > state.lagExpiry {
		c.window.laggingBytes -= state.ticketBytes
		state.lagExpiry = 0
	}
}

// isAtLaggingLimit allows each group one append, or those whose commits free the room would always take it first.
func (c *Controller) isAtLaggingLimit(state *groupState) bool {
	return state.isLagging() && state.ticketBytes > 0 && c.window.laggingBytes >= c.window.getLimit()
}

// getCountedBytes returns the part of inflightBytes that counts against the limit.
func (w *window) getCountedBytes() int {
	if w.laggingBytes == 0 {
		return w.inflightBytes
	}
	return w.inflightBytes - max(0, w.laggingBytes-w.getLimit()/2)
}
