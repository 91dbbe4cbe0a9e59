package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/node/transactions"
	"pacelog/internal/storage/segment"
)

const blockLength = 10

type discardedProgress struct{}

func (discardedProgress) StartPhase(string, int64) {}
func (discardedProgress) AddBytes(int64)           {}

// fakeNode leads all groups, which share one log, and returns one empty block per read.
type fakeNode struct {
	t       *testing.T
	path    string
	cluster *Cluster

	mutex                       sync.Mutex
	catalog                     api.BackupCatalog
	forgotten                   api.ForgottenGroups
	otherGroups                 []api.Group
	unreachablePeers            []ids.Node
	otherNodes                  []api.Node
	hasDiskProblem              bool
	offsets                     segment.Range
	compactionPoint, purgePoint int64
	lostRanges                  []segment.Range
	lostSettings                *node.ExportedSettings
	isForked                    bool
	compactedThrough            int64
	unstableOffsetCount         int64
	minDeletionAgeMillis        *int64
	blockRawBytes               int // unless 0, blocks hold a record of about this size
	options                     CreateOptions
	group                       api.GroupDetail
	beforeRead                  func(offset int64) error
	listCommits                 func(transactions.CommitQuery) any
	beforeSnapshot              func(id string) error
	transactions                []transactions.Description
	snapshotRequestCount        int
	maxBatchLength              int      // of a response; 0 means no limit, and -1 a node without batches
	reads                       []string // "GROUP@OFFSET"
}

func newTopic(name string, groups ...ids.Group) controller.Topic {
	return controller.Topic{Name: name, ID: [16]byte{byte(groups[0])}, Groups: groups}
}

func startFakeNode(t *testing.T) *fakeNode {
	f := &fakeNode{t: t, path: filepath.Join(t.TempDir(), "backup"), offsets: segment.Range{End: 30}}
	f.catalog = api.BackupCatalog{Cluster: 1, Export: controller.Export{Topics: []controller.Topic{newTopic("t", 2)}, NextGroup: 10}}
	mux := http.NewServeMux()
	for path, serve := range map[string]func(*http.Request) any{
		"/nodes": func(*http.Request) any { return api.Nodes{Nodes: append([]api.Node{{IsAlive: true}}, f.otherNodes...)} },
		"/groups": func(*http.Request) any {
			return api.Groups{Groups: append([]api.Group{f.group.Group}, f.otherGroups...)}
		},
		"/forgotten-groups":          func(*http.Request) any { return f.forgotten },
		"/groups/{id}":               f.describeGroup,
		"/backup/catalog":            func(*http.Request) any { return f.catalog },
		"/backup/groups/{id}/blocks": f.readBlocks,
		"/nodes/{id}/report": func(request *http.Request) any {
			return node.Report{HasDiskProblem: f.hasDiskProblem, UnreachablePeers: f.unreachablePeers}
		},
		"/backup/groups/{id}/commits": func(request *http.Request) any {
			var query transactions.CommitQuery
			if err := json.NewDecoder(request.Body).Decode(&query); err != nil {
				return err
			}
			return f.listCommits(query)
		},
		"/backup/groups/{id}/snapshot": func(request *http.Request) any {
			f.snapshotRequestCount++
			return f.takeSnapshot(request.PathValue("id"))
		},
		"/backup/snapshots": f.takeSnapshotBatch,
	} {
		mux.HandleFunc(api.PathPrefix+path, func(w http.ResponseWriter, request *http.Request) {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			response := serve(request)
			if _, isError := response.(error); isError {
				w.WriteHeader(http.StatusConflict)
			}
			if content, isBinary := response.(*api.Binary); isBinary {
				_, _ = w.Write(*content)
			} else {
				_ = json.NewEncoder(w).Encode(response)
			}
		})
	}
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	client := api.NewClient(server.URL, server.Client())
	f.cluster = &Cluster{Client: client, Timeout: time.Minute, Connect: func(string) (*api.Client, error) { return client, nil }}
	f.cluster.IsTransient = func(err error) bool {
		refusal, isRefusal := errors.AsType[*api.Error](err)
		return isRefusal && refusal.Code == api.CodeUnavailable
	}
	return f
}

