package sim

import "math/rand/v2"

// drawShards gives each start of a server another number of shards, which run in random order. The load of a run
// would rarely make a node queue their messages or isolate them, so the profile can force that.
func (p *process) drawShards(random *rand.Rand) {
	experiments := &p.config.Experiments
	experiments.ShardCount = drawElement(random, 1, 2, 5, 16)
	if p.cluster.profile.forcesShards {
		experiments.ShardWorkPerThread = drawElement(random, 1, 1, 1, 3)
	}
	p.loop.GetParallelOrder, p.loop.UsesThreads = random.Perm, p.cluster.profile.usesThreads
}
