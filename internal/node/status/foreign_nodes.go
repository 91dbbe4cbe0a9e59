package status

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"pacelog/internal/ids"
)

const (
	// foreignNodeExpiry covers several redials.
	foreignNodeExpiry   = 10 * time.Second
	maxForeignNodeCount = 1024
)

// NoteForeignNode records a handshake with a node of another cluster. Any goroutine may call it.
func (r *Reporter) NoteForeignNode(id ids.Node) {
	r.Loop.Post(func() {
		r.expireForeignNodes()
		if len(r.foreignNodeTimes) < maxForeignNodeCount {
			r.foreignNodeTimes[id] = r.Now()
		}
	})
}

func (r *Reporter) expireForeignNodes() {
	maps.DeleteFunc(r.foreignNodeTimes, func(_ ids.Node, seenTime time.Duration) bool { return r.Now()-seenTime > foreignNodeExpiry })
}

// describeSecondCluster returns "" unless the foreign nodes that count on this address are at least as many as this
// cluster's own. A seed that has lost its disk, and is initialized before its cluster returns, founds a second one.
// A stray node of a retired cluster must not make a larger one unready.
func (r *Reporter) describeSecondCluster() string {
	r.expireForeignNodes()
	if len(r.foreignNodeTimes) < max(1, len(r.Metadata.GetCatalog().Nodes)) {
		return ""
	}
	return fmt.Sprintf("nodes %v of another cluster connect to this node, which may have founded a second cluster; "+
		"stop them, or save this cluster's records and restart its nodes with empty data directories", slices.Sorted(maps.Keys(r.foreignNodeTimes)))
}
