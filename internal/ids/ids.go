// Package ids defines the identifiers that every layer shares.
package ids

// Node identifies a server. It is also the Kafka broker ID.
type Node int32

const (
	// NoNode stands for an unknown node, as -1 does in the Kafka protocol.
	NoNode Node = -1
	// MaxNode is the largest node ID, which bounds the tables of peers.
	MaxNode Node = 65535
)

// Group identifies a log group. IDs are never reused.
type Group uint64

// MetadataGroup holds the catalog. Every node has a replica of it, as a voter or a learner.
const MetadataGroup Group = 1

// Incarnation is the random, non-zero identity of one data directory's content. A node takes a new
// one when its disk is empty, rolled back or damaged.
type Incarnation uint64

// Cluster is the random identity of a cluster. Zero means that the node has not joined one.
type Cluster uint64
