package server

import (
	"os"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"pacelog/internal/batch"
	"pacelog/internal/memory"
)

// runtimeLimitPercent leaves room for what the runtime does not count, such as the program's code, and for
// the large buffers that clients make it allocate during a collection; see journal/client-memory.md.
const runtimeLimitPercent = 75

// replicaBytes is the memory of a replica with segments, without its records and producers; see journal/bugs/bug-replicas-outside-memory-budgets.md.
const replicaBytes = 14 << 10

func computeMemorySharePerReplica(memoryLimitBytes int64) float64 {
	return replicaBytes / float64(memoryLimitBytes/100*runtimeLimitPercent)
}

// configureRuntime fits decompression and the garbage collector to the memory budget. GOGC and GOMEMLIMIT take precedence.
func configureRuntime(memoryLimitBytes int64) {
	batch.ScaleDecompression(memoryLimitBytes)
	if os.Getenv("GOMEMLIMIT") == "" {
		memory.SetSoftLimit(memoryLimitBytes/100*runtimeLimitPercent, memoryLimitBytes)
	}
	if os.Getenv("GOGC") == "" {
		memory.AdaptGCPercent()
	}
}

func registerBudgetMetrics(registerer prometheus.Registerer, budgets *memory.ClientBudgets) {
	for name, budget := range map[string]*memory.Budget{
		"appends": budgets.Appends, "requests": budgets.Requests, "responses": budgets.Responses, "admin": budgets.Admin,
		"forwarded_reads": budgets.ForwardedReads,
		"fetch_sessions":  budgets.FetchSessions,
	} {
		factory := promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"budget": name}, registerer))
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "pacelog_client_memory_bytes", Help: "Memory that client requests have reserved."},
			func() float64 { return float64(budget.GetUsage().UsedBytes) })
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "pacelog_client_memory_waiters", Help: "Client requests that wait for memory."},
			func() float64 { return float64(budget.GetUsage().WaiterCount) })
		factory.NewCounterFunc(prometheus.CounterOpts{Name: "pacelog_client_memory_revocations_total", Help: "Slow transfers that were ended to free memory."},
			func() float64 { return float64(budget.GetUsage().RevocationCount) })
	}
}
