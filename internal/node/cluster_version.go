package node

import "pacelog/internal/version"

// GetClusterVersion returns the newest version whose formats and messages this node may write.
func (n *Node) GetClusterVersion() version.Cluster { return version.NewestCluster }
