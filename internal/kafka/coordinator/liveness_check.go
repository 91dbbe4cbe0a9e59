package coordinator

import (
	"maps"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
)

// livenessCheckPeriod is how long a check for crashed members waits for the retry of the join that started it.
const livenessCheckPeriod = time.Minute

// checkForCrashedMembers reports whether crashed members may be what fills the group, so that a refusal must be retriable.
// hasSilentMember gets the time of the first refusal on the client's connection. Another consumer's check proves
// nothing, because members may have crashed since.
func (g *group) checkForCrashedMembers(client Client, hasSilentMember func(startTime time.Time) bool) bool {
	now, connection := time.Now(), client.ConnectionTime
	isExpired := func(_ time.Duration, startTime time.Time) bool { return now.Sub(startTime) > livenessCheckPeriod }
	startTime := g.livenessChecks[connection]
	if isExpired(connection, startTime) {
		if g.livenessChecks == nil {
			g.livenessChecks = map[time.Duration]time.Time{}
		}
		if len(g.livenessChecks) >= maxMemberCount {
			maps.DeleteFunc(g.livenessChecks, isExpired)
		}
		if len(g.livenessChecks) < maxMemberCount {
			g.livenessChecks[connection] = now
		}
		startTime = now
	}
	if hasSilentMember(startTime) {
		return true
	}
	delete(g.livenessChecks, connection)
	return false
}

// getFullGroupCode returns the refusal for m, which is retriable while other members may have crashed.
func (c *consumerMembership) getFullGroupCode(m *consumerMember, client Client) int16 {
	hasSilentMember := func(startTime time.Time) bool {
		for _, other := range c.members {
			if other != m && other.getSessionStart().Before(startTime) {
				return true
			}
		}
		return false
	}
	if c.group.checkForCrashedMembers(client, hasSilentMember) {
		return kerr.CoordinatorLoadInProgress.Code
	}
	return kerr.GroupMaxSizeReached.Code
}

func (m *consumerMember) getSessionStart() time.Time {
	return m.sessionDeadline.Add(-time.Duration(m.SessionTimeoutMillis) * time.Millisecond)
}
