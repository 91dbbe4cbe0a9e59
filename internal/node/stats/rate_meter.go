package stats

import (
	"time"
)

// RateMeter smooths the rate of a growing counter.
type RateMeter struct {
	PerSecond float64
	LastValue int64
	LastTime  time.Duration
}

func (m *RateMeter) Update(now time.Duration, value int64) { m.addSample(now, value, 0.5) }

// UpdateOverSecond averages over about one second, however often it is called.
func (m *RateMeter) UpdateOverSecond(now time.Duration, value int64) {
	m.addSample(now, value, min((now-m.LastTime).Seconds(), 1))
}

func (m *RateMeter) addSample(now time.Duration, value int64, weight float64) {
	if m.LastTime != 0 && now > m.LastTime {
		m.PerSecond += (float64(value-m.LastValue)/(now-m.LastTime).Seconds() - m.PerSecond) * weight
	}
	m.LastValue, m.LastTime = value, now
}
