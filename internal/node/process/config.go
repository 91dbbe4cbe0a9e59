package process

import (
	"cmp"
	"time"

	"pacelog/internal/catchup"
	"pacelog/internal/ids"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/wal"
	"pacelog/internal/version"
)

// Config describes a node. Addresses are the advertised ones.
type Config struct {
	ID               ids.Node
	Rack             string
	DataDirectory    string // must exist; the caller holds its lock
	Seeds            []string
	PeerAddress      string
	KafkaAddress     string
	HTTPAddress      string
	MemoryLimitBytes int64 // scales every byte bound of the node
	Version          string
	Experiments      Experiments
	// MemorySharePerReplica is the fraction of the memory that the state of one replica takes. It is 0 in virtual time, where
	// MemoryLimitBytes scales a test down and bounds no process.
	MemorySharePerReplica float64
	// OtherDataDirectories are like DataDirectory. On an existing node, their order and which is DataDirectory do not matter.
	OtherDataDirectories []string
	// FileSystemIDs has equal values for the data directories that share their capacity. It may be nil.
	FileSystemIDs map[string]uint64
	// Mounts has the mount of each data directory. It may be nil.
	Mounts map[string]Mount
	// AbandonsVolume lets an empty node join although its peers know its data directory on a volume that it lacks now.
	AbandonsVolume bool
	// AbandonedDirectories are the IDs of the data directories that the node may start without.
	AbandonedDirectories []string
	// ExternalKafkaAddress is empty unless the node has a second Kafka listener.
	ExternalKafkaAddress string
	// HasAuthentication means that the front ends require logins.
	HasAuthentication bool
	// WaitBeforeReread is called each time that a start finds a cause to quarantine the data. It blocks, and reports whether
	// to read the data again. An error ends the start. If it is nil, the data is read a second time at once.
	WaitBeforeReread func(cause error) (shouldReread bool, err error)
	// Cluster, unless 0, is the only cluster that the node joins. It then never bootstraps one.
	Cluster ids.Cluster
	// MaxClusterVersion, unless 0, makes the node act as an older build, for tests of upgrades. Below
	// version.OldestCluster, only its groups do, which gives those tests the logs and states of an older release.
	MaxClusterVersion version.Cluster
}

// Experiments selects the designs that the defaults are measured against. Only the lab sets them.
type Experiments struct {
	CatchUp catchup.Options `json:"catch_up"`
	// AlternateWALBypass makes every follower bypass its WAL again and again after a start, whatever its state. It
	// gains nothing and delays commits. Only the simulator turns it on, to cover the bypass; see
	// journal/wal-bypass.md.
	AlternateWALBypass bool `json:"-"`
	// DisableDeferral writes every batch to a segment at once, also on a congested disk. Replays of a burst are then fast
	// from the start, but the disk takes half the appends. Turn it on only to measure that; see journal/deferred-flush.md.
	DisableDeferral bool `json:"disable_deferral"`
	// AlternateDeferral defers the flush for most of the time, whatever the load. It gains nothing and slows replays.
	// Only tests and benchmarks turn it on; see journal/deferred-flush.md.
	AlternateDeferral bool `json:"alternate_deferral"`
	// EagerBalancing places replicas by bytes 60 times sooner, and however little they hold. It is off because short
	// bursts would then move data. Only tests and benchmarks turn it on; see journal/placement.md.
	EagerBalancing bool `json:"eager_balancing"`
	// MinSparseHeartbeatInterval, in whole seconds, gives a small cluster the heartbeats and probes of a large one. It
	// saves few frames there. Only the simulator sets it; see journal/cluster-size.md.
	MinSparseHeartbeatInterval time.Duration `json:"-"`
	// ShardCount replaces the number that follows from the cores, and ShardWorkPerThread the work for which another thread
	// is woken. They gain nothing. Only tests set them, to run shards in parallel at any load; see journal/shards.md.
	ShardCount         int `json:"shard_count"`
	ShardWorkPerThread int `json:"shard_work_per_thread"`
	// DisableCompression stores raw blocks. It saves the CPU of compression and multiplies disk and
	// catch-up bytes by the compression ratio; see journal/block-compression.md.
	DisableCompression bool `json:"disable_compression"`
	// DisableAdmission admits appends up to the memory bound alone. It gains nothing but fewer refusals,
	// and is off because one group can then delay all others; see journal/admission.md.
	DisableAdmission bool `json:"disable_admission"`
}

