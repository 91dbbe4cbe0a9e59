package load

import "time"

// RateMeter smooths the rate of a growing counter. Its first sample only sets the origin.
type RateMeter struct {
	PerSecond float64
	LastValue int64
	LastTime  time.Duration

	sampleCount int // of UpdateMean
}

// Update gives the newest sample half the weight.
func (m *RateMeter) Update(now time.Duration, value int64) { m.addSample(now, value, 0.5) }

// UpdateOverSecond averages over about one second, however often it is called.
func (m *RateMeter) UpdateOverSecond(now time.Duration, value int64) {
	m.UpdateOverPeriods(now, value, time.Second, time.Second)
}

// UpdateOverPeriods follows a rising rate within about risePeriod, and a falling one within about fallPeriod.
func (m *RateMeter) UpdateOverPeriods(now time.Duration, value int64, risePeriod, fallPeriod time.Duration) {
	seconds, period := (now - m.LastTime).Seconds(), fallPeriod
	if float64(value-m.LastValue) > m.PerSecond*seconds {
		period = risePeriod
	}
	m.addSample(now, value, min(seconds/period.Seconds(), 1))
}

// UpdateMean weights the first maxSampleCount samples equally, so that a new meter does not understate the rate.
func (m *RateMeter) UpdateMean(now time.Duration, value int64, maxSampleCount int) {
	m.addSample(now, value, 1/float64(max(m.sampleCount, 1)))
	m.sampleCount = min(m.sampleCount+1, maxSampleCount)
}

func (m *RateMeter) addSample(now time.Duration, value int64, weight float64) {
	if m.LastTime != 0 && now > m.LastTime {
		m.PerSecond += (float64(value-m.LastValue)/(now-m.LastTime).Seconds() - m.PerSecond) * weight
	}
	m.LastValue, m.LastTime = value, now
}
