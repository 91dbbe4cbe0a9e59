package api

import (
	"context"
	"fmt"
	"net/http"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/node/diskspace"
)

// Node is a registered node. The fields from Version on are zero unless IsAlive is set.
type Node struct {
	controller.Node
	IsAlive         bool `json:"is_alive"` // it answered this request
	IsMetadataVoter bool `json:"is_metadata_voter"`
	PlacedCount     int  `json:"placed_count"` // replicas of data groups that the catalog places on it

	Version              string   `json:"version"`
	UptimeSeconds        float64  `json:"uptime_seconds"`
	IsReady              bool     `json:"is_ready"`
	IsOverloaded         bool     `json:"is_overloaded"`
	IsQuarantined        bool     `json:"is_quarantined"`
	ReplicaCount         int      `json:"replica_count"`
	InStepCount          int      `json:"in_step_count"`
	LeaderCount          int      `json:"leader_count"`
	DiskFreeBytes        int64    `json:"disk_free_bytes"`
	DiskTotalBytes       int64    `json:"disk_total_bytes"`
	SecondsUntilDiskFull float64  `json:"seconds_until_disk_full"` // 0 if usage is not growing
	CatchUp              CatchUp  `json:"catch_up"`
	Problems             []string `json:"problems,omitempty"`
	// Directories is empty unless the node has several.
	Directories []diskspace.DirectoryStatus `json:"directories,omitempty"`
}

// Nodes lists nodes by ID.
type Nodes struct {
	Nodes []Node `json:"nodes"`
}

// NodeSelection selects the listed nodes and all nodes of Rack. At least one field is set.
type NodeSelection struct {
	Nodes []ids.Node `json:"nodes,omitempty"`
	Rack  string     `json:"rack,omitempty"`
}

// SafeToStop says whether the selected nodes can be stopped together now.
type SafeToStop struct {
	IsSafe  bool       `json:"is_safe"`
	Nodes   []ids.Node `json:"nodes"`
	Reasons []string   `json:"reasons"` // empty if safe
	// LosingMajority names the first MaxListedGroups groups that would be left without a majority in step.
	LosingMajority      []string `json:"losing_majority"`
	LosingMajorityCount int      `json:"losing_majority_count"`
	// LosingCompleteCopy does so for the groups that would be left without a replica that has no gap.
	LosingCompleteCopy      []string `json:"losing_complete_copy"`
	LosingCompleteCopyCount int      `json:"losing_complete_copy_count"`
	// LeaderCount is the number of groups that the nodes lead. They do not make a stop unsafe.
	LeaderCount int `json:"leader_count"`
	// UnknownLeaderCount is the number of further groups that they may lead: no leader answered, nor did one of the nodes.
	UnknownLeaderCount int `json:"unknown_leader_count"`
	// RecentChangeSeconds is the time until every group that the nodes lead has had its leader for a
	// minute. A stop before then breaks the one-minute rule.
	RecentChangeSeconds float64 `json:"recent_change_seconds"`
}

// Decommission is the progress of moving a node's replicas away.
type Decommission struct {
	Node              ids.Node             `json:"node"`
	State             controller.NodeState `json:"state"`
	IsDone            bool                 `json:"is_done"`
	RemainingReplicas int                  `json:"remaining_replicas"`
	MovingReplicas    int                  `json:"moving_replicas"`
	RemainingBytes    int64                `json:"remaining_bytes"`
	BytesPerSecond    float64              `json:"bytes_per_second"`
	EstimatedSeconds  float64              `json:"estimated_seconds"` // 0 if unknown
	StallReasons      []string             `json:"stall_reasons"`
}

// ListNodes returns all nodes, decommissioned ones included.
func (c *Client) ListNodes(ctx context.Context) (*Nodes, error) {
	return call[Nodes](ctx, c, http.MethodGet, "/nodes", nil)
}

// GetNodeReport returns a node's own report, with its replicas if includeReplicas is set.
func (c *Client) GetNodeReport(ctx context.Context, id ids.Node, includeReplicas bool) (*node.Report, error) {
	return call[node.Report](ctx, c, http.MethodGet, fmt.Sprintf("/nodes/%d/report?replicas=%t", id, includeReplicas), nil)
}

// DrainNodes makes nodes give up their leaderships, each once it is a minute old. It does not wait:
// poll ListNodes until LeaderCount is 0. It returns the selected nodes.
func (c *Client) DrainNodes(ctx context.Context, selection NodeSelection) (*Nodes, error) {
	return call[Nodes](ctx, c, http.MethodPost, "/nodes/drain", selection)
}

// UndrainNodes lets nodes lead again. It returns the selected nodes.
func (c *Client) UndrainNodes(ctx context.Context, selection NodeSelection) (*Nodes, error) {
	return call[Nodes](ctx, c, http.MethodPost, "/nodes/undrain", selection)
}

// CheckSafeToStop says whether nodes can be stopped. It changes nothing.
func (c *Client) CheckSafeToStop(ctx context.Context, selection NodeSelection) (*SafeToStop, error) {
	return call[SafeToStop](ctx, c, http.MethodPost, "/nodes/safe-to-stop", selection)
}

// StartDecommission starts moving a live or dead node's replicas away. It is idempotent.
func (c *Client) StartDecommission(ctx context.Context, id ids.Node) (*Decommission, error) {
	return call[Decommission](ctx, c, http.MethodPut, getDecommissionPath(id), Empty{})
}

// GetDecommission returns the progress of a decommissioning.
func (c *Client) GetDecommission(ctx context.Context, id ids.Node) (*Decommission, error) {
	return call[Decommission](ctx, c, http.MethodGet, getDecommissionPath(id), nil)
}

// CancelDecommission makes a decommissioning node active again, or drained if it was before.
func (c *Client) CancelDecommission(ctx context.Context, id ids.Node) error {
	return send(ctx, c, http.MethodDelete, getDecommissionPath(id), nil)
}

func getDecommissionPath(id ids.Node) string { return fmt.Sprintf("/nodes/%d/decommission", id) }
