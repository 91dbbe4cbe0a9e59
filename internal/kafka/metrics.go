package kafka

import (
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/twmb/franz-go/pkg/kerr"
	"golang.org/x/time/rate"
)

// The reasons for which the server closes or refuses a connection.
const (
	closeAcceptError     = "accept_error"
	closeConnectionLimit = "connection_limit"
	closeIsolated        = "isolated"
	closeTimedOut        = "timeout"
	closeStarting        = "starting"
	closeCatalogBehind   = "catalog_behind"
	closeRevoked         = "revoked"
	closeSlowTransfer    = "slow_transfer"
	closeResponseMemory  = "response_memory"
	closeOutdatedVersion = "outdated_version"
	closeBadRequest      = "bad_request"
	closeLoginFailed     = "login_failed"
)

// maxClientLabels bounds the client IDs that get a time series; later ones are counted as "other".
const maxClientLabels = 100

type metrics struct {
	connections       prometheus.Gauge
	closedConnections *prometheus.CounterVec
	requests          *prometheus.CounterVec
	produceRequests   prometheus.Counter // requests' child for Produce, to skip the label lookup
	produceErrors     *prometheus.CounterVec
	droppedRecords    *prometheus.CounterVec
	logRate           *rate.Limiter

	mutex          sync.Mutex
	clientLabels   map[string]struct{}
	unscrapedDrops map[string]int // by client label
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, label, help string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	}
	m := &metrics{
		connections: factory.NewGauge(prometheus.GaugeOpts{Name: "pacelog_kafka_connections", Help: "Open Kafka connections."}),
		closedConnections: newCounter("pacelog_kafka_closed_connections_total", "reason",
			"Kafka connections that the server closed or refused."),
		requests: newCounter("pacelog_kafka_requests_total", "api", "Kafka requests received."),
		produceErrors: newCounter("pacelog_kafka_produce_errors_total", "error",
			"Batches that were answered with a Kafka error."),
		droppedRecords: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "pacelog_kafka_dropped_records_total",
			Help: "Records sent with acks=0 that were refused or whose outcome is unknown, here or on a peer just before it stopped.",
		}, []string{"client_id"}),
		unscrapedDrops: map[string]int{},
		logRate:        rate.NewLimiter(1, 20),
		clientLabels:   map[string]struct{}{},
	}
	if registerer != nil {
		registerer.MustRegister(droppedRecordsCollector{m})
	}
	m.produceRequests = m.requests.WithLabelValues("Produce")
	return m
}

func (m *metrics) countClose(reason string) { m.closedConnections.WithLabelValues(reason).Inc() }

func (m *metrics) countProduceError(code int16) {
	m.produceErrors.WithLabelValues(kerr.TypedErrorForCode(code).Message).Inc()
}

func (m *metrics) countDroppedRecords(clientID string, recordCount int) {
	const maxLabelBytes = 128
	label := strings.ToValidUTF8(clientID[:min(len(clientID), maxLabelBytes)], "?")
	m.mutex.Lock()
	if _, exists := m.clientLabels[label]; !exists && len(m.clientLabels) >= maxClientLabels {
		label = "other"
	}
	m.clientLabels[label] = struct{}{}
	m.unscrapedDrops[label] += recordCount
	m.droppedRecords.WithLabelValues(label).Add(float64(recordCount))
	m.mutex.Unlock()
}
