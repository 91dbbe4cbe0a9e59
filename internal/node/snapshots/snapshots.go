// Package snapshots serves a group's committed state and records to a backup, and creates replicas from them.
package snapshots

import (
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/access"
	"pacelog/internal/node/group"
	"pacelog/internal/node/process"
	"pacelog/internal/node/rpc"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/transport"
)

// Service keeps no state between calls, apart from holds that expire, so a caller can stop at any time.
type Service struct {
	*process.Context
	Dependencies
}

// Init must precede any other call.
func (s *Service) Init(context *process.Context, dependencies Dependencies) {
	s.Context, s.Dependencies = context, dependencies
}

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	WAL interface {
		AfterSync(callback func())
		CanSaveEntries() bool
	}
	Groups interface {
		FindGroup(id ids.Group) *group.Group
		NewGroup(id ids.Group, storeID uint64, build func(replica.Host) (*replica.Replica, error)) (*group.Group, error)
	}
	Stores interface {
		HasOpenStore(g *group.Group) bool
		RunStoreJob(g *group.Group, class iosched.Class, estimatedBytes int,
			run func(*segment.Store) (vfs.Usage, error), done func(error))
	}
	Replicas interface {
		AddGroup(g *group.Group)
		PlanInitialMembership(id ids.Group, initialVoters []controller.InitialVoter) (*raft.Membership, raft.Member)
	}
	Access interface {
		ConfirmAccess(id ids.Group, consistency access.Consistency, clientTerm int64, done func(*group.Group, error))
		ConfirmLeader(id ids.Group, done func(*group.Group, error))
	}
	Calls interface {
		RegisterHandler(method string, handler rpc.Handler)
		StartCall(target ids.Node, lane transport.Lane, method string, payload []byte, timeout time.Duration, done func(rpc.Result))
	}
	Routes interface {
		GetGroupView(id ids.Group) controller.GroupView
		IsNodeAlive(id ids.Node) bool
	}
	Metadata interface{ GetCatalog() *controller.Catalog }
	Disk     interface{ IsFull() bool }
	CatchUp  interface{ TakeReplayBytes() int }
	Backfill interface {
		IsOutOfSpace(g *group.Group) bool
		RequireBackfill(g *group.Group)
	}
}
