// Package server runs one node as a process: it locks the data directory, binds the listeners, and
// connects the node to its Kafka, HTTP and peer front ends.
package server

import "context"

// Run serves until ctx is done, then transfers leadership away and returns nil.
func Run(ctx context.Context, config Config, dependencies Dependencies) error { panic("unimplemented") }
