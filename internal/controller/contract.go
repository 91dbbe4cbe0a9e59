package controller

import (
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
)

// ErrorCode classifies a refused command.
type ErrorCode string

// The error codes.
const (
	CodeInvalid             ErrorCode = "invalid"
	CodeInvalidTopic        ErrorCode = "invalid_topic"
	CodeInvalidConfig       ErrorCode = "invalid_config"
	CodeInvalidPartitions   ErrorCode = "invalid_partitions"
	CodeInvalidReplicaCount ErrorCode = "invalid_replica_count"
	CodeNotFound            ErrorCode = "not_found"
	CodeExists              ErrorCode = "exists"
)

// Error is a refusal; nothing was changed. It crosses nodes as JSON.
type Error struct {
	Code    ErrorCode `json:"code"`
	Message string    `json:"message"`
}

func (e *Error) Error() string { return e.Message }

// Command is one change to the catalog. Exactly one pointer is set. It crosses nodes as JSON.
type Command struct {
	ValidateOnly bool `json:"validate_only,omitempty"`

	RegisterNode *Node        `json:"register_node,omitempty"` // State is ignored
	CreateTopic  *CreateTopic `json:"create_topic,omitempty"`
	AlterTopic   *AlterTopic  `json:"alter_topic,omitempty"`
	DeleteTopic  *DeleteTopic `json:"delete_topic,omitempty"`
}

// CreateTopic creates a topic. A count of -1 selects the default.
type CreateTopic struct {
	Name         string            `json:"name"`
	GroupCount   int               `json:"group_count"`
	ReplicaCount int               `json:"replica_count"`
	Config       map[string]string `json:"config"`
}

// AlterTopic changes a topic. A count of 0 is left unchanged.
type AlterTopic struct {
	Name         string            `json:"name"`
	GroupCount   int               `json:"group_count"`
	ReplicaCount int               `json:"replica_count"`
	SetConfig    map[string]string `json:"set_config"`
	UnsetConfig  []string          `json:"unset_config"`
}

// DeleteTopic deletes a topic and its data.
type DeleteTopic struct {
	Name string `json:"name"`
}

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

// NewCatalog returns the catalog before any record, with default settings.
func NewCatalog() *Catalog { panic("unimplemented") }

// Apply returns the catalog after records, which may be any run of the log, compacted or not. It does
// not modify c or keep the records' slices.
func (c *Catalog) Apply(records []batch.Record) (*Catalog, error) { panic("unimplemented") }

// ChooseFounders picks the first voters of the metadata group from the seeds.
func ChooseFounders(seeds []Node) []Founder { panic("unimplemented") }

// Found returns the first records of a cluster: its seeds, and the metadata group's placement.
func Found(seeds []Node, founders []Founder) []batch.Record { panic("unimplemented") }

// Plan validates command and returns its records, which are appended as one atomic batch of at most
// 32 MiB. It returns no records if nothing would change. It runs off the loop.
func Plan(catalog *Catalog, view View, command Command) ([]batch.Record, *Error) {
	panic("unimplemented")
}

// Reconcile returns the next records toward the desired placement: rebalancing, decommissioning, replica
// counts, replacement of dead nodes and of metadata voters. It runs off the loop, about once a second.
func Reconcile(catalog *Catalog, view View) []batch.Record { panic("unimplemented") }
