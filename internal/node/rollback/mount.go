package rollback

import (
	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/peers"
	"pacelog/internal/node/process"
)

// A node that starts before its volume is mounted looks like one with a new disk, and mounting the volume would hide what
// it has acknowledged since. Its peers therefore remember its mount, and an empty or outdated node on the bare mount point stays out.

// GetKnownMount returns that of the last accepted boot of p, or zero. It survives restarts from version.Cluster6.
func (d *Detector) GetKnownMount(p *peers.Peer) process.Mount { return getPeerState(p).mount }

// IsEarlierDisk reports a disk that the last accepted boot of p has superseded, or an earlier state of that boot's own.
func (d *Detector) IsEarlierDisk(p *peers.Peer, incarnation ids.Incarnation, boots []datadir.Boot) bool {
	return getPeerState(p).position.contradicts(incarnation, boots)
}

// RecordMount precedes VerifyBoot, which saves it.
func (d *Detector) RecordMount(p *peers.Peer, mount process.Mount) { getPeerState(p).mount = mount }
