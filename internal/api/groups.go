package api

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node"
)

// GroupHealth is a group's condition.
type GroupHealth string

// The conditions, worst first.
const (
	GroupLeaderless GroupHealth = "leaderless"
	GroupAtRisk     GroupHealth = "at_risk"  // a voter is down or missing, and one more failure loses the quorum
	GroupDegraded   GroupHealth = "degraded" // a voter is down or not in step
	GroupMoving     GroupHealth = "moving"
	GroupHealthy    GroupHealth = "healthy"
)

// Group is a log group. Wherever a method takes a group, it takes its Name or its decimal ID.
type Group struct {
	ID           ids.Group   `json:"id"`
	Name         string      `json:"name"` // "topic:partition", or "metadata"
	Topic        string      `json:"topic"`
	Partition    int32       `json:"partition"`
	Health       GroupHealth `json:"health"`
	Leader       ids.Node    `json:"leader"` // -1 if none
	Term         uint64      `json:"term"`
	Voters       []ids.Node  `json:"voters"`
	TargetVoters []ids.Node  `json:"target_voters"` // differ from Voters during a move
	InStep       []ids.Node  `json:"in_step"`

	// IsUnreported means that no leader answered. The remaining fields come from it, and are then zero.
	IsUnreported      bool      `json:"is_unreported,omitempty"`
	LogStart          int64     `json:"log_start"`
	LogEnd            int64     `json:"log_end"`
	CompactionPoint   int64     `json:"compaction_point"`
	StoredBytes       int64     `json:"stored_bytes"`
	RawBytes          int64     `json:"raw_bytes"`
	BytesPerSecond    float64   `json:"bytes_per_second"`
	RecordsPerSecond  float64   `json:"records_per_second"`
	WholeHistorySince time.Time `json:"whole_history_since,omitzero"`
}

// Groups lists groups by ID.
type Groups struct {
	Groups []Group `json:"groups"`
}

// Replica is one member of a group.
type Replica struct {
	Node   ids.Node            `json:"node"`
	Rack   string              `json:"rack"`
	Report *node.ReplicaReport `json:"report"` // nil if the node did not answer or has no replica yet
	// LagOffsets is the distance from the end of the replica's readable prefix to the leader's log end.
	LagOffsets int64 `json:"lag_offsets"`
}

// GroupDetail adds every replica's own report.
type GroupDetail struct {
	Group
	Replicas      []Replica           `json:"replicas"`
	LeaderChanges []node.LeaderChange `json:"leader_changes"` // oldest first
}

// TransferRequest moves a group's leadership.
type TransferRequest struct {
	Target *ids.Node `json:"target,omitempty"` // default: the best replica
	Force  bool      `json:"force,omitempty"`  // also within a minute of the previous change
}

// TransferResponse names the leaders before and after.
type TransferResponse struct {
	PreviousLeader ids.Node `json:"previous_leader"`
	Leader         ids.Node `json:"leader"`
}

// RecoverRequest restores a group that has lost its majority, or every copy of some records, for good.
type RecoverRequest struct {
	// Confirmation is empty for a dry run, and otherwise the Confirmation that the dry run returned.
	Confirmation string `json:"confirmation,omitempty"`
	// AbandonedNodes must include every unreachable node that may hold a replica. What only they hold is lost unless they answer.
	AbandonedNodes []ids.Node `json:"abandoned_nodes,omitempty"`
	// StaleCopies is required if only a copy from before a purge of tombstones holds some offsets.
	StaleCopies StaleCopyPolicy `json:"stale_copies,omitempty"`
	// AcceptsLoss is required if the plan gives up offsets that a survivor knows to be committed, or restarts the group empty.
	AcceptsLoss bool `json:"accept_loss,omitempty"`
	// Unproven is required if WAL damage hides whether some intact records belong to the log.
	Unproven UnprovenPolicy `json:"unproven,omitempty"`
	// ForgetsProducers is required if the log keeps records whose named producers no survivor knows.
	ForgetsProducers bool `json:"forget_producers,omitempty"`
	// FencedSource is the node whose fenced copy becomes the only source. Without it, no fenced copy is used.
	FencedSource *ids.Node `json:"fenced_source,omitempty"`
	// Credentials is required for the metadata group of a cluster with authentication.
	Credentials CredentialPolicy `json:"credentials,omitempty"`
}

