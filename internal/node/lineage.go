package node

// ListFencedDirectories is recovery.Service.ListFencedDirectories.
func (n *Node) ListFencedDirectories() []string { return n.recovery.ListFencedDirectories() }

// CheckRecoveryBuilds is recovery.Service.CheckBuilds.
func (n *Node) CheckRecoveryBuilds(done func(error)) {
	n.process.Loop.Post(func() { done(n.recovery.CheckBuilds()) })
}

// MayNeedEarlierWAL reports whether a replica may refer to the WAL of a quarantined or fenced incarnation.
func (n *Node) MayNeedEarlierWAL(done func(bool)) {
	n.process.Loop.Post(func() { done(n.deferral.MayNeedQuarantinedWAL()) })
}
