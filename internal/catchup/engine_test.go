package catchup

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/storage/compaction"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs/memfs"
)

func TestBackfillPrefersAFollowerAndStaysWithinTheCap(t *testing.T) {
	for _, capBytes := range []int64{200 << 10, mebibyte, defaultMaxInflightBytes} {
		cluster := newTestCluster(t, 3, Options{})
		cluster.receiver.engine.SetMaxInflightBytes(capBytes)
		cluster.addGroup(testGroup, 8*mebibyte)
		cluster.runUntilIdle()
		cluster.requireComplete()
		require.LessOrEqual(t, cluster.getStatus().PeakInflightBytes, capBytes)
		require.InEpsilon(t, 8*mebibyte, cluster.nodes[followerID].engine.GetStatus().SentBytes, 0.05)
		require.Zero(t, cluster.nodes[leaderID].engine.GetStatus().SentBytes)
	}
}

func TestBlockLargerThanTheCapMovesAlone(t *testing.T) {
	cluster := newTestCluster(t, 3, Options{})
	cluster.receiver.engine.SetMaxInflightBytes(64 << 10)
	for group := range ids.Group(3) {
		cluster.addLog(group, buildLog(group, 4, 900<<10, 4))
	}
	cluster.runUntilIdle()
	cluster.requireComplete()
	require.Less(t, cluster.getStatus().PeakInflightBytes, int64(mebibyte))
}

func TestLargeBlocksOfSeveralGroupsRespectTheCap(t *testing.T) {
	const capBytes = 2 * mebibyte
	cluster := newTestCluster(t, 3, Options{})
	cluster.receiver.engine.SetMaxInflightBytes(capBytes)
	for group := range ids.Group(5) {
		cluster.addLog(group, buildLog(group, 4, 900<<10, 4))
	}
	cluster.runUntilIdle()
	cluster.requireComplete()
	require.LessOrEqual(t, cluster.getStatus().PeakInflightBytes, int64(capBytes))
}

func TestOnlyTheGapsAreSent(t *testing.T) {
	cluster := newTestCluster(t, 3, Options{})
	replica := cluster.addGroup(testGroup, 2000*recordBytes)
	log := cluster.logs[testGroup]
	replica.writeBatches(slices.Concat(log[:503], log[1001:1499], log[1997:]))
	cluster.runUntilIdle()
	cluster.requireComplete()
	require.InEpsilon(t, 996*recordBytes, cluster.getStatus().ReceivedBytes, 0.05)
}

func TestSourceFlushesTheNewestPartOfAGap(t *testing.T) {
	cluster := newTestCluster(t, 3, Options{})
	log := buildLog(testGroup, 300, recordBytes, 300)
	cluster.addLog(testGroup, log[:200])
	cluster.logs[testGroup] = log
	for _, node := range cluster.nodes {
		replica := node.replicas[testGroup]
		if replica.log.End = 300; node != cluster.receiver {
			replica.unflushed = log[200:]
		}
	}
	require.Less(t, cluster.runUntilIdle(), time.Second)
	cluster.requireComplete()
}

func TestGapIsAssembledFromSourcesThatEachHaveAGap(t *testing.T) {
	cluster := newTestCluster(t, 3, Options{})
	log := buildLog(testGroup, 900, recordBytes, 900)
	cluster.logs[testGroup] = log
	cluster.receiver.openReplica(testGroup, 900)
	cluster.nodes[leaderID].openReplica(testGroup, 900).writeBatches(slices.Concat(log[:300], log[600:]))
	cluster.nodes[followerID].openReplica(testGroup, 900).writeBatches(log[250:700])
	cluster.receiver.engine.AddGroup(testGroup)
	require.Less(t, cluster.runUntilIdle(), time.Second)
	cluster.requireComplete()
}

