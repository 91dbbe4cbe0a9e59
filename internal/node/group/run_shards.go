package group

import "cmp"

const (
	// shardsPerCore lets a thread that starts late, or has a hot group, take fewer shards than the others.
	shardsPerCore = 4
	maxShardCount = 64
	// workPerThread is the work, in the units of Shard.AddWork, that repays the wakeup of a thread.
	workPerThread = 64
	// minParallelWork takes one thread about a third of a millisecond. With less, the loop keeps up alone, and a helper that a busy
	// host preempts would delay it by more than the others save.
	minParallelWork = 2 * workPerThread
)

// createShards takes their number from the cores. Nothing that is stored or sent depends on it.
func (t *Table) createShards() {
	shardCount := 1
	if _, coreCount := t.Loop.GetProcessorUsage(); coreCount > 1 {
		shardCount = min(shardsPerCore*coreCount, maxShardCount)
	}
	for index := range cmp.Or(t.Config.Experiments.ShardCount, shardCount) {
		t.shards = append(t.shards, &Shard{Index: index, table: t, output: t.getOutput()})
	}
}

func (t *Table) getOutput() output { return output{t.WAL, t.Peers, t.Random} }

// ListShards returns the shards by their Index. They never change.
func (t *Table) ListShards() []*Shard { return t.shards }

// HasShardWork reports whether RunShards would run a shard.
func (t *Table) HasShardWork() bool { return len(t.scheduledShards) > 0 }

// RunShards delivers the WAL's syncs to each shard that has work, and then calls run, which must take its dirty groups.
// With enough work, that happens on several threads. The result is as if the shards had run one after another.
// It returns those shards, in a slice that is valid until the next call.
func (t *Table) RunShards(run func(*Shard)) []*Shard {
	shards := t.scheduledShards
	threadCount := min(len(shards), t.getThreadCount())
	t.scheduledShards, t.spareShards = t.spareShards[:0], shards
	runShard := func(index int) {
		s := shards[index]
		s.writeSyncBases()
		s.notifySyncWaiters()
		run(s)
		s.isScheduled = false
	}
	if threadCount > 1 {
		t.runIsolated(shards, threadCount, runShard)
	} else {
		for index := range shards {
			runShard(index)
		}
	}
	t.workCount = len(t.scheduledShards) // what the shards have added for themselves is done
	return shards
}

func (t *Table) getThreadCount() int {
	switch forcedWork := t.Config.Experiments.ShardWorkPerThread; {
	case forcedWork > 0:
		return t.workCount / forcedWork
	case t.workCount < minParallelWork:
		return 1
	}
	return t.workCount / workPerThread
}

func (t *Table) runIsolated(shards []*Shard, threadCount int, runShard func(index int)) {
	// These fill the caches of the clocks, so that the shards only read them.
	t.GetWallTime()
	t.Peers.GetTimeBounds()
	for _, s := range shards {
		s.isolateOutput()
	}
	t.Loop.RunParallel(len(shards), threadCount, func(index int) {
		runShard(index)
		shards[index].buffers.part.Finish()
	})
	for _, s := range shards {
		s.mergeState()
	}
	// A full frame is sent at once, and its failure can call back into any replica.
	for _, s := range shards {
		t.Peers.MergeShardOutbox(&s.buffers.outbox)
	}
}