// UnprovenPolicy decides on intact records that a later leader or recovery may have replaced.
type UnprovenPolicy string

// The policies.
const (
	KeepUnproven   UnprovenPolicy = "keep"   // an offset may hold another record than was acknowledged there
	ExportUnproven UnprovenPolicy = "export" // acknowledged records may leave the log
)

// StaleCopyPolicy decides on records of which nothing can tell any more whether their keys were deleted.
type StaleCopyPolicy string

// The policies.
const (
	UseStaleCopies    StaleCopyPolicy = "use"    // deleted keys may return
	IgnoreStaleCopies StaleCopyPolicy = "ignore" // live keys may be lost
)

// RecoveryCandidate is a surviving copy of a group.
type RecoveryCandidate struct {
	Node          ids.Node `json:"node"`
	IsQuarantined bool     `json:"is_quarantined"` // old data that the node set aside
	LastTerm      uint64   `json:"last_term"`
	LastIndex     uint64   `json:"last_index"`
	CommitOffset  int64    `json:"commit_offset"`
	GapOffsets    int64    `json:"gap_offsets"` // committed offsets that it does not hold
}

// Recovery describes what a recovery would do, or did.
type Recovery struct {
	Group      string              `json:"group"`
	IsDone     bool                `json:"is_done"`
	Source     RecoveryCandidate   `json:"source"`
	Candidates []RecoveryCandidate `json:"candidates"` // the best first
	// LostOffsetCount is the number of offsets below the recovered log's end that have no record in it.
	LostOffsetCount  int64      `json:"lost_offset_count"`
	UnreachableNodes []ids.Node `json:"unreachable_nodes"`
	MayBeLost        []string   `json:"may_be_lost"`  // sentences for the operator
	Confirmation     string     `json:"confirmation"` // valid while the source and UnreachableNodes are unchanged
	// KeepsReplicas means that the source leads the group, and only its gaps are filled or given up.
	KeepsReplicas bool `json:"keeps_replicas"`
	// Refusals are the decisions that the request lacks. With any, only a dry run succeeds.
	Refusals []string `json:"refusals,omitempty"`
	// Warning names the nodes that have not confirmed a reset of the credentials.
	Warning string `json:"warning,omitempty"`
}

func getGroupPath(group string) string { return "/groups/" + url.PathEscape(group) }

// ListGroups returns the groups of topic, or all groups and the metadata group if topic is empty.
func (c *Client) ListGroups(ctx context.Context, topic string) (*Groups, error) {
	return call[Groups](ctx, c, http.MethodGet, "/groups?topic="+url.QueryEscape(topic), nil)
}

// DescribeGroup returns a group with its replicas and leader changes.
func (c *Client) DescribeGroup(ctx context.Context, group string) (*GroupDetail, error) {
	return call[GroupDetail](ctx, c, http.MethodGet, getGroupPath(group), nil)
}

// TransferLeader moves a group's leadership, and waits for the new leader.
func (c *Client) TransferLeader(ctx context.Context, group string, request TransferRequest) (*TransferResponse, error) {
	return call[TransferResponse](ctx, c, http.MethodPost, getGroupPath(group)+"/transfer-leader", request)
}

// RecoverGroup plans a recovery, or carries it out. It is refused for a group that has a leader.
func (c *Client) RecoverGroup(ctx context.Context, group string, request RecoverRequest) (*Recovery, error) {
	return call[Recovery](ctx, c, http.MethodPost, getGroupPath(group)+"/recover", request)
}
