package segment_test

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/segment/segmenttest"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/wal"
)

const (
	commitBytes = 700e3 // 10 ms of load
	commitCount = 360
	// syncInterval is the commits after which a node has synced every store, so that its WAL stays at 63 MB.
	syncInterval = 90
	flushBytes   = 496 << 10
)

// storageDesign says where a group's share of one commit is written.
type storageDesign struct {
	name string
	// minDirectBytes, unless 0, is the share from which it is synced to the group's segment and bypasses the WAL.
	minDirectBytes int
	usesReferences bool
}

type designGroup struct {
	segmenttest.Log
	store          *segment.Store
	committedCount int // batches
	storedCount    int
}

// designRun is the storage work of one node. It is its own Locator, for which Location.End is an address.
type designRun struct {
	storageDesign
	b      *testing.B
	log    *wal.Log
	files  wal.RetainedFiles
	groups []*designGroup

	mutex sync.Mutex
	usage vfs.Usage
}

func (*designRun) GetLogID() int64 { return 1 }

func (r *designRun) AppendExtents(extents []wal.Extent, location wal.Location, length int) []wal.Extent {
	return r.files.AppendExtents(extents, int64(location.End-length), int64(length))
}

func (r *designRun) addUsage(usage vfs.Usage, err error) {
	assert.NoError(r.b, err)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.usage.Add(usage)
}

func (r *designRun) storeBatches(g *designGroup, shouldSync bool) {
	batches := g.Batches[g.storedCount:g.committedCount]
	if g.storedCount = g.committedCount; r.usesReferences {
		r.addUsage(g.store.Write(segment.Options{}.EncodeReferences(batches, r)))
	} else {
		r.addUsage(g.store.Write(segment.Options{}.EncodeBlocks(batches, false)))
	}
	if shouldSync {
		r.addUsage(g.store.Sync())
	}
}

// commitBatches makes the next batchCounts[i] batches of group i durable.
func (r *designRun) commitBatches(batchCounts []int) {
	var direct sync.WaitGroup
	defer direct.Wait()
	var payload []byte
	var logged []*segment.Batch
	for index, g := range r.groups {
		added := g.Batches[g.committedCount:][:batchCounts[index]]
		g.committedCount += len(added)
		if len(added) > 0 && r.minDirectBytes > 0 && len(added)*len(added[0].Data) >= r.minDirectBytes {
			direct.Go(func() { r.storeBatches(g, true) })
			continue
		}
		for i := range added {
			payload, logged = append(payload, added[i].Data...), append(logged, &added[i])
			added[i].Location.End = len(payload)
		}
	}
	if r.usesReferences {
		r.addUsage(retainFiles(r.log, len(payload)))
	}
	r.addUsage(r.log.Append(payload, max(r.log.GetLastSequence(), syncInterval)-syncInterval))
	r.files = r.log.GetRetainedFiles()
	for _, entry := range logged {
		entry.Location.End += int(r.log.GetLastAddress())
	}
}

// measurePhase reports the device bytes per payload byte and the throughput of run.
func (r *designRun) measurePhase(name string, run func()) {
	const totalBytes = commitBytes * commitCount
	r.usage = vfs.Usage{}
	start := time.Now()
	run()
	r.b.ReportMetric(totalBytes/1e6/time.Since(start).Seconds(), name+"-MB/s")
	r.b.ReportMetric(float64(r.usage.ReadBytes+r.usage.WrittenBytes)/totalBytes, name+"-B/B")
}

func newDesignRun(b *testing.B, design storageDesign, groupCount int) *designRun {
	r, fs, directory := &designRun{storageDesign: design, b: b}, vfs.NewOS(), b.TempDir()
	walDirectory := filepath.Join(directory, "wal")
	require.NoError(b, wal.Create(fs, walDirectory, wal.Geometry{}))
	var err error
	r.log, err = wal.Open(fs, walDirectory, nil)
	require.NoError(b, err)
	options := segment.Options{GetWALDirectory: func(int64) string { return walDirectory }}
	for index := range groupCount {
		store, _, err := segment.Open(fs, filepath.Join(directory, fmt.Sprint(index)), options)
		require.NoError(b, err)
		r.groups = append(r.groups, &designGroup{store: store})
	}
	return r
}

