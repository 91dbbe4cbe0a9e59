package node

import (
	"cmp"
	"sync/atomic"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/transport"
	"pacelog/internal/version"
)

const (
	// maxDeferredFrameBytes bounds the frames that wait for the identity file. Further ones are dropped.
	maxDeferredFrameBytes = 16 << 20
	versionRetryDelay     = time.Second
)

// versionState follows the format in the identity file. That file is durable, and so stops an older build, before
// the node writes anything of the new version or handles a frame of a peer that does.
type versionState struct {
	current            atomic.Int64
	isRaising          bool
	deferredFrames     []deferredFrame
	deferredFrameBytes int
}

type deferredFrame struct {
	peer    ids.Node
	lane    transport.Lane
	payload []byte
}

func (s *versionState) deferFrame(frame deferredFrame) {
	if s.deferredFrameBytes+len(frame.payload) <= maxDeferredFrameBytes {
		s.deferredFrames = append(s.deferredFrames, frame)
		s.deferredFrameBytes += len(frame.payload)
	}
}

// GetClusterVersion returns the newest version whose formats and messages this node may write.
func (n *Node) GetClusterVersion() version.Cluster { return version.Cluster(n.version.current.Load()) }

func (n *Node) getMaxClusterVersion() version.Cluster {
	return cmp.Or(n.config.MaxClusterVersion, version.NewestCluster)
}

func (n *Node) getMaxClusterVersions() map[ids.Node]version.Cluster {
	versions := map[ids.Node]version.Cluster{n.config.ID: n.getMaxClusterVersion()}
	for _, p := range n.peerList {
		if p.link.IsAlive {
			versions[p.id] = p.maxClusterVersion
		}
	}
	return versions
}

// raiseClusterVersion follows the catalog or a peer, whichever shows a finalization first.
func (n *Node) raiseClusterVersion(target version.Cluster) {
	if target <= n.GetClusterVersion() || n.version.isRaising || n.identity.Cluster == 0 || n.isStopped {
		return
	}
	n.version.isRaising = true
	n.updateIdentity(func(stored *identity) { stored.Format = max(stored.Format, target) }, func(err error) {
		if err == nil {
			n.version.isRaising = false
			n.logger.Info("raised the cluster version", "version", target)
			n.handleDeferredFrames()
			return
		}
		n.logger.Error("could not store the cluster version", "version", target, "error", err)
		n.loop.After(versionRetryDelay, func() {
			n.version.isRaising = false
			n.raiseClusterVersion(target)
		})
	})
}

func (n *Node) handleDeferredFrames() {
	frames := n.version.deferredFrames
	n.version.deferredFrames, n.version.deferredFrameBytes = nil, 0
	for _, frame := range frames {
		(*frameHandler)(n).HandleFrame(frame.peer, frame.lane, frame.payload)
	}
}
