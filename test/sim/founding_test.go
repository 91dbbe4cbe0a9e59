package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs/memfs"
)

func TestSoleSeedFoundsNoClusterOfSeveralNodes(t *testing.T) {
	t.Parallel()
	p := newPlainProfile(3)
	p.seedCount = 1
	c := newCluster(rand.New(rand.NewPCG(1, 0)), p, nil)
	c.scheduler.RunFor(2 * time.Second)
	for _, s := range c.servers {
		var err error
		s.process.node.InitCluster(time.Second, func(result error) { err = result })
		c.scheduler.RunFor(2 * time.Second)
		require.ErrorContains(t, err, "node 1 is the only seed")
		require.Zero(t, c.servers[0].process.node.GetCluster())
	}
}

// The first seed stores a bootstrap, and is cut off before another node has it. A second process with its node ID then founds
// the cluster with other voters. The first process must commit nothing, even with the nodes that the second has not reached.
func TestFoundingNeedsTheSecondSeed(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{2, 5} {
		p := newPlainProfile(nodeCount)
		p.seedCount = min(nodeCount, 3)
		c := newCluster(rand.New(rand.NewPCG(1, 0)), p, nil)
		founder := c.servers[0]
		c.scheduler.RunFor(2 * time.Second)
		reconnect := c.isolateServers(c.servers[1])
		founder.process.node.InitCluster(time.Second, func(error) {})
		c.scheduler.RunFor(10 * time.Second)
		require.NotZero(t, founder.process.node.GetCluster())
		require.Empty(t, founder.process.node.GetCatalog().Nodes, "%d nodes", nodeCount)
		for _, s := range c.servers[1:] {
			require.Zero(t, s.process.node.GetCluster(), "node %d of %d", s.config.ID, nodeCount)
		}
		founder.kill()
		founder.replaceDisk(memfs.New(0))
		reconnect()
		founder.start()
		c.scheduler.RunFor(2 * time.Second)
		c.awaitCall("cluster init", func(done func(error)) { founder.process.node.InitCluster(20*time.Second, done) })
	}
}
