package leadership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/wire"
)

const (
	modelTick     = 25 * time.Millisecond
	latencyTarget = 50 * time.Millisecond
)

// monitorDriver feeds a Monitor as the node's tick does.
type monitorDriver struct {
	Monitor
	now    time.Duration
	health Health
}

// runFor returns whether the node was overloaded at any time. observe runs before each update.
func (d *monitorDriver) runFor(duration time.Duration, observe func(*Conditions)) (wasOverloaded bool) {
	for end := d.now + duration; d.now < end; {
		d.now += modelTick
		conditions := Conditions{LatencyTarget: latencyTarget}
		for range 10 {
			d.ObserveDiskDelay(time.Millisecond)
		}
		observe(&conditions)
		d.health = d.UpdateHealth(d.now, conditions)
		wasOverloaded = wasOverloaded || d.health.IsOverloaded
	}
	return wasOverloaded
}

func observeNothing(*Conditions) {}

func TestSustainedSlownessIsOverloadWithinTwoSeconds(t *testing.T) {
	for name, observe := range map[string]func(*monitorDriver, *Conditions){
		"slow write": func(_ *monitorDriver, c *Conditions) { c.PendingWriteAge = 100 * time.Millisecond },
		"late loop":  func(d *monitorDriver, _ *Conditions) { d.ObserveLoopDelay(40 * time.Millisecond) },
		"backlog":    func(_ *monitorDriver, c *Conditions) { c.Pressure = 0.8 },
		"one stalled write in each slice": func(d *monitorDriver, _ *Conditions) {
			if d.now%sampleInterval == 0 {
				d.ObserveDiskDelay(70 * time.Millisecond)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := &monitorDriver{}
			require.False(t, d.runFor(5*time.Second, observeNothing))
			require.True(t, d.runFor(2*time.Second, func(c *Conditions) { observe(d, c) }))
			require.Zero(t, d.health.HeadroomAge)
			require.False(t, d.health.IsInElectionBackoff, "overload alone is no failure")
			d.runFor(2*time.Second, observeNothing)
			require.False(t, d.health.IsOverloaded)
			require.True(t, d.health.WasOverloaded)
			d.runFor(overloadMemory, observeNothing)
			require.False(t, d.health.WasOverloaded)
		})
	}
}

func TestShortStallsAreNotOverload(t *testing.T) {
	d := &monitorDriver{}
	require.False(t, d.runFor(time.Minute, func(c *Conditions) {
		if age := d.now % time.Second; age <= 200*time.Millisecond {
			c.PendingWriteAge = age
		}
	}))
	require.Equal(t, maxHeadroomAge, d.health.HeadroomAge)
	for range 60 {
		d.now += 200 * time.Millisecond
		d.ObserveLoopDelay(200 * time.Millisecond)
		require.False(t, d.runFor(800*time.Millisecond, observeNothing))
	}
}

func TestOnlyAnUnusualDelayEndsHeadroom(t *testing.T) {
	for serviceTime, hasHeadroom := range map[time.Duration]bool{time.Millisecond: false, 15 * time.Millisecond: true} {
		var monitor Monitor
		var health Health
		monitor.ObserveDiskDelay(serviceTime)
		for now := modelTick; now < 10*time.Second; now += modelTick {
			monitor.ObserveDiskDelay(20 * time.Millisecond)
			health = monitor.UpdateHealth(now, Conditions{LatencyTarget: latencyTarget})
		}
		require.False(t, health.IsOverloaded)
		require.Equal(t, hasHeadroom, health.HeadroomAge > 0)
	}
}

func TestElectionBackoffDoublesPerOutageAndIsForgotten(t *testing.T) {
	var backoff ElectionBackoff
	now := time.Hour
	for _, expected := range []time.Duration{1, 2, 4, 8, 16, 16} {
		for range 100 {
			now += modelTick
			backoff.RecordFailure(now)
		}
		require.True(t, backoff.IsActive(now+expected*time.Minute-1))
		require.False(t, backoff.IsActive(now+expected*time.Minute))
		now += 3 * time.Second
	}
	now += time.Hour
	backoff.RecordFailure(now)
	require.False(t, backoff.IsActive(now+time.Minute))
}

func TestElectionBackoffCountsFromTheEndOfCatchUp(t *testing.T) {
	d := &monitorDriver{}
	d.RecordRestart(0, 0)
	d.runFor(5*time.Minute, func(c *Conditions) { c.IsCatchingUp = true })
	d.runFor(59*time.Second, observeNothing)
	require.True(t, d.health.IsInElectionBackoff)
	d.runFor(time.Second, observeNothing)
	require.False(t, d.health.IsInElectionBackoff)
}

func TestCrashLoopLengthensTheElectionBackoff(t *testing.T) {
	var backoff ElectionBackoff
	backoff.RecordRestart(0, 3)
	require.True(t, backoff.IsActive(4*time.Minute-1))
	require.False(t, backoff.IsActive(4*time.Minute))
}

func TestHealthSurvivesEncoding(t *testing.T) {
	health := Health{
		IsFailed: true, IsShedding: true, HeadroomAge: 7 * time.Second, Delay: 1500 * time.Microsecond, Pressure: 0.25, LeaderCount: 33, BytesPerSecond: 5e6,
	}
	var w wire.Writer
	health.Encode(&w)
	r := wire.Reader{Buffer: w.Buffer}
	require.Equal(t, health, DecodeHealth(&r))
	require.NoError(t, r.Err)
}