func (f *fakeNode) takeSnapshot(id string) any {
	if f.beforeSnapshot != nil {
		if err := f.beforeSnapshot(id); err != nil {
			return err
		}
	}
	return &node.Snapshot{Transactions: f.transactions, Cluster: 1, Offsets: f.offsets, State: fmt.Append(nil, f.offsets), ContinuesEarlier: !f.isForked, CompactedThrough: f.compactedThrough, LostRanges: f.lostRanges, LostSettings: f.lostSettings, MinDeletionAgeMillis: f.minDeletionAgeMillis, UnstableOffsetCount: f.unstableOffsetCount}
}

func (f *fakeNode) takeSnapshotBatch(request *http.Request) any {
	f.snapshotRequestCount++
	if f.maxBatchLength < 0 {
		return &api.Error{Code: string(controller.CodeNotFound), Message: "no admin endpoint"}
	}
	var body api.SnapshotBatchRequest
	if err := json.NewDecoder(request.Body).Decode(&body); err != nil {
		return err
	}
	var batch api.SnapshotBatch
	for _, group := range body.Groups {
		result := f.takeSnapshot(fmt.Sprint(group.ID))
		snapshot, isSnapshot := result.(*node.Snapshot)
		if !isSnapshot {
			return result
		}
		if batch.Snapshots = append(batch.Snapshots, snapshot); len(batch.Snapshots) == f.maxBatchLength {
			break
		}
	}
	return batch
}

func (f *fakeNode) describeGroup(*http.Request) any {
	if len(f.catalog.Topics) == 0 {
		return &api.Error{Code: string(controller.CodeNotFound), Message: "deleted"}
	}
	return f.group
}

func (f *fakeNode) readBlocks(request *http.Request) any {
	var body api.BlocksRequest
	if err := json.NewDecoder(request.Body).Decode(&body); err != nil {
		return err
	}
	start := body.Offsets.Start
	if f.beforeRead != nil {
		if err := f.beforeRead(start); err != nil {
			return err
		}
	}
	f.reads = append(f.reads, fmt.Sprintf("%s@%d", request.PathValue("id"), start))
	// An empty block's compaction point is its end.
	block := segment.EncodeEmptyBlock(segment.Range{Start: start, End: max(start+blockLength, f.compactionPoint)}, 1)
	if f.blockRawBytes > 0 {
		block = newFilledBlock(start-start%blockLength, f.blockRawBytes)
	}
	return api.EncodeSnapshotBlocks(&node.SnapshotBlocks{
		Blocks: []segment.Block{block}, CleanPoint: max(f.purgePoint, f.compactedThrough), PurgePoint: f.purgePoint,
	})
}

// runAtOffset runs change before the next read of offset, which fails with its error.
func (f *fakeNode) runAtOffset(offset int64, change func() error) {
	f.beforeRead = func(start int64) error {
		if start != offset {
			return nil
		}
		f.beforeRead = nil
		return change()
	}
}

func (f *fakeNode) createBackup() error {
	f.reads = nil
	_, err := Create(f.t.Context(), f.cluster, f.path, f.options, discardedProgress{})
	return err
}

func verifyBackup(ctx context.Context, path string) (*manifest, error) {
	opened, err := Open(path)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	_, err = opened.Verify(ctx, discardedProgress{})
	return opened.manifest, err
}

func (f *fakeNode) requireBackup(expectedReads ...string) *manifest {
	f.t.Helper()
	require.NoError(f.t, f.createBackup())
	require.Equal(f.t, expectedReads, f.reads)
	m, err := verifyBackup(f.t.Context(), f.path)
	require.NoError(f.t, err)
	return m
}

func (f *fakeNode) listFiles() []string {
	paths, err := filepath.Glob(filepath.Join(f.path, groupsName, "*", "*"))
	require.NoError(f.t, err)
	return append(paths, filepath.Join(f.path, manifestName))
}

