// Package quota measures each client's bytes against the catalog's quotas, and says how long it must pause. A node counts
// only its own traffic, as a Kafka broker does.
package quota

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"pacelog/internal/controller"
	"pacelog/internal/retry"
)

const (
	// burstTime is how much of its rate an idle client saves up.
	burstTime = time.Second
	// maxBucketCount bounds the memory that clients can take by inventing IDs. Further clients share their quota's bucket.
	maxBucketCount = 100_000
	sweepInterval  = 10 * time.Second
	// pollInterval is how soon a paused client profits from a raised quota.
	pollInterval = 500 * time.Millisecond
	// maxSeriesCount bounds the quotas that get time series; later ones are counted as "<other>".
	maxSeriesCount = 200
)

// Client is one direction of a client's traffic.
type Client struct {
	Direction controller.Direction
	User, ID  string
}

// Limiter holds a token bucket for each limited client. A nil Limiter limits nobody. It is safe for concurrent use.
type Limiter struct {
	getCatalog                   func() *controller.Catalog
	logger                       *slog.Logger
	logRate                      *rate.Limiter
	byteCounts, throttledSeconds *prometheus.CounterVec

	mutex     sync.Mutex
	buckets   map[bucketKey]*bucket
	series    map[quotaKey]*series
	sweepTime time.Time
}

type quotaKey struct {
	direction controller.Direction
	entity    controller.QuotaEntity
}

// bucketKey has those names of a client that its quota's entity distinguishes.
type bucketKey struct {
	quotaKey
	user, clientID string
}

type bucket struct {
	// debtBytes is negative while the client has saved up. A request is never refused, so it has no upper bound.
	debtBytes, bytesPerSecond float64
	updateTime                time.Time
	*series
}

type series struct{ byteCount, throttledSeconds prometheus.Counter }

// NewLimiter returns a Limiter that follows the catalog's quotas.
func NewLimiter(getCatalog func() *controller.Catalog, logger *slog.Logger) *Limiter {
	newCounter := func(name, help string) *prometheus.CounterVec {
		return prometheus.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"quota", "user", "client_id"})
	}
	return &Limiter{
		getCatalog: getCatalog, logger: logger, logRate: rate.NewLimiter(rate.Every(sweepInterval), 10),
		byteCounts:       newCounter("pacelog_quota_bytes_total", "Bytes that were counted against a quota."),
		throttledSeconds: newCounter("pacelog_quota_throttled_seconds_total", "Pauses that a quota has imposed, summed over the requests."),
		buckets:          map[bucketKey]*bucket{}, series: map[quotaKey]*series{},
	}
}

// ListCollectors returns the metrics, whose labels name users.
func (l *Limiter) ListCollectors() []prometheus.Collector {
	if l == nil {
		return nil
	}
	return []prometheus.Collector{l.byteCounts, l.throttledSeconds}
}

// findQuota returns the rate 0 for an unlimited client. Without quotas, it costs one load of the catalog.
func (l *Limiter) findQuota(client Client) (controller.QuotaEntity, float64) {
	if l == nil || !l.getCatalog().HasQuotas() {
		return controller.QuotaEntity{}, 0
	}
	return l.getCatalog().FindQuota(client.Direction, client.User, client.ID)
}

// GetRate returns the client's limit in bytes per second, or 0 if it has none.
func (l *Limiter) GetRate(client Client) float64 {
	_, bytesPerSecond := l.findQuota(client)
	return bytesPerSecond
}

// GetDelay returns how long the client must still pause.
func (l *Limiter) GetDelay(client Client) time.Duration { return l.Charge(client, 0) }

// Charge counts bytes that have been accepted or sent, and returns how long the client must pause now.
func (l *Limiter) Charge(client Client, byteCount int) time.Duration {
	entity, bytesPerSecond := l.findQuota(client)
	if bytesPerSecond == 0 {
		return 0
	}
	now := time.Now()
	l.mutex.Lock()
	b := l.ensureBucket(client, entity, bytesPerSecond, now)
	b.bytesPerSecond = bytesPerSecond
	b.debtBytes, b.updateTime = b.getDebtBytes(now)+float64(byteCount), now
	// The conversion must not overflow for a large request under a tiny quota.
	delay := time.Duration(min(max(b.debtBytes, 0)/bytesPerSecond, (24*time.Hour).Seconds()) * float64(time.Second))
	l.mutex.Unlock()
	b.byteCount.Add(float64(byteCount))
	if byteCount > 0 && delay > 0 {
		b.throttledSeconds.Add(delay.Seconds())
		if l.logRate.Allow() { // The metrics cannot name the clients of a default quota.
			l.logger.Info("a client exceeds its quota", "user", client.User, "client_id", client.ID, "quota", client.Direction, "bytes_per_second", bytesPerSecond, "delay", delay)
		}
	}
	return delay
}

// Wait pauses for delay, which Charge or GetDelay has returned. Later traffic of the client's other connections does not
// prolong that, so each gets its turn. It ends early if the quota is raised, ctx ends, or isAbandoned holds.
func (l *Limiter) Wait(ctx context.Context, client Client, delay time.Duration, isAbandoned func() bool) {
	for deadline := time.Now().Add(delay); delay > 0 && retry.Sleep(ctx, min(delay, pollInterval)) && !isAbandoned(); {
		delay = min(time.Until(deadline), l.GetDelay(client))
	}
}

func (b *bucket) getDebtBytes(now time.Time) float64 {
	return max(b.debtBytes-b.bytesPerSecond*max(0, now.Sub(b.updateTime).Seconds()), -b.bytesPerSecond*burstTime.Seconds())
}

func (l *Limiter) ensureBucket(client Client, entity controller.QuotaEntity, bytesPerSecond float64, now time.Time) *bucket {
	key := bucketKey{quotaKey: quotaKey{client.Direction, entity}}
	shared := key
	if entity.User.IsDefault {
		key.user = client.User
	}
	if entity.ClientID.IsDefault {
		key.clientID = client.ID
	}
	if existing := l.buckets[key]; existing != nil {
		return existing
	}
	if now.Sub(l.sweepTime) >= sweepInterval { // A full bucket equals a new one.
		l.sweepTime = now
		maps.DeleteFunc(l.buckets, func(_ bucketKey, b *bucket) bool { return b.getDebtBytes(now) <= -b.bytesPerSecond*burstTime.Seconds() })
	}
	if len(l.buckets) >= maxBucketCount {
		key = shared
	}
	if l.buckets[key] == nil {
		l.buckets[key] = &bucket{debtBytes: -bytesPerSecond * burstTime.Seconds(), updateTime: now, series: l.ensureSeries(key.quotaKey)}
	}
	return l.buckets[key]
}

func (l *Limiter) ensureSeries(key quotaKey) *series {
	if l.series[key] == nil && len(l.series) >= maxSeriesCount {
		key.entity = controller.QuotaEntity{User: controller.QuotaName{Name: "<other>"}}
	}
	if l.series[key] == nil {
		labels := []string{string(key.direction), formatName(key.entity.User), formatName(key.entity.ClientID)}
		l.series[key] = &series{l.byteCounts.WithLabelValues(labels...), l.throttledSeconds.WithLabelValues(labels...)}
	}
	return l.series[key]
}

func formatName(name controller.QuotaName) string {
	if name.IsDefault {
		return "<default>"
	}
	return name.Name
}
