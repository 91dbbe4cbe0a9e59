package rollback

import (
	"pacelog/internal/node/peers"
	"pacelog/internal/node/process"
)

// A node that starts before its volume is mounted looks like one with a new disk, and mounting the volume would hide what
// it has acknowledged since. Its peers therefore remember its mount, and an empty node on the bare mount point stays out.

// GetKnownMount returns that of the last accepted boot of p, or zero. It survives restarts from version.Cluster6.
func (d *Detector) GetKnownMount(p *peers.Peer) process.Mount { return getPeerState(p).mount }

// RecordMount precedes VerifyBoot, which saves it.
func (d *Detector) RecordMount(p *peers.Peer, mount process.Mount) { getPeerState(p).mount = mount }
