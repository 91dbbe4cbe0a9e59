package backup

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/node/health"
	"pacelog/internal/storage/segment"
)

func newFilledBlock(start int64, valueBytes int) segment.Block {
	records := make([]batch.Record, blockLength)
	records[0].Value = make([]byte, valueBytes)
	data := batch.Build(records)
	data.SetPosition(start, 1)
	return segment.Options{}.EncodeBlocks([]segment.Batch{{Data: data, AppendTime: 1}}, true)[0]
}

func (f *fakeNode) requireUnchangedBackup(previous *manifest) {
	f.t.Helper()
	current, err := verifyBackup(f.t.Context(), f.path)
	require.NoError(f.t, err)
	require.Equal(f.t, previous, current)
}

func TestCreateFailsIfRetentionIsFasterThanTheCopy(t *testing.T) {
	// Each block that is copied lets the log advance by step.
	for _, step := range []int64{20, 40} {
		f := startFakeNode(t)
		previous := f.requireBackup("2@0", "2@10", "2@20")
		f.offsets = segment.Range{Start: 100, End: 130}
		f.beforeRead = func(offset int64) error {
			if offset == f.offsets.Start {
				return nil
			}
			f.offsets = segment.Range{Start: f.offsets.Start + step, End: f.offsets.End + step}
			return newTransientError("the offset is below the log start")
		}
		require.ErrorIs(t, f.createBackup(), errOutrun)
		require.Len(t, f.listFiles(), 4+2, "the previous backup, and one chunk with its progress file")
		f.requireUnchangedBackup(previous)
	}
}

func TestLoweredLogStartIsCopied(t *testing.T) {
	f := startFakeNode(t)
	f.offsets.Start = 20
	f.requireBackup("2@20")
	f.offsets.Start = 0
	f.requireBackup("2@0", "2@10", "2@20")
}

func TestCreateKeepsRecordsThatTheClusterHasLost(t *testing.T) {
	for name, loseRecords := range map[string]func(*fakeNode){
		"forgotten topic": func(f *fakeNode) { f.catalog.Topics, f.catalog.NextGroup = nil, 2 },
		"forgotten topic whose name is reused": func(f *fakeNode) {
			f.catalog.Topics = []controller.Topic{newTopic("t", 9)}
			require.NoError(t, json.Unmarshal([]byte(`{"ranges":[{"start":2,"end":9}]}`), &f.catalog.SkippedGroups))
		},
		"lost log end": func(f *fakeNode) { f.isForked = true },
	} {
		t.Run(name, func(t *testing.T) {
			f := startFakeNode(t)
			previous := f.requireBackup("2@0", "2@10", "2@20")
			loseRecords(f)
			for range 2 {
				require.ErrorIs(t, f.createBackup(), ErrLostRecords)
				f.requireUnchangedBackup(previous)
			}
			f.options.DiscardsLostRecords = true
			require.NoError(t, f.createBackup())
		})
	}
}

func TestSmallGroupFollowsEveryRemoval(t *testing.T) {
	f := startFakeNode(t)
	f.requireBackup("2@0", "2@10", "2@20")
	f.compactedThrough = 20
	f.requireBackup("2@0", "2@10", "2@20")
	f.requireBackup()
	f.offsets.Start = 10
	f.requireBackup("2@10", "2@20")
}

func TestCompactedGroupAboveItsRetentionSizeIsCopiedAgain(t *testing.T) {
	f := startFakeNode(t)
	f.catalog.Topics[0].Config = controller.TopicConfig{Compact: true, Delete: true, RetentionBytes: 45_000}
	f.blockRawBytes = 10_000
	f.requireBackup("2@0", "2@10", "2@20")
	f.offsets.End = 40
	f.requireBackup("2@30")
	f.offsets.End = 50
	f.requireBackup("2@40", "2@0", "2@10", "2@20", "2@30", "2@40")
}

func TestVerifyChecksTheOffsets(t *testing.T) {
	for expected, change := range map[string]func(*manifest){
		"group t:0 is missing":          func(m *manifest) { clear(m.Groups) },
		"end at offset 30, expected 40": func(m *manifest) { m.Groups[2].Offsets.End = 40 },
		"offsets 0 to 9 are missing":    func(m *manifest) { m.Groups[2].Chunks[0].Start = 0 },
		"":                              func(m *manifest) { m.Groups[2].Offsets.Start = 0 },
	} {
		f := startFakeNode(t)
		f.offsets.Start = 10
		m := f.requireBackup("2@10", "2@20")
		change(m)
		require.NoError(t, writeChecksummedJSON(directory(f.path).getManifestPath(), m))
		m, err := verifyBackup(t.Context(), f.path)
		if expected != "" {
			require.ErrorIs(t, err, ErrDamaged)
			require.ErrorContains(t, err, expected)
		} else {
			require.NoError(t, err)
			require.Equal(t, []string{"t:0"}, m.summarize(0).TruncatedGroups)
		}
	}
}

func TestCreateRefusesALeaderOfAnotherCluster(t *testing.T) {
	f := startFakeNode(t)
	f.catalog.Cluster = 2
	require.ErrorContains(t, f.createBackup(), "leads to cluster 0000000000000001")
}