func TestTransferChangesSource(t *testing.T) {
	const backlogBytes, capBytes = 24 * mebibyte, 2 * mebibyte
	faults := map[string]func(source *testNode){
		"killed": func(source *testNode) { source.killProcess() },
		"paused": func(source *testNode) {
			source.loop.Pause()
			source.cluster.clock.After(5*time.Second, source.loop.Resume)
		},
		"slow disk":     func(source *testNode) { source.jobTime = 200 * time.Millisecond },
		"replica moved": func(source *testNode) { delete(source.replicas, testGroup) },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t, 3, Options{})
			cluster.receiver.engine.SetMaxInflightBytes(capBytes)
			cluster.addGroup(testGroup, backlogBytes)
			cluster.runUntilReceived(4 * mebibyte)
			injectFault(cluster.nodes[followerID])
			require.Less(t, cluster.runUntilIdle(), 4*time.Second)
			cluster.requireComplete()
			require.EqualValues(t, 1, cluster.getStatus().SourceChangeCount)
			sentBytes := cluster.nodes[leaderID].engine.GetStatus().SentBytes + cluster.nodes[followerID].engine.GetStatus().SentBytes
			require.LessOrEqual(t, sentBytes-cluster.getStatus().ReceivedBytes, int64(capBytes))
		})
	}
}

func TestOnlySourceDeliversHoweverSlowItIs(t *testing.T) {
	cluster := newTestCluster(t, 2, Options{})
	cluster.nodes[leaderID].jobTime = 5 * time.Second
	cluster.addGroup(testGroup, mebibyte)
	cluster.runUntilIdle()
	cluster.requireComplete()
}

func TestAnswersSlowerThanTheMinimumTimeoutAreNotRepeatedIndefinitely(t *testing.T) {
	const backlogBytes, blockBytes = 8 * mebibyte, 900 << 10
	faults := map[string]func(cluster *testCluster){
		"one block takes 1.3 s": func(cluster *testCluster) { cluster.nodes[leaderID].egress.bytesPerSecond = 700e3 },
		"a round trip takes 1.2 s": func(cluster *testCluster) {
			cluster.disturbMessage = func(payload []byte) []delivery { return []delivery{{payload: payload, delay: 600 * time.Millisecond}} }
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t, 2, Options{})
			injectFault(cluster)
			cluster.addLog(testGroup, buildLog(testGroup, backlogBytes/blockBytes, blockBytes, backlogBytes))
			require.True(t, cluster.clock.RunUntil(func() bool { return !cluster.receiver.engine.IsReceiving() }, 30*time.Second))
			cluster.requireComplete()
			require.Less(t, cluster.nodes[leaderID].engine.GetStatus().SentBytes, int64(backlogBytes+2*blockBytes))
		})
	}
}

func TestReceiverResumesAfterPowerLoss(t *testing.T) {
	const backlogBytes, capBytes = 24 * mebibyte, 2 * mebibyte
	cluster := newTestCluster(t, 3, Options{})
	receiver := cluster.receiver
	receiver.engine.SetMaxInflightBytes(capBytes)
	for group := range ids.Group(3) {
		cluster.addGroup(group, backlogBytes/3)
	}
	cluster.runUntilReceived(backlogBytes / 2)
	bytesBefore := cluster.getStatus().ReceivedBytes
	receiver.killProcess()
	receiver.fs.PowerCycle()
	receiver.startProcess()
	for group := range ids.Group(3) {
		receiver.openReplica(group, receiver.replicas[group].log.End)
		receiver.engine.AddGroup(group)
	}
	cluster.runUntilIdle()
	cluster.requireComplete()
	storedBytes := int64(0)
	for _, replica := range cluster.nodes[leaderID].replicas {
		storedBytes += replica.store.EstimateRange(replica.log).StoredBytes
	}
	require.LessOrEqual(t, bytesBefore+cluster.getStatus().ReceivedBytes, storedBytes+capBytes)
}

func compactReplica(t *testing.T, replica *testReplica, compactionPoint int64) {
	job := compaction.NewJob(replica.store, compaction.Target{CompactionPoint: compactionPoint}, 8*mebibyte)
	defer job.Close()
	for isDone := false; !isDone; {
		var err error
		isDone, _, err = job.Step()
		require.NoError(t, err)
	}
}

