// Package recovery rebuilds a group that has lost its majority from current and quarantined copies, and deletes
// quarantined data that no group needs.
package recovery

import (
	"slices"
	"sync/atomic"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/process"
	"pacelog/internal/storage/segment"
)

// Service runs one recovery at a time for each group.
type Service struct {
	*process.Context
	Dependencies

	refusedRecoveryID string // the last that mayFenceFor has logged

	isQuarantineListed bool
	isQuarantineEmpty  bool
	recoveringGroups   []ids.Group
	exportingGroups    []ids.Group
	unreadableRanges   unreadableRanges

	// releasedCopies has the latest RedundantCopy that a recovery has sent for each group.
	releasedCopies map[ids.Group]RedundantCopy
	// displacingGroups are being saved by quarantineDisplaced.
	displacingGroups   []ids.Group
	isListingDisplaced bool
	// displacedPaths is nil until the directory has been listed.
	displacedPaths atomic.Pointer[[]string]
	fencedGroups   atomic.Pointer[fencedGroups]

	// walGenerations holds the oldest generation of each group in the quarantined WALs. It is nil until they are read.
	walGenerations       map[ids.Group]recoveryPosition
	isLoadingGenerations bool
	readRetryCount       int
	readRetryTime        time.Duration
	// comparedGenerations holds the generation that the quarantined copies of each group were compared with.
	comparedGenerations map[ids.Group]recoveryPosition
	comparisonQueue     []ids.Group
	movedStores         []string // are displaced, but still in a quarantined WAL
}

// Init must precede any other call.
func (s *Service) Init(context *process.Context, dependencies Dependencies) {
	s.Context, s.Dependencies = context, dependencies
	s.unreadableRanges.byDirectory = map[string][]segment.Range{}
	s.releasedCopies = map[ids.Group]RedundantCopy{}
	s.comparedGenerations = map[ids.Group]recoveryPosition{}
}

func (s *Service) StartRecovery() {
	s.Calls.RegisterHandler(methodReadCopy, s.serveCopyRead)
	s.Calls.RegisterHandler(methodReleaseCopy, s.serveCopyRelease)
	s.Calls.RegisterHandler(methodExport, s.serveExport)
	s.Calls.RegisterHandler(methodReadState, s.serveStateRead)
	s.Calls.RegisterHandler(methodConfirmMajorities, s.serveMajorityConfirmations)
	s.Calls.RegisterHandler(methodPrepareRecovery, s.servePrepareRecovery)
	s.refreshFencedGroups()
}

// IsRecovering reports that a recovery on this node may be using the group's quarantined stores.
func (s *Service) IsRecovering(id ids.Group) bool { return slices.Contains(s.recoveringGroups, id) }
