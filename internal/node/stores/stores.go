// Package stores opens, lends, closes and deletes the segment store of each replica.
package stores

import (
	"time"

	"pacelog/internal/node/attachment"
	"pacelog/internal/node/group"
	"pacelog/internal/node/process"
	"pacelog/internal/storage/segment"
)

// Manager keeps a store open while any job uses it, and runs one deletion at a time.
type Manager struct {
	*process.Context
	Dependencies

	openStoreCount int
	isDeleting     bool
	// deletionQueue has each replica with segments to delete, once.
	deletionQueue []*group.Group
	// deletedTrees are directories that wait to be deleted, a file at a time.
	deletedTrees []string
	// closingStoreCount stores are deleted once they are closed. removalTime is when the last directory was deleted.
	closingStoreCount int
	removalTime       time.Duration
	// storesByDisk has the replicas with an open store, by diskChoice.target, on a node with several disks.
	storesByDisk [][]*group.Group
}

// Init must precede any other call.
func (s *Manager) Init(context *process.Context, dependencies Dependencies) {
	s.Context, s.Dependencies = context, dependencies
	s.storesByDisk = make([][]*group.Group, len(s.Schedulers))
}

// groupState is this package's state for one replica.
type groupState struct {
	openFailureCount    int
	firstMediaErrorTime time.Duration // of the opens that have failed in a row with one, or 0
	store               *segment.Store
	choice              diskChoice
	storeUseCount       int
	isStoreOpening      bool
	isStoreRemoved      bool
	damageCount         int64
	deletedThrough      int64
	isDeletionQueued    bool
	hasObsoleteSegments bool
	isGapReported       bool // to Events.HandleFirstGap
}

var groupKey = attachment.Register[groupState](&group.Registry)

func getState(g *group.Group) *groupState { return groupKey.Get(g.Attachments) }

func (s *Manager) GetOpenStoreCount() int { return s.openStoreCount }

// GetStore returns nil unless the store is open. Work off the loop uses RunStoreJob instead.
func (s *Manager) GetStore(g *group.Group) *segment.Store { return getState(g).store }

// GetRemovalTime returns when the deletion of a store or another directory last freed space, or the current time if one is pending.
func (s *Manager) GetRemovalTime() time.Duration {
	if s.closingStoreCount > 0 || len(s.deletedTrees) > 0 {
		return s.Now()
	}
	return s.removalTime
}

func (s *Manager) ListPendingDeletions() []string { return s.deletedTrees }
