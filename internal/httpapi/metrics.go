package httpapi

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const maxConcurrentScrapes = 8

// serverMetrics are the front end's own figures. Label values come from fixed lists, never from requests.
type serverMetrics struct {
	handler   http.Handler
	requests  *prometheus.CounterVec
	errors    *prometheus.CounterVec
	forwarded prometheus.Counter
	tails     prometheus.Gauge
}

func newServerMetrics(s *Server) *serverMetrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), nodeCollector{s})
	registry.MustRegister(s.config.Collectors...)
	factory := promauto.With(registry)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "pacelog_http_connections", Help: "Open HTTP connections."},
		func() float64 { return float64(s.connectionCount.Load()) })
	if certificates := s.config.Certificates; certificates != nil {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "pacelog_certificate_expiry_timestamp_seconds", Help: "Unix time at which the node's certificate expires."},
			func() float64 { return float64(certificates.GetExpiry().Unix()) })
	}
	return &serverMetrics{
		handler:   promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes}),
		requests:  factory.NewCounterVec(prometheus.CounterOpts{Name: "pacelog_http_requests_total", Help: "HTTP requests, by route."}, []string{"route"}),
		errors:    factory.NewCounterVec(prometheus.CounterOpts{Name: "pacelog_http_errors_total", Help: "Refused or failed HTTP requests, by error code."}, []string{"code"}),
		forwarded: factory.NewCounter(prometheus.CounterOpts{Name: "pacelog_http_forwarded_total", Help: "Attempts of HTTP requests that were sent to another node."}),
		tails:     factory.NewGauge(prometheus.GaugeOpts{Name: "pacelog_http_tails", Help: "Open server-sent event streams."}),
	}
}
