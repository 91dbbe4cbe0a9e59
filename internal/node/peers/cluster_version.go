package peers

import (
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

// RaiseClusterVersion follows the catalog or a peer, whichever shows a finalization first.
func (t *Table) RaiseClusterVersion(target version.Cluster) {
	if target <= t.Directory.GetClusterVersion() || t.isRaising || t.Directory.GetCluster() == 0 || t.IsStopped() {
		return
	}
	if target > t.GetMaxClusterVersion() {
		return
	}
	t.isRaising = true
	t.Directory.StoreClusterVersion(target, func(err error) {
		if err == nil {
			t.isRaising = false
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

func (t *Table) HandleDeferredFrames() {
	frames := t.deferredFrames
	t.deferredFrames, t.deferredFrameBytes = nil, 0
	for _, frame := range frames {
		t.HandleFrame(frame.peer, frame.lane, frame.payload)
	}
}