func TestIncrementalBackup(t *testing.T) {
	everything := []string{"2@0", "2@10", "2@20", "2@30"}
	for name, test := range map[string]struct {
		change        func(*fakeNode)
		expectedReads []string
		fileCount     int
	}{
		"appends":                     {func(*fakeNode) {}, []string{"2@30"}, 4},
		"purge of copied offsets":     {func(f *fakeNode) { f.purgePoint = 30 }, []string{"2@30"}, 4},
		"purge of uncopied offsets":   {func(f *fakeNode) { f.purgePoint = 31 }, append([]string{"2@30"}, everything...), 4},
		"recovery that reuses offset": {func(f *fakeNode) { f.isForked, f.options.DiscardsLostRecords = true, true }, everything, 4},
		"retention":                   {func(f *fakeNode) { f.offsets = segment.Range{Start: 50, End: 60} }, []string{"2@50"}, 4},
		"topic deletion":              {func(f *fakeNode) { f.catalog.Topics = nil }, nil, 2},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFakeNode(t)
			f.requireBackup(everything[:3]...)
			f.offsets.End = 40
			test.change(f)
			f.requireBackup(test.expectedReads...)
			require.Len(t, f.listFiles(), test.fileCount)
		})
	}
}

func TestPurgeDuringTheCopyRestartsTheGroup(t *testing.T) {
	f := startFakeNode(t)
	f.runAtOffset(10, func() error { f.purgePoint = 25; return nil })
	f.requireBackup("2@0", "2@10", "2@0", "2@10", "2@20")
}

func TestPrefixReachesItsCompactionPoint(t *testing.T) {
	f := startFakeNode(t)
	f.runAtOffset(20, func() error { f.compactionPoint, f.offsets.End = 40, 50; return nil })
	require.Equal(t, int64(50), f.requireBackup("2@0", "2@10", "2@20", "2@40").Groups[2].Offsets.End)
}

func TestOffsetsComeFirstAndAddedGroupsLast(t *testing.T) {
	f := startFakeNode(t)
	f.offsets.End = blockLength
	f.catalog.Topics = append(f.catalog.Topics, newTopic(controller.OffsetsTopic, 3))
	f.beforeRead = func(int64) error {
		if len(f.reads) == 1 {
			f.catalog.Topics = []controller.Topic{newTopic("t", 2, 4), newTopic(controller.OffsetsTopic, 3), newTopic("later", 5)}
		}
		return nil
	}
	require.Len(t, f.requireBackup("3@0", "2@0", "4@0").Groups, 3)
}

func TestTopicDeletedDuringTheCopyIsLeftOut(t *testing.T) {
	f := startFakeNode(t)
	f.runAtOffset(10, func() error { f.catalog.Topics = nil; return newTransientError("no replica") })
	require.Empty(t, f.requireBackup("2@0").Groups)
}

func TestInterruptedCreateKeepsThePreviousBackupAndContinues(t *testing.T) {
	f := startFakeNode(t)
	previous := f.requireBackup("2@0", "2@10", "2@20")
	f.offsets = segment.Range{Start: 100, End: 130}
	f.runAtOffset(120, func() error { return &api.Error{Message: "injected"} })
	require.ErrorContains(t, f.createBackup(), "copy group t:0: injected")
	current, err := verifyBackup(t.Context(), f.path)
	require.NoError(t, err)
	require.Equal(t, previous, current)
	f.requireBackup("2@120")
}

func TestDamageIsNamedAndRepaired(t *testing.T) {
	f := startFakeNode(t)
	require.NoError(t, f.createBackup())
	for _, path := range f.listFiles() {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		flipped := slices.Clone(content)
		flipped[len(flipped)/2] ^= 1
		for _, damaged := range [][]byte{flipped, content[:len(content)-1], nil} {
			require.NoError(t, os.Remove(path))
			if damaged != nil {
				require.NoError(t, os.WriteFile(path, damaged, 0o600))
			}
			_, err = verifyBackup(t.Context(), f.path)
			require.ErrorContains(t, err, path)
			if filepath.Base(path) == manifestName && damaged != nil {
				require.ErrorIs(t, f.createBackup(), ErrDamaged)
				require.NoError(t, os.Remove(path))
			}
			require.NoError(t, f.createBackup())
			_, err = verifyBackup(t.Context(), f.path)
			require.NoError(t, err)
		}
	}
}

func TestCreateRefusesAnotherClusterAndAnOpenBackup(t *testing.T) {
	f := startFakeNode(t)
	require.NoError(t, f.createBackup())
	opened, err := Open(f.path)
	require.NoError(t, err)
	require.ErrorContains(t, f.createBackup(), "is locked")
	require.NoError(t, opened.Close())
	f.catalog.Cluster = 2
	require.ErrorContains(t, f.createBackup(), "holds a backup of cluster 0000000000000001")
}
