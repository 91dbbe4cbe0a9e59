// Package controller is the control plane as pure functions. The catalog is a key-value map stored as the
// compacted records of the metadata group; that group's leader turns commands into records.
package controller

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/version"
)

// OffsetsTopic is the internal, compacted topic that holds consumer groups' state.
const OffsetsTopic = "__consumer_offsets"

// TransactionsTopic is the internal, compacted topic that holds the state of transactional IDs, from version.Cluster5 on.
const TransactionsTopic = "__transaction_state"

// IsInternalTopic reports whether only the server creates and writes the topic.
func IsInternalTopic(name string) bool { return name == OffsetsTopic || name == TransactionsTopic }

// MetadataGroupName is the name of ids.MetadataGroup in commands and reports.
const MetadataGroupName = "metadata"

// NodeState is a node's administrative state.
type NodeState string

// The node states.
const (
	NodeActive          NodeState = "active"
	NodeDrained         NodeState = "drained"         // holds replicas, leads none
	NodeDecommissioning NodeState = "decommissioning" // its replicas are moving away
	NodeDecommissioned  NodeState = "decommissioned"
)

// Node is a registered server.
type Node struct {
	ID           ids.Node        `json:"id"`
	Rack         string          `json:"rack"`
	Incarnation  ids.Incarnation `json:"incarnation,string"`
	PeerAddress  string          `json:"peer_address"`
	KafkaAddress string          `json:"kafka_address"`
	HTTPAddress  string          `json:"http_address"`
	State        NodeState       `json:"state"`
	// WasDrained is set while a drained node is decommissioning. A metadata leader of release 0.3.0 ignores it.
	WasDrained bool `json:"was_drained,omitempty"`
	// DiskBytes is the size of the file system with the node's data. It is 0 before version.Cluster5.
	DiskBytes int64 `json:"placement_disk_bytes,omitempty"`
	// ExternalKafkaAddress is that of the second Kafka listener, if any. It is empty before version.Cluster5.
	ExternalKafkaAddress string `json:"external_kafka_address,omitempty"`
	// DiskReplacementMillis is the Unix time at which the node last registered another incarnation. It is 0 before version.Cluster6.
	DiskReplacementMillis int64 `json:"disk_replacement_ms,omitempty"`
}

// TopicConfig is a topic's configuration with defaults filled in. A negative limit means none.
type TopicConfig struct {
	Compact               bool  `json:"compact"`
	Delete                bool  `json:"delete"`
	RetentionBytes        int64 `json:"retention_bytes"`
	RetentionMillis       int64 `json:"retention_ms"`
	CompactionRetainBytes int64 `json:"compaction_retain_bytes"`
	DeleteRetentionMillis int64 `json:"delete_retention_ms"`
	MaxMessageBytes       int   `json:"max_message_bytes"`

	// The remaining fields are zero by default, and before version.Cluster3.
	MinCompactionLagMillis     int64          `json:"min_compaction_lag_ms,omitzero"`
	MaxCompactionLagMillis     int64          `json:"max_compaction_lag_ms,omitzero"`         // 0 means no deadline
	MaxDecompressedRecordBytes int            `json:"max_decompressed_record_bytes,omitzero"` // 0 means no limit
	DecompressesBatches        bool           `json:"decompresses_batches,omitzero"`
	UsesLogAppendTime          bool           `json:"uses_log_append_time,omitzero"`
	TimestampBefore            TimestampLimit `json:"timestamp_before,omitzero"`
	TimestampAfter             TimestampLimit `json:"timestamp_after,omitzero"`
	RefusesKeyLookups          bool           `json:"refuses_key_lookups,omitzero"` // from version.Cluster5

	// IsSealed makes the groups of a hidden topic refuse clients. It is no setting, but reaches their logs like one.
	IsSealed bool `json:"is_sealed,omitzero"`
}

