package httpapi

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"pacelog/internal/auth"
)

const maxConcurrentScrapes = 8

// serverMetrics are the front end's own figures. Label values come from fixed lists, never from requests.
type serverMetrics struct {
	aggregateHandler http.Handler
	namedHandler     http.Handler // adds the series that name a topic or a consumer group

	requests  *prometheus.CounterVec
	errors    *prometheus.CounterVec
	forwarded prometheus.Counter
	tails     prometheus.Gauge
}

func newServerMetrics(s *Server) *serverMetrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(s.config.Collectors...)
	factory := promauto.With(registry)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "pacelog_http_connections", Help: "Open HTTP connections."},
		func() float64 { return float64(s.connectionCount.Load()) })
	if certificates := s.config.Certificates; certificates != nil {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "pacelog_certificate_expiry_timestamp_seconds", Help: "Unix time at which the node's certificate expires."},
			func() float64 { return float64(certificates.GetExpiry().Unix()) })
	}
	newHandler := func(nodeCollectors ...prometheus.Collector) http.Handler {
		nodeRegistry := prometheus.NewRegistry()
		nodeRegistry.MustRegister(nodeCollectors...)
		return promhttp.HandlerFor(prometheus.Gatherers{registry, nodeRegistry}, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes})
	}
	return &serverMetrics{
		aggregateHandler: newHandler(nodeCollector{s}),
		namedHandler:     newHandler(append(s.config.Quotas.ListCollectors(), &namedCollector{nodeCollector: nodeCollector{s}})...),

		requests:  factory.NewCounterVec(prometheus.CounterOpts{Name: "pacelog_http_requests_total", Help: "HTTP requests, by route."}, []string{"route"}),
		errors:    factory.NewCounterVec(prometheus.CounterOpts{Name: "pacelog_http_errors_total", Help: "Refused or failed HTTP requests, by error code."}, []string{"code"}),
		forwarded: factory.NewCounter(prometheus.CounterOpts{Name: "pacelog_http_forwarded_total", Help: "Attempts of HTTP requests that were sent to another node."}),
		tails:     factory.NewGauge(prometheus.GaugeOpts{Name: "pacelog_http_tails", Help: "Open server-sent event streams."}),
	}
}

// serveScrape shows the names of topics, consumer groups and users only to a user who may list all of them.
func (m *serverMetrics) serveScrape(w http.ResponseWriter, r *http.Request, principal *auth.Principal) *apiError {
	if principal.CanDescribe("") {
		m.namedHandler.ServeHTTP(w, r)
	} else {
		m.aggregateHandler.ServeHTTP(w, r)
	}
	return nil
}
