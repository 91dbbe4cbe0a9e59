// Package transactions is the coordinator of Kafka's transactions, and the side of a group's leader that talks to it.
//
// The leader of each group of controller.TransactionsTopic coordinates the transactional IDs that hash to it. A
// transaction takes three sequential commits: the coordinator lists a group, the group stores the records, and the
// coordinator stores the outcome. The markers follow in the background, beside the first commit of the next transaction.
//
//   - A group opens a transaction only after the coordinator has durably listed it (join.go), so a marker always follows.
//   - The next transaction opens nowhere before every marker of the previous one has committed (requests.go).
//   - Leaders ask for the outcome of their open transactions (outcome_checks.go), which ends those that a recovery or a restore
//     has left without a coordinator.
//
// journal/transactions.md gives the reasons.
package transactions

import (
	"errors"
	"hash/fnv"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/attachment"
	"pacelog/internal/node/group"
	"pacelog/internal/node/process"
	"pacelog/internal/version"
)

const (
	// MaxTimeout is the longest transaction timeout. It is the default of Flink's Kafka sink.
	MaxTimeout = time.Hour
	// MaxGroupCount bounds the groups of one transaction.
	MaxGroupCount = 16384

	partitionCount = 16
	// retainBytes keeps a partition's log, which a new coordinator reads whole, short.
	retainBytes = "4194304"

	// requestTimeout bounds a request's wait for a load, a commit or the markers of the previous transaction.
	requestTimeout = 5 * time.Second
	// sweepInterval is below the tick of an idle node.
	sweepInterval = 75 * time.Millisecond
)

// Errors of the coordinator, besides those in nodeerr.
var (
	ErrInvalidID      = errors.New("a transactional ID must have 1 to 512 bytes")
	ErrInvalidTimeout = errors.New("the transaction timeout must be from 1 ms to 1 hour")
	ErrTooManyGroups  = errors.New("a transaction may write to at most 16,384 partitions")
	ErrNotFinalized   = errors.New("transactions need cluster version 5; run `pacelog cluster finalize-upgrade`")
	// ErrMarkersPending is retriable.
	ErrMarkersPending = errors.New("a partition has not yet stored the end of the previous transaction")
	// ErrNoRoom is retriable.
	ErrNoRoom = errors.New("the transaction coordinator has reached its limit of transactional IDs")
	// ErrLoading is retriable.
	ErrLoading = errors.New("the transaction coordinator is loading its state")
)

// Service belongs to the node's loop. Methods say if other goroutines may call them.
type Service struct {
	*process.Context
	Dependencies

	partitions      [partitionCount]*partition    // nil unless this node leads it
	termEndTimes    [partitionCount]time.Duration // see partition.previousTermEndTime
	checks          outcomeChecks
	isCreatingTopic bool
	sweepTime       time.Duration

	joinWindows       map[int64]*joinWindow // by producer ID
	markerQueues      []*markerQueue
	directMarkerCount int // in flight
	failedMarkerCount int // that wait for a retry
}

// Init must precede any other call.
func (s *Service) Init(context *process.Context, dependencies Dependencies) {
	s.Context, s.Dependencies = context, dependencies
}

// groupState is this package's state for one replica.
type groupState struct {
	joins map[int64]*join // by producer ID
	check groupCheck
}

var groupKey = attachment.Register[groupState](&group.Registry)

func getState(g *group.Group) *groupState { return groupKey.Get(g.Attachments) }

// RegisterHandlers runs once, when the node starts.
func (s *Service) RegisterHandlers() {
	s.Calls.RegisterHandler(methodJoin, s.serveJoin)
	s.Calls.RegisterHandler(methodMarker, s.serveMarker)
	s.Calls.RegisterHandler(methodOutcome, s.serveOutcome)
	s.Calls.RegisterHandler(methodFence, s.serveFence)
}

// TickTransactions follows leadership, and ends what has timed out. It also runs on an idle node.
func (s *Service) TickTransactions() {
	if s.Now() < s.sweepTime+sweepInterval {
		return
	}
	s.sweepTime = s.Now()
	s.checkWatchedGroups()
	for _, queue := range s.markerQueues {
		queue.scheduleSend()
	}
	if topic := s.findTopic(); topic != nil {
		for index := range s.partitions {
			if p := s.ensurePartition(topic, index); p != nil {
				p.sweep()
			}
		}
	}
}

// ClosePartitions answers all requests, when the node stops.
func (s *Service) ClosePartitions() {
	for index, p := range s.partitions {
		if s.partitions[index] = nil; p != nil {
			s.termEndTimes[index] = s.Loop.Now()
			p.close()
		}
	}
}

func (s *Service) findTopic() *controller.Topic {
	catalog := s.Metadata.GetCatalog()
	if topic := catalog.Topics[controller.TransactionsTopic]; topic != nil && len(topic.Groups) == partitionCount && catalog.ClusterVersion >= version.Cluster5 {
		return topic
	}
	return nil
}

func choosePartition(transactionalID string) int {
	hash := fnv.New32a() // decides where the state is stored, so it cannot change
	hash.Write([]byte(transactionalID))
	return int(hash.Sum32() % partitionCount)
}

// FindCoordinatorGroup returns the group whose leader coordinates transactionalID, or 0 before CreateTopic. Any
// goroutine may call it.
func (s *Service) FindCoordinatorGroup(transactionalID string) ids.Group {
	if topic := s.findTopic(); topic != nil {
		return topic.Groups[choosePartition(transactionalID)]
	}
	return 0
}

// CreateTopic starts to create controller.TransactionsTopic, unless it exists. Any goroutine may call it.
func (s *Service) CreateTopic() error {
	if s.Metadata.GetCatalog().ClusterVersion < version.Cluster5 {
		return ErrNotFinalized
	}
	s.Loop.Post(func() {
		if s.isCreatingTopic || s.findTopic() != nil {
			return
		}
		s.isCreatingTopic = true
		command := controller.Command{CreateTopic: &controller.CreateTopic{
			Name: controller.TransactionsTopic, GroupCount: partitionCount, ReplicaCount: -1, IsInternal: true,
			Config: map[string]string{controller.CleanupPolicySetting: "compact", controller.CompactionRetainBytesSetting: retainBytes},
		}}
		s.Metadata.Execute(command, requestTimeout, func(err error) {
			s.isCreatingTopic = false
			if refusal, isRefusal := errors.AsType[*controller.Error](err); isRefusal && refusal.Code != controller.CodeExists {
				s.Logger.Warn("cannot create the topic for transactions", "topic", controller.TransactionsTopic, "error", err)
			}
		})
	})
	return nil
}
