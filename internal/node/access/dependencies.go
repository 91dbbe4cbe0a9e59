package access

import (
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	Peers    Peers
	Rounds   Rounds
	Groups   Groups
	Routes   Routes
	Indirect Indirect
	Rollback Rollback
	Metadata Metadata
}

// Peers is implemented by peers.Table.
type Peers interface {
	EnsurePeer(id ids.Node) *peers.Peer
}

// Rounds is implemented by rounds.Tracker.
type Rounds interface {
	GetAnsweredRound() uint64
	GetStartedRound() uint64
	RequestRound() uint64
	IsLinkMeasured(id ids.Node) bool
	ConfirmLiveness(nodes []ids.Node, done func(error))
}

// Groups is implemented by group.Table.
type Groups interface {
	FindGroup(id ids.Group) *group.Group
	GetMissingGroupError(id ids.Group) error
}

// Routes is implemented by routing.Table.
type Routes interface {
	GetGroupView(group ids.Group) controller.GroupView
	IsIsolated() bool
}

// Indirect is implemented by indirect.Router.
type Indirect interface {
	GetClientGroupView(group ids.Group) controller.GroupView
}

// Rollback is implemented by rollback.Detector.
type Rollback interface {
	GetConfirmingIncarnation(p *peers.Peer) ids.Incarnation
	IsVerified(g *group.Group) bool
}

// Metadata is implemented by metadata.Service.
type Metadata interface {
	ConfirmCatalog(done func(isConfirmed bool, isBehind bool))
	IsCatalogCurrent() bool
	IsCatalogFresh() bool
}
