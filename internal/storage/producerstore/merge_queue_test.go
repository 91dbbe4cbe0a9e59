package producerstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs/memfs"
)

func TestStoresThatWaitForAMergeSlotNeedNoTick(t *testing.T) {
	const storeCount = 100
	first := newTestReplicas(t, 1, 1)[0]
	budget := &Budget{MaxFilterBytes: 1 << 20, mergeCount: maxMergeCount}
	var replicas []*testReplica
	for range storeCount {
		r := &testReplica{t: t, scheduler: first.scheduler, random: first.random, fs: memfs.New(1), Store: &Store{}}
		r.Start(r, budget, r.fs, "/store")
		m := newModel(2)
		m.evictKeys([]int{0}, r)
		m.evictKeys([]int{1}, r)
		r.Tick()
		replicas = append(replicas, r)
	}
	first.scheduler.RunFor(time.Second)
	for _, r := range replicas {
		require.Len(t, r.selectMergeInputs(), 2)
		require.False(t, r.HasWork())
	}

	closed := replicas[storeCount/2]
	closed.Close()
	budget.mergeCount = 0
	replicas[0].Tick()
	first.scheduler.RunFor(time.Second)
	for _, r := range replicas {
		require.Equal(t, r != closed, r.isIdle())
	}
	require.Empty(t, budget.mergeQueue)
}
