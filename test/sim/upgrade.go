package sim

import (
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/replica"
	"pacelog/internal/version"
)

// upgradePhase selects the build with which a server starts.
type upgradePhase int

const (
	upgradeNotStarted upgradePhase = iota // an earlier release
	upgradeMixed                          // either build, so servers also roll back
	upgradeFinalizing                     // this build
)

func (c *cluster) drawMaxClusterVersion() version.Cluster {
	isMixed := c.upgrade == upgradeMixed && len(c.catalog.Nodes) > 0 // new builds alone would found a finalized cluster
	if c.profile.initialClusterVersion == 0 || c.upgrade == upgradeFinalizing || (isMixed && c.drawChance(0.5)) {
		return version.NewestCluster
	}
	return c.profile.initialClusterVersion
}

// scheduleUpgrade restarts the old processes one by one, and asks for the finalization also while some remain.
func (c *cluster) scheduleUpgrade() {
	if c.profile.initialClusterVersion == 0 {
		return
	}
	c.upgrade = upgradeMixed
	c.scheduler.After(c.drawDuration(time.Second, c.profile.duration), func() {
		c.upgrade = upgradeFinalizing
		c.repeatAction(300*time.Millisecond, func() {
			if c.catalog.ClusterVersion == version.NewestCluster {
				c.counts["upgrade finalized"] = 1
				return
			}
			c.executeCommand(controller.Command{FinalizeUpgrade: new(version.NewestCluster)})
			if p := c.drawProcess(); p != nil && p.config.MaxClusterVersion < version.NewestCluster && c.canInjectFault() {
				p.stop()
			}
		})
	})
}

// checkClusterVersion requires that the directory's format rises before a replica's state does.
func (p *process) checkClusterVersion() {
	if p.cluster.catalog.ClusterVersion > p.config.MaxClusterVersion {
		p.stop() // a twin, or a node that the metadata leader had not heard; its peers refuse it until it is upgraded
	}
	p.node.VisitReplicas(func(id ids.Group, r *replica.Replica) {
		if used := r.GetState().GetClusterVersion(); used > p.node.GetClusterVersion() {
			p.cluster.fail(checkAgreement, "node %d has cluster version %d, and its replica of group %d has %d",
				p.config.ID, p.node.GetClusterVersion(), id, used)
		}
	})
}
