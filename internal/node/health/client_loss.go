package health

import "pacelog/internal/leadership"

// ObserveClientSegments may be called by any goroutine.
func (m *Monitor) ObserveClientSegments(segments *leadership.ClientSegments) {
	m.Loop.Post(func() { m.monitor.ObserveClientSegments(m.Now(), segments) })
}
