package api

import (
	"context"
	"net/http"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/version"
)

// InitRequest bootstraps the cluster.
type InitRequest struct {
	TimeoutSeconds float64 `json:"timeout_seconds,omitempty"` // the wait for the seeds; default 30
}

// InitResponse identifies the cluster.
type InitResponse struct {
	Cluster               ids.Cluster `json:"cluster,string"`
	WasAlreadyInitialized bool        `json:"was_already_initialized"`
}

// FinalizeUpgradeResponse gives the cluster version that is now in effect.
type FinalizeUpgradeResponse struct {
	ClusterVersion version.Cluster `json:"cluster_version"`
}

// ProblemKind classifies a Problem.
type ProblemKind string

// The problem kinds.
const (
	ProblemNotInitialized      ProblemKind = "not_initialized"
	ProblemRestoring           ProblemKind = "restoring"
	ProblemNodeDown            ProblemKind = "node_down"
	ProblemNodeNotReady        ProblemKind = "node_not_ready"
	ProblemNodeOverloaded      ProblemKind = "node_overloaded"
	ProblemNodeQuarantined     ProblemKind = "node_quarantined"
	ProblemNodeReported        ProblemKind = "node_reported" // one of node.Report.Problems
	ProblemDiskFilling         ProblemKind = "disk_filling"
	ProblemLeaderless          ProblemKind = "leaderless"
	ProblemAppendsFailing      ProblemKind = "appends_failing"
	ProblemAtRisk              ProblemKind = "at_risk" // one more failure loses the quorum
	ProblemCatchingUp          ProblemKind = "catching_up"
	ProblemConsumerBehind      ProblemKind = "consumer_behind"
	ProblemMaintenance         ProblemKind = "maintenance"
	ProblemNodeDrained         ProblemKind = "node_drained"
	ProblemMoving              ProblemKind = "moving"
	ProblemRackMajority        ProblemKind = "rack_majority"
	ProblemRackName            ProblemKind = "rack_name"
	ProblemNodeSetup           ProblemKind = "node_setup"           // one of node.Report.Warnings
	ProblemCertificateExpiring ProblemKind = "certificate_expiring" // the caller's; a node's is ProblemNodeSetup
	ProblemSingleReplica       ProblemKind = "single_replica"
	ProblemUpgradeNotFinalized ProblemKind = "upgrade_not_finalized"
)

// MaxListedGroups bounds the group names in one Problem, SafeToStop list or stall.
const MaxListedGroups = 20

// Problem is one reason why the cluster is unhealthy, or a warning.
type Problem struct {
	Kind       ProblemKind `json:"kind"`
	Message    string      `json:"message"`         // complete in itself
	Cause      string      `json:"cause,omitempty"` // of ProblemAppendsFailing
	Nodes      []ids.Node  `json:"nodes,omitempty"`
	GroupCount int         `json:"group_count,omitempty"`
	Groups     []string    `json:"groups,omitempty"` // the first MaxListedGroups
}

// Status answers whether the cluster is healthy, and why not.
type Status struct {
	IsHealthy bool      `json:"is_healthy"` // no Problems
	Problems  []Problem `json:"problems"`   // the worst first
	Warnings  []Problem `json:"warnings"`

	Cluster              ids.Cluster     `json:"cluster,string"` // 0 before initialization
	ClusterVersion       version.Cluster `json:"cluster_version"`
	Time                 time.Time       `json:"time"`
	AnsweredBy           ids.Node        `json:"answered_by"`
	MetadataLeader       ids.Node        `json:"metadata_leader"`
	TopicCount           int             `json:"topic_count"`
	GroupCount           int             `json:"group_count"` // without the metadata group
	LeaderlessGroupCount int             `json:"leaderless_group_count"`
	AtRiskGroupCount     int             `json:"at_risk_group_count"`
	MovingGroupCount     int             `json:"moving_group_count"`
	CatchUp              CatchUp         `json:"catch_up"`
	Nodes                []Node          `json:"nodes"` // without decommissioned ones
}

// CatchUp is the backfill of a node or of the cluster.
type CatchUp struct {
	ReplicaCount     int     `json:"replica_count"`
	RemainingBytes   int64   `json:"remaining_bytes"`
	BytesPerSecond   float64 `json:"bytes_per_second"`
	EstimatedSeconds float64 `json:"estimated_seconds"` // 0 if unknown
}

// Summary is a sample for charts. The server keeps no history: a poller subtracts the counters of two
// samples, node by node, to get rates and percentiles.
type Summary struct {
	Time                time.Time     `json:"time"`
	LatencyTargetMillis float64       `json:"latency_target_ms"`
	LatencyBoundsMillis []float64     `json:"latency_bounds_ms"` // of AppendLatency; its last bucket is unbounded
	CatchUp             CatchUp       `json:"catch_up"`
	Nodes               []NodeSummary `json:"nodes"` // those that answered
}

// NodeSummary holds one node's counters since its process started.
type NodeSummary struct {
	ID            ids.Node `json:"id"`
	UptimeSeconds float64  `json:"uptime_seconds"` // a decrease means that the counters were reset
	AppendCount   int64    `json:"append_count"`   // batches
	RecordCount   int64    `json:"record_count"`
	AppendBytes   int64    `json:"append_bytes"`
	RefusalCount  int64    `json:"refusal_count"`
	AppendLatency []int64  `json:"append_latency"`
	CatchUp       CatchUp  `json:"catch_up"`
}

// LeaderChange is an election of the named group.
type LeaderChange struct {
	Group string `json:"group"`
	node.LeaderChange
}

// LeaderChanges holds the cluster's latest elections, newest first.
type LeaderChanges struct {
	Changes []LeaderChange `json:"changes"`
	// RecentCounts counts the elections of the last 10 minutes by reason, including those beyond Changes.
	RecentCounts map[string]int `json:"recent_counts"`
	// UnreportedGroupCount counts the groups whose history is missing because no replica reported it.
	UnreportedGroupCount int `json:"unreported_group_count"`
}

// Settings holds every cluster setting.
type Settings struct {
	Settings      []controller.ConfigValue `json:"settings"`
	IsUnconfirmed bool                     `json:"is_unconfirmed,omitempty"` // as in Topics
}

// AlterSettingsRequest changes cluster settings.
type AlterSettingsRequest = controller.AlterSettings

// InitCluster bootstraps the cluster. It is idempotent.
func (c *Client) InitCluster(ctx context.Context, request InitRequest) (*InitResponse, error) {
	return call[InitResponse](ctx, c, http.MethodPost, "/cluster/init", request)
}

// FinalizeUpgrade raises the cluster version to the server's newest. It is idempotent.
func (c *Client) FinalizeUpgrade(ctx context.Context) (*FinalizeUpgradeResponse, error) {
	return call[FinalizeUpgradeResponse](ctx, c, http.MethodPost, "/cluster/finalize-upgrade", nil)
}

// GetStatus returns the cluster's health. An unhealthy cluster is not an error.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	return call[Status](ctx, c, http.MethodGet, "/cluster/status", nil)
}

// GetSettings returns the cluster settings.
func (c *Client) GetSettings(ctx context.Context) (*Settings, error) {
	return call[Settings](ctx, c, http.MethodGet, "/cluster/config", nil)
}

// AlterSettings changes cluster settings and returns all of them.
func (c *Client) AlterSettings(ctx context.Context, request AlterSettingsRequest) (*Settings, error) {
	return call[Settings](ctx, c, http.MethodPatch, "/cluster/config", request)
}
