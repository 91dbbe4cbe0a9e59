// Package process is what all components of one run of a node share: its configuration, loop, clock and tick.
package process

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"pacelog/internal/load"
	"pacelog/internal/loop"
	"pacelog/internal/node/stats"
)

// Context is embedded by every component. Its methods belong to the loop.
type Context struct {
	Config     Config
	Limits     Limits
	Loop       loop.Loop
	Random     *rand.Rand
	Logger     *slog.Logger
	Counters   stats.Counters
	LogSummary LogSummary
	Load       load.Load // as of the latest tick
	// UsesShards means that the node is busy enough to queue messages and appends for its shards, as of the latest tick.
	UsesShards bool
	Arrivals   Arrivals // since the latest tick

	replicaShare float64 // of the memory; see CountReplicaMemory

	cachedNow      time.Duration
	cachedWallTime time.Time
	startTime      time.Duration
	isStopped      bool

	tickDeadline time.Duration
	timerID      uint64 // a timer with another ID has been replaced
	// tickCount counts TickIntervals. visitedCount is its value at the last visit of the groups.
	tickCount    uint64
	visitedCount uint64
	visit        visitState
	lastActivity time.Duration
	isIdle       bool
	onTick       func()
}

// Arrivals counts appends that have arrived.
type Arrivals struct {
	Count int
	// DependentCount of them may have waited for their client's previous answer, so that latency limits their rate.
	DependentCount int
}

// NewContext derives Limits from config.
func NewContext(config Config, eventLoop loop.Loop, random *rand.Rand, logger *slog.Logger) *Context {
	return &Context{
		Config: config, Limits: NewLimits(config.MemoryLimitBytes), Loop: eventLoop, Random: random, Logger: logger,
		Counters: stats.Counters{LeaderChanges: map[string]int64{}, HeldTransfers: map[string]int64{}},
	}
}

func (c *Context) GetStartTime() time.Duration { return c.startTime }

func (c *Context) GetTickCount() uint64 { return c.tickCount }

func (c *Context) IsStopped() bool { return c.isStopped }
