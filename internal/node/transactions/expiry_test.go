package transactions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/componenttest"
	"pacelog/internal/node/peers"
)

type scriptedClock struct {
	now         time.Time
	isConfirmed bool
}

func (c *scriptedClock) GetClusterTime() time.Time {
	if !c.isConfirmed {
		return time.Time{}
	}
	return c.now
}

func (c *scriptedClock) GetPublishedTimeBounds() peers.TimeBounds {
	return peers.TimeBounds{Earliest: c.now, Latest: c.now}
}

func TestIDThatWasUsedUnderAnUnconfirmedSlowClockExpiresOnlyAfterItsFullTime(t *testing.T) {
	clock, service := &scriptedClock{now: time.Unix(1_800_000_000, 0)}, &Service{}
	service.Init(componenttest.NewFixture(t).Context, Dependencies{Peers: clock})
	p := &partition{service: service, entries: map[string]*entry{}}
	p.writer.partition, p.writer.isScheduled = p, true // No write starts.
	e := p.addEntry("id")
	p.saveChange(e)
	e.isActive = false
	require.False(t, p.expireOldest(idExpiry))
	clock.now, clock.isConfirmed = clock.now.Add(idExpiry+time.Hour), true
	require.False(t, p.expireOldest(idExpiry))
	clock.now = clock.now.Add(idExpiry)
	require.True(t, p.expireOldest(idExpiry))
}