// Topic is a named list of groups, indexed by Kafka partition.
type Topic struct {
	Name         string            `json:"name"`
	ID           [16]byte          `json:"id"`
	ReplicaCount int               `json:"replica_count"`
	Groups       []ids.Group       `json:"groups"`
	Overrides    map[string]string `json:"overrides"` // the Kafka settings that were given explicitly
	Config       TopicConfig       `json:"config"`
	// IsReplicaCountDefault means that nobody chose ReplicaCount. It is nil for a topic of version 0.1.0.
	IsReplicaCountDefault *bool `json:"is_replica_count_default,omitempty"`
	// PreviousGroupCounts holds each length that Groups had before, oldest first.
	PreviousGroupCounts []int `json:"previous_group_counts,omitempty"`
	// Assignments holds, by partition, the nodes that an operator has chosen; see Catalog.GetAssignment.
	Assignments map[int32][]ids.Node `json:"assignments,omitempty"`
	// Deletion is set while the topic can be undeleted.
	Deletion *TopicDeletion `json:"deletion,omitempty"`
	// Restore is set if the topic was restored into a running cluster.
	Restore *TopicRestore `json:"restore,omitempty"`
	// InheritedEnds holds, by partition, the offset below which the records were restored from a topic of another name.
	InheritedEnds []int64 `json:"inherited_ends,omitempty"`
	// RestoredOwners is nil unless the topic's named producers come from a cluster with other revocations.
	RestoredOwners *RestoredOwners `json:"restored_owners,omitempty"`
	// PublicationGroup is the group ID, which no group has, that the topic's last undeletion or restore has consumed.
	PublicationGroup ids.Group `json:"publication_group,omitzero"`
	// FirstPublicationGroup is set by an undeletion if no other topic has had the name since; see GetFirstPublicationGroup.
	FirstPublicationGroup ids.Group `json:"first_publication_group,omitzero"`
	// MayHaveForgottenSuccessor is set by an undeletion after a recovery of the metadata group, which may have lost another
	// topic of that name. It lasts until an undeletion advances GetFirstPublicationGroup.
	MayHaveForgottenSuccessor bool `json:"may_have_forgotten_successor,omitzero"`
	// PreviousTerm is a term of an earlier topic of this name, which the groups of an undeleted or restored one must exceed.
	PreviousTerm uint64 `json:"previous_term,omitzero"`
	// Generations holds raft.GetGeneration of the groups that were recovered at version.Cluster4. It is only read.
	Generations map[ids.Group]uint64 `json:"generations,omitempty"`
}

// InitialVoter is one of a group's first voters.
type InitialVoter struct {
	Node        ids.Node        `json:"node"`
	Incarnation ids.Incarnation `json:"incarnation,string"`
}

// Group is a group's placement.
type Group struct {
	ID        ids.Group `json:"id"`
	Topic     string    `json:"topic"` // empty for the metadata group
	Partition int32     `json:"partition"`
	// InitialVoters never changes. The first initial voter campaigns first, which spreads the initial leaders.
	InitialVoters []InitialVoter `json:"founders"`
	// Voters is where the voters should be. The group's leader changes the membership to match.
	Voters []ids.Node `json:"voters"`
	// Offloads is empty before version.Cluster3.
	Offloads []Offload `json:"-"`
	// Recovery is zero unless the group was recovered at version.Cluster5 or later.
	Recovery Recovery `json:"-"`
	// IsRestored is set for the first groups of a topic with a Topic.Restore.
	IsRestored bool `json:"-"`
}

// Offload is a replica that moved for its bytes. It still counts as a replica of Origin, so that balancing by count
// does not undo the move.
type Offload struct{ Voter, Origin ids.Node }

