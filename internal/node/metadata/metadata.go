// Package metadata follows the metadata group's log to publish the catalog, runs commands on it, and bootstraps a
// cluster.
package metadata

import (
	"sync/atomic"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/process"
	"pacelog/internal/replica"
)

// Service is a node's part in the metadata group.
type Service struct {
	*process.Context
	Dependencies

	userPause userPause
	lease     loginLease

	reconciliation       reconciliation
	reader               catalogReader
	waiters              []catalogWaiter
	checks               topicChecks
	replicaCheck         replicaCheck
	queue                []queuedCommand
	executingCount       int // of the commands at the start of queue
	isRegistering        bool
	isJoining            bool
	catalog              atomic.Pointer[controller.Catalog]
	commandVersion       atomic.Pointer[controller.Version]
	isCatalogCurrent     atomic.Bool
	isMetadataDown       atomic.Bool
	mayHaveMissedChanges atomic.Bool
	mayPrecedeRecovery   atomic.Bool
	missedChangesEnd     time.Duration // the earliest, unless the replica follows a leader
	tickExpiry           atomic.Int64  // a time of the loop; 0 before the first tick
	pauseCheckCount      atomic.Int32  // the pauses after which the catalog is not confirmed yet
	isConfirmed          atomic.Bool   // by a metadata leader, since the process started
	isConfirmingStart    bool
	isStartRecorded      bool
	processID            uint64 // random and odd; see controller.Process
	hasLoadedCatalog     bool
	comparisons          peerComparisons
	publishedVersion     replica.Version
	isCatalogFromPeer    bool
	// deletedVoterTopics maps the Deletion.Group of each unconfirmed deletion for which this process has removed all
	// of its node's voters to their highest term.
	isPurging          bool
	deletedVoterTopics map[ids.Group]uint64
}

// Init must precede any other call.
func (s *Service) Init(context *process.Context, dependencies Dependencies) {
	s.Context, s.Dependencies = context, dependencies
	s.catalog.Store(controller.NewCatalog())
	if s.Config.HasAuthentication {
		s.processID = s.Random.Uint64() | 1
	}
	s.commandVersion.Store(&controller.Version{})
	s.checks.isLeaderAsked = map[ids.Node]bool{}
}