func TestSnapshotWinsWhenItIsSmaller(t *testing.T) {
	cluster := newTestCluster(t, 3, Options{})
	replica := cluster.addLog(testGroup, buildLog(testGroup, 4000, recordBytes, 100))
	leader := cluster.nodes[leaderID].replicas[testGroup]
	compactReplica(t, leader, 3500)
	cluster.runUntilReceived(1)
	progress := cluster.receiver.engine.GetProgress(testGroup)
	require.Equal(t, formSnapshot, progress.Form)
	require.Regexp(t, `^snapshot from node 1 \(.*\) over entries from node 2 \(15\.\d MiB`, progress.Decision)
	cluster.runUntilIdle()
	require.Equal(t, readLog(t, leader), readLog(t, replica))
	require.InEpsilon(t, 600*recordBytes, cluster.getStatus().ReceivedBytes, 0.05)
	require.InEpsilon(t, 100*recordBytes, cluster.getStatus().SnapshotBytes, 0.2)
}

func TestEntriesWinWhenCompactionRemovedLittle(t *testing.T) {
	cluster := newTestCluster(t, 3, Options{})
	cluster.addLog(testGroup, buildLog(testGroup, 1000, recordBytes, 780))
	compactReplica(t, cluster.nodes[leaderID].replicas[testGroup], 900)
	cluster.runUntilReceived(1)
	require.Regexp(t, `^entries from node 2 \(.*\) over snapshot from node 1`, cluster.receiver.engine.GetProgress(testGroup).Decision)
	cluster.runUntilIdle()
	cluster.requireComplete()
}

func TestTransferContinuesWhenEverySourceCompacts(t *testing.T) {
	cluster := newTestCluster(t, 3, Options{})
	replica := cluster.addLog(testGroup, buildLog(testGroup, 4000, recordBytes, 100))
	cluster.runUntilReceived(2 * mebibyte)
	leader := cluster.nodes[leaderID].replicas[testGroup]
	compactReplica(t, leader, 3500)
	compactReplica(t, cluster.nodes[followerID].replicas[testGroup], 3500)
	cluster.runUntilIdle()
	require.Less(t, cluster.getStatus().ReceivedBytes, int64(6*mebibyte))
	compactReplica(t, replica, 3500)
	require.Equal(t, readLog(t, leader), readLog(t, replica))
}

func TestGapChangesDuringTheTransfer(t *testing.T) {
	changes := map[string]func(cluster *testCluster, replica *testReplica){
		"grows":   func(_ *testCluster, replica *testReplica) { replica.log.End = 4000 },
		"clipped": func(_ *testCluster, replica *testReplica) { replica.log.Start = 2501 },
		"expired": func(_ *testCluster, replica *testReplica) { replica.log.Start = 3000 },
		"removed": func(cluster *testCluster, _ *testReplica) { delete(cluster.receiver.replicas, testGroup) },
	}
	for name, applyChange := range changes {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t, 3, Options{})
			replica := cluster.addGroup(testGroup, 4000*recordBytes)
			replica.log.End = 3000
			cluster.runUntilReceived(mebibyte)
			applyChange(cluster, replica)
			cluster.runUntilIdle()
			cluster.requireComplete()
			require.Zero(t, replica.acquiredCount)
		})
	}
}

func TestBackfillWaitsForDiskSpaceAndSurvivesWriteErrors(t *testing.T) {
	cluster := newTestCluster(t, 3, Options{})
	cluster.addGroup(testGroup, 4*mebibyte)
	cluster.receiver.isDiskFull = true
	cluster.clock.RunFor(5 * time.Second)
	require.Zero(t, cluster.getStatus().ReceivedBytes)
	cluster.receiver.isDiskFull = false
	cluster.runUntilReceived(mebibyte)
	cluster.receiver.fs.SetFaultHook(func(memfs.Operation, string) error { return errors.New("injected I/O error") })
	cluster.clock.RunFor(5 * time.Second)
	require.Less(t, cluster.getStatus().ReceivedBytes, int64(4*mebibyte), "failed writes must be retried slowly")
	cluster.receiver.fs.SetFaultHook(nil)
	cluster.runUntilIdle()
	cluster.requireComplete()
}

