package status

import (
	"time"

	"pacelog/internal/appendhealth"
	"pacelog/internal/catchup"
	"pacelog/internal/ids"
	"pacelog/internal/node/deferral"
	"pacelog/internal/node/diskspace"
	"pacelog/internal/node/group"
	"pacelog/internal/node/stats"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/version"
)

// LeaderChange is one election of a group.
type LeaderChange struct {
	Time   time.Time `json:"time"`
	Term   uint64    `json:"term"`
	Leader ids.Node  `json:"leader"`
	Reason string    `json:"reason"`
	Detail string    `json:"detail,omitempty"` // the measurements behind it
}

// MemberReport is a member of a group. Only the leader knows the fields from MatchIndex on.
type MemberReport struct {
	Node        ids.Node        `json:"node"`
	Incarnation ids.Incarnation `json:"incarnation,string"`
	IsVoter     bool            `json:"is_voter"`
	MatchIndex  uint64          `json:"match_index"`
	HasGap      bool            `json:"has_gap"`
	IsInStep    bool            `json:"is_in_step"`
}

// ReplicaReport describes one local replica.
type ReplicaReport struct {
	Group                  ids.Group         `json:"group"`
	Role                   string            `json:"role"` // leader, candidate, follower or learner
	Leader                 ids.Node          `json:"leader"`
	Position               group.Position    `json:"position"`
	LastIndex              uint64            `json:"last_index"`
	LastTerm               uint64            `json:"last_term"`
	CommitIndex            uint64            `json:"commit_index"`
	CommitOffset           int64             `json:"commit_offset"`
	Digest                 uint64            `json:"digest,string"` // of everything appended below CommitOffset
	CompactedThrough       int64             `json:"compacted_through"`
	AllowedCompactionPoint *int64            `json:"allowed_compaction_point,omitempty"` // if a compaction beyond it was cancelled
	PurgePoint             int64             `json:"purge_point"`
	PurgedThrough          int64             `json:"purged_through"`
	IsInStep               bool              `json:"is_in_step"`
	Gaps                   []segment.Range   `json:"gaps,omitempty"`
	CatchUp                *catchup.Progress `json:"catch_up,omitempty"`
	StoredBytes            int64             `json:"stored_bytes"`
	RawBytes               int64             `json:"raw_bytes"`
	UncompactedBytes       int64             `json:"uncompacted_bytes"`
	WholeHistoryTime       int64             `json:"whole_history_time_ms"` // append time at the compaction point or log start
	ProducerCount          int               `json:"producer_count"`
	ProducerStoreBytes     int64             `json:"producer_store_bytes"`
	HasProducerGap         bool              `json:"has_producer_gap"`
	BytesPerSecond         float64           `json:"bytes_per_second"`
	RecordsPerSecond       float64           `json:"records_per_second"`
	Acknowledged           stats.Traffic     `json:"acknowledged,omitzero"` // as leader, since the replica was opened
	Members                []MemberReport    `json:"members,omitempty"`
	IsChanging             bool              `json:"is_changing,omitempty"`    // the membership is joint
	LeaderChanges          []LeaderChange    `json:"leader_changes,omitempty"` // the latest few, oldest first
	HeldTransfer           string            `json:"held_transfer,omitempty"`  // why an unfit leader stays
}

// Report describes a node.
type Report struct {
	ID          ids.Node        `json:"id"`
	Rack        string          `json:"rack"`
	Version     string          `json:"version"`
	Cluster     ids.Cluster     `json:"cluster,string"`
	Incarnation ids.Incarnation `json:"incarnation,string"`
	Uptime      time.Duration   `json:"uptime_ns"`
	// ClusterVersion is the newest version whose formats the node writes.
	ClusterVersion version.Cluster `json:"cluster_version"`
	// IsReady means that the node has joined and is not isolated, that every replica placed on it is a voter in step,
	// and that no group counts on data that the node lacks.
	IsReady        bool   `json:"is_ready"`
	NotReadyReason string `json:"not_ready_reason,omitempty"`
	// NotReadyGroup is the name of the group that NotReadyReason contains, or "".
	NotReadyGroup string `json:"-"`
	// AwaitsOnlyMoves means that the node is unready only for replicas that are moving to it, on which no group relies yet.
	AwaitsOnlyMoves bool `json:"awaits_only_moves,omitempty"`
	ReplicaCount    int  `json:"replica_count"`
	InStepCount     int  `json:"in_step_count"`
	ActiveCount     int  `json:"active_count"` // replicas that are not idle
	QuorumCount     int  `json:"quorum_count"` // replicas that lead, or that acknowledge a leader's tail
	LeaderCount     int  `json:"leader_count"`
	IsOverloaded    bool `json:"is_overloaded"`
	IsQuarantined   bool `json:"is_quarantined"` // barred from leading after a failure or a restart
	// Health gives the measurements that the node tells its peers.
	Health string `json:"health"`
	// ShareBytesPerSecond is the rate to which admission control limits each busy group, or 16 GiB/s without a limit.
	ShareBytesPerSecond int64 `json:"share_bytes_per_second"`
	// MaxUncompactedBytes is the largest uncompacted log of a replica.
	MaxUncompactedBytes int64 `json:"max_uncompacted_bytes"`
	// AppendFailures are the causes for which appends were recently refused, stalled or not committed.
	AppendFailures []appendhealth.Failure `json:"append_failures,omitempty"`
	// Warnings are mistakes in the seeds or the data directory. The admin service adds them.
	Warnings []string `json:"warnings,omitempty"`
	// Problems are sentences about the disk, the load or the identity of this node.
	Problems       []string        `json:"problems,omitempty"`
	DiskFreeBytes  int64           `json:"disk_free_bytes"`
	DiskTotalBytes int64           `json:"disk_total_bytes"`
	DiskGrowthRate float64         `json:"disk_growth_bytes_per_second"`
	WALBytes       int64           `json:"wal_bytes"` // what a restart would replay
	DeferredFlush  deferral.Status `json:"deferred_flush"`
	Counters       stats.Counters  `json:"counters"`
	CatchUp        catchup.Status  `json:"catch_up"`
	Disk           iosched.Status  `json:"disk"`
	Replicas       []ReplicaReport `json:"replicas,omitempty"`

	// Directories is empty unless the node has several.
	Directories []diskspace.DirectoryStatus `json:"directories,omitempty"`

	IsProducerMemoryFull bool `json:"is_producer_memory_full"`
	// HasDiskProblem means that the disk is full, failing or stalled, so the node may not store appends.
	HasDiskProblem bool `json:"has_disk_problem,omitempty"`
	// UnreachablePeers are the nodes that this one takes for down.
	UnreachablePeers []ids.Node `json:"unreachable_peers,omitempty"`
	// FencedPeers are the nodes that this one knew before it fenced its data. The admin API sets them.
	FencedPeers []ids.Node `json:"fenced_peers,omitempty"`
}
