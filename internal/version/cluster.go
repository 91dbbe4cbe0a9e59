package version

// Cluster selects the file formats, log entries and peer messages that nodes may write. It equals the format of
// their data directories, and never decreases.
type Cluster int

// The cluster versions.
const (
	Cluster2 Cluster = 2 // what release 0.2.0 understands
	Cluster3 Cluster = 3 // what release 0.3.0 understands
	Cluster4 Cluster = 4 // what release 0.4.0 understands
	Cluster5 Cluster = 5 // what release 0.5.0 understands
	Cluster6 Cluster = 6 // what release 0.6.0 understands

	// OldestCluster is the lowest version at which a node runs. It raises an older data directory when it opens it,
	// and each group then commits that version.
	OldestCluster = Cluster4
	// NewestCluster is the version of a new cluster.
	NewestCluster = Cluster6
)
