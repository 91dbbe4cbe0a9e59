package controller

import (
	"time"

	"pacelog/internal/ids"
)

// GroupView is what a group's leader last announced.
type GroupView struct {
	Leader     ids.Node // ids.NoNode if unknown or not alive
	Term       uint64
	Voters     []ids.Node // of the committed membership; during a joint change, of both sides
	Learners   []ids.Node
	InStep     []ids.Node
	IsChanging bool // the committed membership is joint
}

// View is the live state of the cluster as the metadata leader sees it.
type View struct {
	Now time.Time
	// GetDowntime returns how long this process has not heard from a node, or 0 if the node is alive.
	GetDowntime func(ids.Node) time.Duration
	GetGroup    func(ids.Group) GroupView
	NewRandom   func() uint64
}