func TestBackfillSurvivesAnUnreliableNetwork(t *testing.T) {
	seedCount := uint64(20)
	if testing.Short() {
		seedCount = 4
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			const capBytes = mebibyte
			cluster := newTestCluster(t, 3, Options{})
			cluster.receiver.engine.SetMaxInflightBytes(capBytes)
			random := rand.New(rand.NewPCG(seed, 0))
			cluster.disturbMessage = func(payload []byte) []delivery {
				switch random.IntN(25) {
				case 0:
					return nil
				case 1:
					return []delivery{{payload: payload}, {payload: payload, delay: time.Duration(random.Int64N(int64(time.Second)))}}
				case 2:
					return []delivery{{payload: payload, delay: time.Duration(random.Int64N(int64(50 * time.Millisecond)))}}
				case 3:
					return []delivery{{payload: payload[:random.IntN(len(payload))]}}
				case 4:
					payload[random.IntN(len(payload))] ^= 1 << random.IntN(8)
				}
				return []delivery{{payload: payload}}
			}
			for group := range ids.Group(8) {
				cluster.addGroup(group, (1+int(group))*128<<10)
			}
			cluster.runUntilIdle()
			cluster.requireComplete()
			require.LessOrEqual(t, cluster.getStatus().PeakInflightBytes, int64(capBytes))
		})
	}
}

// getFinishOrder runs the cluster and returns the groups in the order in which their gaps closed.
func getFinishOrder(cluster *testCluster, groupCount int) (order []ids.Group) {
	require.True(cluster.t, cluster.clock.RunUntil(func() bool {
		for group := range ids.Group(groupCount) {
			if cluster.receiver.engine.receiver.backfillsByGroup[group] == nil && !slices.Contains(order, group) {
				order = append(order, group)
			}
		}
		return len(order) == groupCount
	}, time.Minute))
	return order
}

func TestGapsFinishInPriorityOrder(t *testing.T) {
	const groupCount = 40
	const large, urgent, endangered, small = 36, 37, 38, 39
	cluster := newTestCluster(t, 3, Options{})
	for group := range ids.Group(large) {
		cluster.addGroup(group, 512<<10)
	}
	cluster.addGroup(large, 900<<10) // too small for the critical path
	cluster.addGroup(urgent, mebibyte).isUrgent = true
	cluster.addGroup(endangered, mebibyte).redundancy = 1
	cluster.addGroup(small, 64<<10)
	order := getFinishOrder(cluster, groupCount)
	require.Equal(t, []ids.Group{urgent, endangered}, slices.DeleteFunc(slices.Clone(order[:4]), func(g ids.Group) bool { return g != urgent && g != endangered }))
	require.Less(t, slices.Index(order, small), 8)
	require.EqualValues(t, large, order[groupCount-1])
}

func TestWindowFillsALinkWithAShortQueue(t *testing.T) {
	if testing.Short() {
		t.Skip("moves 320 MiB")
	}
	const backlogBytes, linkBytesPerSecond = 80 * mebibyte, 36 * mebibyte
	runTransfer := func(options Options, limitLinks func(*testCluster)) (seconds float64, p99 time.Duration) {
		cluster := newTestCluster(t, 2, options)
		limitLinks(cluster)
		cluster.clock.RunFor(100 * time.Millisecond)
		for group := range ids.Group(8) {
			cluster.addGroup(group, backlogBytes/8)
		}
		cluster.runUntilReceived(backlogBytes)
		slices.Sort(cluster.roundTrips)
		return cluster.clock.Now().Seconds(), cluster.roundTrips[len(cluster.roundTrips)*99/100]
	}
	for name, limitLinks := range map[string]func(*testCluster){
		"ingress": func(c *testCluster) { c.receiver.ingress.bytesPerSecond = linkBytesPerSecond },
		"egress": func(c *testCluster) {
			c.nodes[leaderID].egress.bytesPerSecond = linkBytesPerSecond
		},
	} {
		seconds, p99 := runTransfer(Options{}, limitLinks)
		_, unpacedP99 := runTransfer(Options{DisablePacing: true}, limitLinks)
		t.Logf("%s: %.2f s, round trip p99 %v, unpaced %v", name, seconds, p99, unpacedP99)
		require.Less(t, seconds, 1.25*backlogBytes/linkBytesPerSecond)
		require.Less(t, p99, 20*time.Millisecond)
		require.Greater(t, unpacedP99, defaultLatencyTarget)
	}
}

