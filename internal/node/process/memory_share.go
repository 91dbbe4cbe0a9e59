package process

// maxReplicaShare keeps a quarter of each bound on a node whose replicas alone fill its memory.
const maxReplicaShare = 0.75

// CountReplicaMemory sets the share by which ScaleLimit lowers the bounds.
func (c *Context) CountReplicaMemory(replicaCount int) {
	c.replicaShare = min(float64(replicaCount)*c.Config.MemorySharePerReplica, maxReplicaShare)
}

// ScaleLimit returns the part of limitBytes that the replicas' own state leaves. It applies to the Limits that a busy node
// fills, and whose excess goes to the disk or is dropped.
func (c *Context) ScaleLimit(limitBytes int64) int64 {
	return limitBytes - int64(float64(limitBytes)*c.replicaShare)
}

// GetUnsyncedTargetBytes returns Limits.UnsyncedBytes after ScaleLimit.
func (c *Context) GetUnsyncedTargetBytes() int64 { return c.ScaleLimit(c.Limits.UnsyncedBytes) }