// Limits are the node's byte bounds, derived from its memory limit.
type Limits struct {
	// WALTargetBytes is the most that a restart replays in steady state. At WALLimitBytes the flush is
	// stuck: the node refuses appends and stops acknowledging.
	WALTargetBytes int64
	WALLimitBytes  int64
	// MaxWALTargetBytes replaces WALTargetBytes as far as the WAL takes more in a second. WALLimitBytes rises in proportion.
	MaxWALTargetBytes int64
	// UnsyncedBytes is the target for the committed batches that stay in memory until a segment sync. The flush is
	// stuck when they exceed it by as much as WALLimitBytes exceeds WALTargetBytes.
	UnsyncedBytes int64
	// CachedBytes bounds the synced batches that stay in memory for tailing consumers, who otherwise read segments.
	CachedBytes int64
	// WALQueueBytes bounds the records that wait for the disk. Beyond it, a follower drops appends.
	WALQueueBytes int
	// UncommittedBytes bounds all groups that the node leads. Beyond it, a group takes at most one append; see package admission.
	UncommittedBytes int
	// TailBytes bounds the committed entries kept for followers. Beyond it, a follower rejoins at a checkpoint.
	TailBytes int
	// ColdReadBytes bounds the reads of segments in progress. Beyond it, reads wait.
	ColdReadBytes   int
	CompactionBytes int
	// CompactionAllowanceBytes is the fixed part of the bounds on a replica's uncompacted log.
	CompactionAllowanceBytes int64
	// UnmeasuredBytes of a log may always wait for a pass while the estimate finds too little garbage.
	UnmeasuredBytes int64
	// ProducerBytes bounds the producer tables of all replicas. Beyond it, their groups refuse new producers.
	ProducerBytes int
	// ScannedProducerCount is half of the most producers that a recovery keeps in memory while it scans a log.
	ScannedProducerCount int
	// FlushBytes is the raw size of one segment write. A replica with less than CopyBytes unsynced is
	// copied forward in the WAL instead.
	FlushBytes int
	CopyBytes  int
	// WALCompressBytes is the smallest WAL payload that may be compressed.
	WALCompressBytes int
	WALGeometry      wal.Geometry
	// Segments has the default sizes, unless memory is too small for those.
	Segments segment.Options
}

// maxFlushBytes usually becomes one columnar block. Two fit the 1 MiB that Kafka consumers fetch per partition.
const maxFlushBytes = 496 << 10

// maxSteadyMemoryBytes is the memory limit from which the WAL and the caches have their full size.
const maxSteadyMemoryBytes = 512 << 20

// NewLimits divides memoryBytes among the components.
func NewLimits(memoryBytes int64) Limits {
	memory := int(memoryBytes)
	var segments segment.Options
	if memory < 64<<20 {
		segments = segment.Options{BlockBytes: memory / 1024, SegmentBytes: memoryBytes / 32}
	}
	// What a busy node always fills stops growing with the limit, which so costs neither resident memory nor replay time.
	steadyBytes := min(memoryBytes, maxSteadyMemoryBytes)
	segments.ReadCache, segments.ParentSyncs = segment.NewReadCache(int(steadyBytes)/16), new(segment.ParentSyncs)
	return Limits{
		Segments:       segments,
		WALTargetBytes: steadyBytes / 10, WALLimitBytes: steadyBytes / 4, MaxWALTargetBytes: min(memoryBytes/10, 512<<20),
		UnsyncedBytes: min(memoryBytes/5, 512<<20), CachedBytes: steadyBytes / 32,
		WALQueueBytes: min(memory/16, 64<<20), UncommittedBytes: min(memory/16, 512<<20), TailBytes: memory / 8,
		ColdReadBytes: memory / 32, CompactionBytes: memory / 16, ProducerBytes: memory / 4,
		ScannedProducerCount:     100_000,
		CompactionAllowanceBytes: 128 << 20,
		UnmeasuredBytes:          128 << 20,
		FlushBytes:               min(memory/512, maxFlushBytes), CopyBytes: min(memory/4096, 16<<10),
		WALCompressBytes: min(memory/4096, 16<<10),
		WALGeometry:      wal.Geometry{FileBytes: vfs.AlignUp(min(memoryBytes/64, 8<<20))},
	}
}

func (c *Context) GetMaxClusterVersion() version.Cluster {
	return cmp.Or(c.Config.MaxClusterVersion, version.NewestCluster)
}
