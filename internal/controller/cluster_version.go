package controller

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/version"
)

func newFormatRecord(clusterVersion version.Cluster) batch.Record {
	return newRecord(kindFormat, "", encodeJSON(clusterVersion))
}

// applyFormat leaves an older catalog at version.OldestCluster, to which every node has raised its data directory.
func (c *Catalog) applyFormat(value []byte) error {
	var format version.Cluster
	if json.Unmarshal(value, &format) != nil || format < 1 || format > version.NewestCluster {
		return fmt.Errorf("the catalog has format %.20q, and this build reads formats up to %d", value, version.NewestCluster)
	}
	c.ClusterVersion = max(c.ClusterVersion, format)
	return nil
}

// CheckClusterVersion refuses a command or setting, named by feature, that needs a newer cluster version.
func (c *Catalog) CheckClusterVersion(required version.Cluster, feature string) *Error {
	if c.ClusterVersion >= required {
		return nil
	}
	return newError(CodeConflict, "%s needs cluster version %d, and the cluster has version %d; "+
		"upgrade every node, then run pacelog cluster finalize-upgrade", feature, required, c.ClusterVersion)
}

// CheckUpgrade refuses target unless every member runs a build that supports it. A stopped node does not count,
// whatever it ran before, because its binary may have been replaced since.
func (c *Catalog) CheckUpgrade(target version.Cluster, maxVersions map[ids.Node]version.Cluster) *Error {
	// A running node may have joined, and not be registered yet.
	for _, id := range append(c.GetNodeIDs(), slices.Sorted(maps.Keys(maxVersions))...) {
		supported, isRunning := maxVersions[id]
		switch {
		case c.ClusterVersion >= target:
		case c.Nodes[id] != nil && c.Nodes[id].State == NodeDecommissioned:
		case !isRunning:
			return newError(CodeConflict, "node %d is down, so its release is unknown; start it with the new release, or decommission it", id)
		case supported < target:
			return newError(CodeConflict, "node %d supports cluster version %d, not %d; upgrade or decommission it", id, supported, target)
		}
	}
	return nil
}

func planFinalizeUpgrade(catalog *Catalog, view View, target version.Cluster) ([]batch.Record, *Error) {
	if err := catalog.CheckUpgrade(target, view.MaxClusterVersions); err != nil || catalog.ClusterVersion >= target {
		return nil, err
	}
	return []batch.Record{newFormatRecord(target)}, nil
}