func TestFixedRateSetsTheDuration(t *testing.T) {
	cluster := newTestCluster(t, 3, Options{FixedBytesPerSecond: 4 * mebibyte})
	cluster.receiver.engine.SetMaxInflightBytes(mebibyte)
	for group := range ids.Group(16) {
		cluster.addGroup(group, mebibyte)
	}
	require.InEpsilon(t, 4, cluster.runUntilIdle().Seconds(), 0.15)
	cluster.requireComplete()
}

func FuzzDecodeMessage(f *testing.F) {
	request := message{kind: kindRequest, group: testGroup, stream: 5, sequence: 1, offsets: segment.Range{Start: 3, End: 9}, byteCount: 4096}
	f.Add(request.encodeHeader())
	f.Add(append(request.encodeHeader(), 0, 0)) // replica ID 0 and an unknown field
	f.Add(append((&message{kind: kindChunk}).encodeHeader(), segment.EncodeEmptyBlock(request.offsets, 0).Encoded...))
	f.Fuzz(func(t *testing.T, payload []byte) {
		decoded, err := decodeMessage(payload)
		if err != nil {
			return
		}
		again, err := decodeMessage(append(decoded.encodeHeader(), decoded.blocks...))
		require.NoError(t, err)
		require.Equal(t, decoded, again)
		_, _ = decodeChunk(decoded.blocks, mebibyte, decoded.offsets.End)
	})
}

func TestEquallySlowSourcesAreTriedOnceAndThenRarely(t *testing.T) {
	cluster := newTestCluster(t, 4, Options{})
	for _, source := range cluster.nodes[1:] {
		source.jobTime = 600 * time.Millisecond
	}
	cluster.addGroup(testGroup, 32*mebibyte)
	seconds := cluster.runUntilIdle().Seconds()
	cluster.requireComplete()
	require.Greater(t, seconds, 60.0)
	require.LessOrEqual(t, cluster.getStatus().SourceChangeCount, int64(6), "in %.0f s", seconds)
}

func TestLimitsChangeDuringATransfer(t *testing.T) {
	const smallCapBytes = 256 << 10
	cluster := newTestCluster(t, 3, Options{})
	for group := range ids.Group(4) {
		cluster.addGroup(group, 12*mebibyte)
	}
	engine := cluster.receiver.engine
	getPeakInflightBytes := func(untilBytes int64) int64 {
		engine.receiver.totals.PeakInflightBytes = 0
		cluster.runUntilReceived(untilBytes)
		return cluster.getStatus().PeakInflightBytes
	}
	require.Greater(t, getPeakInflightBytes(12*mebibyte), int64(2*smallCapBytes))
	engine.SetMaxInflightBytes(smallCapBytes)
	require.LessOrEqual(t, getPeakInflightBytes(28*mebibyte), int64(smallCapBytes), "no request passes the new cap")
	engine.SetMaxInflightBytes(defaultMaxInflightBytes)
	cluster.latencyTarget *= 2
	require.Greater(t, getPeakInflightBytes(44*mebibyte), int64(2*smallCapBytes))
	cluster.runUntilIdle()
	cluster.requireComplete()
}

func TestLargestGapDoesNotRunAloneAtTheEnd(t *testing.T) {
	const smallCount, large = 160, 160
	cluster := newTestCluster(t, 3, Options{})
	for _, source := range cluster.nodes[1:] {
		source.jobTime = 50 * time.Millisecond
	}
	for group := range ids.Group(smallCount) {
		cluster.addGroup(group, 256<<10)
	}
	cluster.addGroup(large, 4*mebibyte)
	backfills := cluster.receiver.engine.receiver.backfillsByGroup
	require.True(t, cluster.clock.RunUntil(func() bool { return backfills[large].stream != nil }, time.Minute))
	require.Greater(t, len(backfills), smallCount/4, "it starts beside the small gaps")
	require.Less(t, len(backfills), smallCount, "but not before them")
	cluster.runUntilIdle()
	cluster.requireComplete()
}