func TestRestoreWaitsForALeaderWithAGap(t *testing.T) {
	f := startFakeNode(t)
	leader, follower := &node.ReplicaReport{Gaps: []segment.Range{{End: 10}}}, &node.ReplicaReport{}
	f.group = api.GroupDetail{
		Group:    api.Group{ID: 2, Health: api.GroupHealthy, Leader: 1, Voters: []ids.Node{1, 2}},
		Replicas: []api.Replica{{Node: 1, Report: leader}, {Node: 2, Report: follower}},
	}
	r := &restoration{Backup: &Backup{manifest: &manifest{Groups: map[ids.Group]*groupCopy{2: {}}}}, cluster: f.cluster, progress: discardedProgress{}}
	isDone, err := r.pollReplicas(t.Context(), map[*groupCopy]bool{})
	require.NoError(t, err)
	require.False(t, isDone)

	follower.Gaps = leader.Gaps
	_, err = r.pollReplicas(t.Context(), map[*groupCopy]bool{})
	require.ErrorContains(t, err, "repeat the command")

	*leader, *follower = node.ReplicaReport{IsInStep: true}, node.ReplicaReport{IsInStep: true}
	isDone, err = r.pollReplicas(t.Context(), map[*groupCopy]bool{})
	require.NoError(t, err)
	require.True(t, isDone)
}

func TestRestoreReportsAVoterWithAGapAndAFullDisk(t *testing.T) {
	f := startFakeNode(t)
	f.group = api.GroupDetail{
		Group:    api.Group{ID: 2, Leader: 1, Voters: []ids.Node{1, 2}},
		Replicas: []api.Replica{{Node: 1, Report: &node.ReplicaReport{}}, {Node: 2, Report: &node.ReplicaReport{Gaps: []segment.Range{{End: 10}}}}},
	}
	f.otherNodes = []api.Node{{Node: controller.Node{ID: 1}, Problems: []string{health.ProblemDiskFull}}}
	r := &restoration{Backup: &Backup{manifest: &manifest{Groups: map[ids.Group]*groupCopy{2: {}}}}, cluster: f.cluster, progress: discardedProgress{}}
	_, err := r.pollReplicas(t.Context(), map[*groupCopy]bool{})
	require.NoError(t, err)

	f.otherNodes[0].ID = 2
	_, err = r.pollReplicas(t.Context(), map[*groupCopy]bool{})
	require.ErrorContains(t, err, "node 2, whose disk is full")
	require.True(t, f.cluster.IsTransient(err))

	t.Run("failed disk", func(t *testing.T) {
		f.otherNodes[0].Problems = []string{"overloaded"}
		_, err := r.pollReplicas(t.Context(), map[*groupCopy]bool{})
		require.NoError(t, err)

		f.otherNodes[0].Problems, f.hasDiskProblem = []string{"segment write failed"}, true
		_, err = r.pollReplicas(t.Context(), map[*groupCopy]bool{})
		require.ErrorContains(t, err, "node 2, whose disk is failing")
		require.True(t, f.cluster.IsTransient(err))
	})
}

func TestCreateRefusesAnUnfinishedRestore(t *testing.T) {
	f := startFakeNode(t)
	f.catalog.IsRestoring = true
	require.ErrorContains(t, f.createBackup(), "restore has not finished")
}

func TestRestoreWaitsForAFullLeavingVoterOnlyIfItHasAReplacement(t *testing.T) {
	f, problems := startFakeNode(t), []string{health.ProblemDiskFull}
	r := &restoration{cluster: f.cluster}
	voters := map[ids.Node]*node.ReplicaReport{0: {}, 1: {Gaps: []segment.Range{{End: 10}}}}
	leaving := api.Node{Node: controller.Node{ID: 1, State: controller.NodeDecommissioning}, IsAlive: true, Problems: problems}
	replacement := controller.Node{ID: 2, State: controller.NodeActive}
	f.hasDiskProblem = true
	for _, unusable := range []api.Node{
		{Node: replacement},
		{Node: replacement, IsAlive: true, Problems: problems},
		{Node: replacement, IsAlive: true, Problems: []string{"segment write failed"}},
	} {
		f.otherNodes = []api.Node{leaving, unusable}
		require.ErrorContains(t, r.checkFreeSpace(t.Context(), "t:0", voters), "node 1, whose disk is full")
	}
	f.otherNodes = []api.Node{leaving, {Node: replacement, IsAlive: true}}
	require.NoError(t, r.checkFreeSpace(t.Context(), "t:0", voters))
}

func TestRestoreWaitsForAGroupThatAnOutdatedCatalogLacks(t *testing.T) {
	f := startFakeNode(t)
	r := &restoration{
		Backup: &Backup{manifest: &manifest{Groups: map[ids.Group]*groupCopy{2: {}}}}, cluster: f.cluster, progress: discardedProgress{},
		awaitedGroups: []controller.Group{{ID: 2, Topic: "t"}},
	}
	isDone, err := r.pollReplicas(t.Context(), map[*groupCopy]bool{})
	require.False(t, isDone)
	require.True(t, f.cluster.IsTransient(err))
}
