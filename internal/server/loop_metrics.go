package server

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"pacelog/internal/loop"
)

func registerLoopMetrics(registerer prometheus.Registerer, eventLoop *loop.Realtime) {
	factory := promauto.With(registerer)
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "pacelog_loop_batches_total", Help: "Batches of tasks that the event loop has run."},
		func() float64 { return float64(eventLoop.GetStatistics().BatchCount) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "pacelog_loop_busy_seconds_total", Help: "Time that the event loop has spent in batches."},
		func() float64 { return eventLoop.GetStatistics().BusyTime.Seconds() })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "pacelog_loop_parallel_seconds_total", Help: "The part of that time in which shards ran on several threads."},
		func() float64 { return eventLoop.GetStatistics().ParallelTime.Seconds() })
}
