package httpapi

import (
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
)

const maxConcurrentScrapes = 8

// serverMetrics are the front end's own figures. Label values come from fixed lists, never from requests.
type serverMetrics struct {
	aggregateHandler http.Handler
	namedHandler     http.Handler        // adds the series that name a topic or a consumer group
	namedGatherer    prometheus.Gatherer // of namedHandler
	filteredScrapes  chan struct{}       // bounds the scrapes of users with a denial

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
	newGatherer := func(nodeCollectors ...prometheus.Collector) prometheus.Gatherer {
		nodeRegistry := prometheus.NewRegistry()
		nodeRegistry.MustRegister(nodeCollectors...)
		return prometheus.Gatherers{registry, nodeRegistry}
	}
	options := promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes}
	named := newGatherer(append(s.config.Quotas.ListCollectors(), &namedCollector{nodeCollector: nodeCollector{s}})...)
	return &serverMetrics{
		aggregateHandler: promhttp.HandlerFor(newGatherer(nodeCollector{s}), options),
		namedHandler:     promhttp.HandlerFor(named, options),
		namedGatherer:    named,
		filteredScrapes:  make(chan struct{}, maxConcurrentScrapes),

		requests:  factory.NewCounterVec(prometheus.CounterOpts{Name: "pacelog_http_requests_total", Help: "HTTP requests, by route."}, []string{"route"}),
		errors:    factory.NewCounterVec(prometheus.CounterOpts{Name: "pacelog_http_errors_total", Help: "Refused or failed HTTP requests, by error code."}, []string{"code"}),
		forwarded: factory.NewCounter(prometheus.CounterOpts{Name: "pacelog_http_forwarded_total", Help: "Attempts of HTTP requests that were sent to another node."}),
		tails:     factory.NewGauge(prometheus.GaugeOpts{Name: "pacelog_http_tails", Help: "Open server-sent event streams."}),
	}
}

// serveScrape shows the names of topics, consumer groups and users only to a user who may list all of them, and
// omits those that it is denied.
func (m *serverMetrics) serveScrape(w http.ResponseWriter, r *http.Request, principal *auth.Principal) *apiError {
	switch {
	case !principal.CanDescribe(""):
		m.aggregateHandler.ServeHTTP(w, r)
	case !principal.HasDenial():
		m.namedHandler.ServeHTTP(w, r)
	default:
		select {
		case m.filteredScrapes <- struct{}{}:
			defer func() { <-m.filteredScrapes }()
		default:
			return newError(errUnavailable, "this node is serving %d scrapes of users with a denial", maxConcurrentScrapes)
		}
		promhttp.HandlerFor(omitDeniedSeries(m.namedGatherer, principal), promhttp.HandlerOpts{}).ServeHTTP(w, r)
	}
	return nil
}

var resourceTypesByLabel = map[string]controller.ResourceType{"topic": controller.TopicResource, "consumer_group": controller.ConsumerGroupResource}

func omitDeniedSeries(gatherer prometheus.Gatherer, principal *auth.Principal) prometheus.GathererFunc {
	isDenied := func(label *dto.LabelPair) bool {
		resourceType, isName := resourceTypesByLabel[label.GetName()]
		return isName && principal.IsDenied(auth.Describe, resourceType, label.GetValue())
	}
	return func() ([]*dto.MetricFamily, error) {
		families, err := gatherer.Gather()
		for _, family := range families {
			family.Metric = slices.DeleteFunc(family.Metric, func(series *dto.Metric) bool { return slices.ContainsFunc(series.Label, isDenied) })
		}
		return slices.DeleteFunc(families, func(family *dto.MetricFamily) bool { return len(family.Metric) == 0 }), err
	}
}
