package kafka

import (
	"context"

	"pacelog/internal/node"
)

// pendingResults runs node operations concurrently and applies their results on the caller's goroutine.
type pendingResults struct {
	ctx   context.Context
	waits []func()
}

// maxPendingResults bounds the operations that one request has in the node's queue.
const maxPendingResults = 256

// maxSearchCount bounds the timestamp searches of all requests in the node's queue.
const maxSearchCount = 4096

// startOperation calls start, and later apply with the result. If the server closes first, it skips apply.
func startOperation[Result any](pending *pendingResults, start func(done func(Result)), apply func(Result)) {
	if len(pending.waits) == maxPendingResults {
		pending.waitForAll()
	}
	results := make(chan Result, 1)
	start(func(result Result) { results <- result })
	pending.waits = append(pending.waits, func() {
		select {
		case result := <-results:
			apply(result)
		case <-pending.ctx.Done():
		}
	})
}

func (p *pendingResults) waitForAll() {
	for _, wait := range p.waits {
		wait()
	}
	p.waits = p.waits[:0]
}

func (c *call) startLookup(pending *pendingResults, lookup node.Lookup, apply func(node.LookupResult)) {
	startOperation(pending, func(done func(node.LookupResult)) {
		lookup.Done = done
		if lookup.Kind == node.LookupTimestamp || lookup.Kind == node.LookupMaxTimestamp {
			if c.server.searchSlots.Acquire(pending.ctx, 1) != nil {
				done(node.LookupResult{Err: node.ErrUnavailable})
				return
			}
			lookup.Done = func(result node.LookupResult) {
				c.server.searchSlots.Release(1)
				done(result)
			}
		}
		c.server.node.StartLookup(&lookup)
	}, apply)
}