func (r *designRun) measureWrites(batchBytes int) {
	random, commits := rand.New(rand.NewPCG(1, 1)), make([][]int, commitCount)
	for index := range commits {
		commits[index] = make([]int, len(r.groups))
		for range commitBytes / batchBytes {
			chosen := int(float64(len(r.groups)) * random.Float64() * random.Float64())
			r.groups[chosen].AppendRandom(random, 1, segmenttest.Shape{MaxRecordCount: 1, ValueBytes: batchBytes})
			commits[index][chosen]++
		}
	}
	var commitTime time.Duration
	r.measurePhase("write", func() {
		for commitIndex, batchCounts := range commits {
			start := time.Now()
			r.commitBatches(batchCounts)
			commitTime += time.Since(start)
			for index, g := range r.groups {
				isSyncDue := (commitIndex+index)%syncInterval == 0 || commitIndex == commitCount-1
				if isSyncDue || !r.usesReferences && (g.committedCount-g.storedCount)*batchBytes >= flushBytes {
					r.storeBatches(g, isSyncDue)
				}
			}
		}
	})
	r.b.ReportMetric(float64(r.usage.SyncCount)/commitCount, "syncs/commit")
	r.b.ReportMetric(commitTime.Seconds()*1000/commitCount, "ms/commit")
}

// readGroups reads one group at a time, as a replay or a backfill does.
func (r *designRun) readGroups() {
	for _, g := range r.groups {
		for remaining := (segment.Range{End: g.End}); remaining.Start < g.End; {
			blocks, usage, err := g.store.ReadBlocks(remaining, 1<<20)
			r.addUsage(usage, err)
			remaining.Start = blocks[len(blocks)-1].End
		}
	}
}

func (r *designRun) materializeGroups() {
	jobs := make([]*segment.Materializer, len(r.groups))
	for index, g := range r.groups {
		jobs[index] = g.store.NewMaterializer(0, false)
	}
	for {
		running := slices.DeleteFunc(slices.Clone(jobs), func(job *segment.Materializer) bool { return job == nil })
		if len(running) == 0 {
			return
		}
		r.addUsage(segment.GatherReferences(running, 1<<20), nil)
		for _, job := range running {
			_, err := job.GetPendingWrite()
			require.NoError(r.b, err)
			isDone, usage, err := job.WriteStep()
			if r.addUsage(usage, err); isDone {
				index := slices.Index(jobs, job)
				jobs[index] = r.groups[index].store.NewMaterializer(0, false)
			}
		}
	}
}

// BenchmarkWriteOnce compares the designs of journal/deferred-flush.md on the disk of the temporary directory. The direct
// ones are prototypes: they could not truncate an entry that does not commit.
func BenchmarkWriteOnce(b *testing.B) {
	designs := []storageDesign{
		{name: "twice"}, {name: "direct", minDirectBytes: 1}, {name: "direct-from-32KB", minDirectBytes: 32e3},
		{name: "references", usesReferences: true},
	}
	for _, load := range []struct{ groupCount, batchBytes int }{{300, 1000}, {300, 70_000}, {8, 1000}} {
		for _, design := range designs {
			b.Run(fmt.Sprintf("groups=%d/batch=%d/%s", load.groupCount, load.batchBytes, design.name), func(b *testing.B) {
				for b.Loop() {
					r := newDesignRun(b, design, load.groupCount)
					r.measureWrites(load.batchBytes)
					r.measurePhase("read", r.readGroups)
					if design.usesReferences {
						r.measurePhase("materialize", r.materializeGroups)
					}
					require.NoError(b, r.log.Close())
				}
			})
		}
	}
}
