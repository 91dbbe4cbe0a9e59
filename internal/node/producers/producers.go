// Package producers bounds the memory of the replicas' producer tables, and hosts their stores of evicted producers.
package producers

import (
	"sync/atomic"

	"pacelog/internal/node/attachment"
	"pacelog/internal/node/group"
	"pacelog/internal/node/process"
	"pacelog/internal/storage/producerstore"
)

// Manager accounts for the producers of all replicas.
type Manager struct {
	*process.Context
	Dependencies

	counter atomic.Int64 // shared with other goroutines

	// memoryBytes is the size of the tables at the last tick, plus the producers admitted since, also by shards.
	memoryBytes atomic.Int64
	wasFull     bool
	tableSizes  []int // the buffer of computeMaxTableBytes
	budget      producerstore.Budget
}

// Init must precede any other call.
func (m *Manager) Init(context *process.Context, dependencies Dependencies) {
	m.Context, m.Dependencies = context, dependencies
	m.counter.Store(m.Random.Int64())
}

// groupState is this package's state for one replica.
type groupState struct {
	producerHost producerStoreHost
}

var groupKey = attachment.Register[groupState](&group.Registry)

func getState(g *group.Group) *groupState { return groupKey.Get(g.Attachments) }
