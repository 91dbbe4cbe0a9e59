package peers

import (
	"cmp"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/transport"
	"pacelog/internal/version"
)

const (
	// maxDeferredFrameBytes bounds the frames that wait for the identity file. Further ones are dropped.
	maxDeferredFrameBytes = 16 << 20
	versionRetryDelay     = time.Second
	// versionStoreTimeout is how long a node counts as alive while it defers frames.
	versionStoreTimeout = 3 * time.Second
)

type deferredFrame struct {
	peer    ids.Node
	lane    transport.Lane
	payload []byte
}

func (t *Table) deferFrame(frame deferredFrame) {
	if t.deferredFrameBytes+len(frame.payload) <= maxDeferredFrameBytes {
		t.deferredFrames = append(t.deferredFrames, frame)
		t.deferredFrameBytes += len(frame.payload)
	}
}

func (t *Table) GetMaxClusterVersions() map[ids.Node]version.Cluster {
	versions := map[ids.Node]version.Cluster{t.Config.ID: t.GetMaxClusterVersion()}
	for _, p := range t.peerList {
		if p.Link.IsAlive {
			versions[p.ID] = p.maxClusterVersion
		}
	}
	return versions
}

// ListFailedNodes returns the running nodes, including this one, that report leadership.Health.IsFailed.
func (t *Table) ListFailedNodes() (failedNodes []ids.Node) {
	if t.Health.GetHealth().IsFailed {
		failedNodes = append(failedNodes, t.Config.ID)
	}
	for _, p := range t.peerList {
		if p.Link.IsAlive && p.Link.IsFailed {
			failedNodes = append(failedNodes, p.ID)
		}
	}
	return failedNodes
}

// RaiseClusterVersion follows the catalog or a peer, whichever shows a finalization first.
func (t *Table) RaiseClusterVersion(target version.Cluster) {
	if target <= t.Directory.GetClusterVersion() || t.isRaising || t.Directory.GetCluster() == 0 || t.IsStopped() {
		return
	}
	if target > t.GetMaxClusterVersion() {
		return
	}
	t.isRaising, t.raiseDeadline = true, cmp.Or(t.raiseDeadline, t.Now()+versionStoreTimeout)
	t.Directory.StoreClusterVersion(target, func(err error) {
		if err == nil {
			t.isRaising, t.raiseDeadline = false, 0
			t.Logger.Info("raised the cluster version", "version", target)
			t.HandleDeferredFrames()
			return
		}
		t.Logger.Error("could not store the cluster version", "version", target, "error", err)
		t.Loop.After(versionRetryDelay, func() {
			t.isRaising = false
			t.RaiseClusterVersion(target)
		})
	})
}

// IsVersionStoreOverdue reports that the disk has not stored a raised cluster version within versionStoreTimeout.
// The node then ignores the heartbeats of peers with that version, so that both sides act as in a network partition.
func (t *Table) IsVersionStoreOverdue() bool {
	return t.raiseDeadline != 0 && t.Now() >= t.raiseDeadline
}

func (t *Table) HandleDeferredFrames() {
	frames := t.deferredFrames
	t.deferredFrames, t.deferredFrameBytes = nil, 0
	for _, frame := range frames {
		t.HandleFrame(frame.peer, frame.lane, frame.payload)
	}
}
