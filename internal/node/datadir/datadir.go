// Package datadir owns the layout of the data directories, the identity file and the history of boots.
package datadir

import (
	"sync/atomic"

	"pacelog/internal/node/process"
	"pacelog/internal/storage/vfs"
)

// Directory is one node's data directory.
type Directory struct {
	*process.Context
	Dependencies
	FS vfs.FS // Disks.FS

	// Shared with other goroutines.
	cluster        atomic.Uint64
	clusterVersion atomic.Int64

	// Everything below belongs to the loop.
	identity        Identity
	identityUpdates []identityUpdate // the first is being written
	boots           []Boot
	trackers        []*Tracker
}

// Init must precede any other call.
func (d *Directory) Init(context *process.Context, dependencies Dependencies) {
	d.Context, d.Dependencies, d.FS = context, dependencies, dependencies.Disks.FS
}

func (d *Directory) GetBoots() []Boot { return d.boots }

func (d *Directory) GetIdentity() Identity { return d.identity }