// Settings are the cluster settings that change without a restart.
type Settings struct {
	CatchUpMaxInflightBytes int64
	LatencyTarget           time.Duration
	MaxProducersPerGroup    int
	ProducerExpiry          time.Duration
	NamedProducerExpiry     time.Duration // 0 means never
	ForgetsProducers        bool          // a Kafka producer whose state may have been dropped can still write
	AdminCertificateCutoff  time.Time     // admin certificates with an earlier NotBefore are revoked
	DeletedTopicRetention   time.Duration // 0 purges a deleted topic at once
	DeadNodeTimeout         time.Duration
	MaxMovesPerNode         int
	CreatesTopics           bool // a Kafka Metadata request may create the topics that it names
	Maintenance             bool // suspends replica rebalancing, leader balancing and dead node replacement

	// ConsumerSessionTimeoutMillis applies to the consumer protocol. A classic consumer chooses its own.
	ConsumerSessionTimeoutMillis int
}

// Catalog is an immutable version of the cluster's metadata.
type Catalog struct {
	Nodes    map[ids.Node]*Node
	Topics   map[string]*Topic
	Groups   map[ids.Group]*Group // includes the metadata group once the cluster is bootstrapped
	Settings Settings
	// ClusterVersion bounds the records, commands and settings that the catalog accepts.
	ClusterVersion version.Cluster
	// NextGroup is above every group ID ever assigned.
	NextGroup ids.Group
	// SettingOverrides holds the cluster settings that were given explicitly, the decoy secret, and reserved names.
	SettingOverrides map[string]string
	Restore          RestoreState
	// ResetGeneration is that of the last recovery whose reset of the credentials is complete.
	ResetGeneration uint64

	changeLog  changeLog
	totals     totals
	topicsByID map[[16]byte]*Topic
	processes  map[ids.Node]Process
	// skippedGroups may have been assigned by records that a recovery of the metadata group lost.
	skippedGroups   []groupRange
	unskippedGroups []ids.Group // sorted; since adopted or deleted
	// users holds undecoded records, so that applying an import parses nothing.
	users      map[string]string
	exactACLs  map[string][]ACL // by user name
	prefixACLs []ACL
	quotas     map[QuotaEntity]map[Direction]float64
	// revokedOwners only grows, so an old catalog never takes a current user for a revoked one.
	revokedOwners map[uint64]bool
	// UserVersion changes whenever a user or an ACL does. It is local to this process.
	UserVersion uint64
}

// groupRange is the IDs from Start up to End.
type groupRange struct {
	Start ids.Group `json:"start"`
	End   ids.Group `json:"end"`
}

// IsDeleted reports whether the group's topic was deleted and purged, so that its replicas can be.
func (c *Catalog) IsDeleted(id ids.Group) bool {
	return id != ids.MetadataGroup && id < c.NextGroup && c.Groups[id] == nil && !c.isSkipped(id)
}

// GetTopicByID returns nil if no topic has id, or only a hidden one.
func (c *Catalog) GetTopicByID(id [16]byte) *Topic { return c.topicsByID[id] }

// listTopics returns the topics that isSelected accepts, by name. It sorts no others.
func (c *Catalog) listTopics(isSelected func(*Topic) bool) (topics []*Topic) {
	for _, topic := range c.Topics {
		if isSelected(topic) {
			topics = append(topics, topic)
		}
	}
	slices.SortFunc(topics, func(a, b *Topic) int { return cmp.Compare(a.Name, b.Name) })
	return topics
}

// GetNodeIDs returns the IDs of all nodes, decommissioned ones included, in ascending order.
func (c *Catalog) GetNodeIDs() []ids.Node { return slices.Sorted(maps.Keys(c.Nodes)) }

// GetGroupIDs returns the IDs of all groups in ascending order.
func (c *Catalog) GetGroupIDs() []ids.Group { return slices.Sorted(maps.Keys(c.Groups)) }

// GetName returns "topic:partition", or "metadata".
func (g *Group) GetName() string {
	if g.ID == ids.MetadataGroup {
		return MetadataGroupName
	}
	return g.Topic + ":" + strconv.Itoa(int(g.Partition))
}
