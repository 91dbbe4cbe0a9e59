package replicas

import (
	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/raft"
)

// ShardDependencies is everything that a shard's thread may call, besides its own replicas. Several threads call these
// methods at once. Each may therefore change the replica or shard that it is given, and must only read all other state.
type ShardDependencies struct {
	Groups    ShardGroups
	Rollback  ShardRollback
	Flusher   ShardFlusher
	Compactor ShardCompactor
	Health    ShardHealth
	Access    ShardAccess
	Admission ShardAdmission
	Appends   ShardAppends
	Reads     ShardReads
}

func (d *Dependencies) getShardDependencies() ShardDependencies {
	return ShardDependencies{
		Groups: d.Groups, Rollback: d.Rollback, Flusher: d.Flusher, Compactor: d.Compactor, Health: d.Health,
		Access: d.Access, Admission: d.Admission, Appends: d.Appends, Reads: d.Reads,
	}
}

// ShardGroups is part of Groups.
type ShardGroups interface {
	FindGroup(id ids.Group) *group.Group
}

// ShardRollback is part of Rollback.
type ShardRollback interface {
	IsVerified(g *group.Group) bool
}

// ShardFlusher is part of Flusher.
type ShardFlusher interface {
	NeedsScheduling(g *group.Group) bool
}

// ShardCompactor is part of Compactor.
type ShardCompactor interface {
	ExceedsCatchUpBound(g *group.Group) bool
}

// ShardHealth is part of Health.
type ShardHealth interface {
	CanSaveAsFollower() bool
	LimitFollowerEntries(entries []raft.Entry) []raft.Entry
}

// ShardAccess is part of Access.
type ShardAccess interface {
	HasDecidedConfirmation(g *group.Group) bool
}

// ShardAdmission is part of Admission.
type ShardAdmission interface {
	RecountUncommittedBytes(g *group.Group) (addedBytes int)
}

// ShardAppends is part of Appends.
type ShardAppends interface {
	HasParkedAppends(g *group.Group) bool
	MayReleaseAppends(g *group.Group) bool
	ProposeDispatchedAppends(shard *group.Shard)
}

// ShardReads is part of Reads.
type ShardReads interface {
	HasWaitingReader(g *group.Group) bool
}
