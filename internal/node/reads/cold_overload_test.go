package reads

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/node/componenttest"
	"pacelog/internal/node/group"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

// slowStores runs one job at a time, and takes jobTime for each that reads.
type slowStores struct {
	repairedStores
	service   *Service
	jobTime   time.Duration
	queued    []func()
	readCount int
}

func (s *slowStores) GetStore(*group.Group) *segment.Store { return s.current }

func (s *slowStores) RunStoreJob(_ *group.Group, _ iosched.Class, _ int, run func(*segment.Store) (vfs.Usage, error), done func(error)) {
	s.queued = append(s.queued, func() {
		usage, err := run(s.current)
		var delay time.Duration
		if usage.ReadBytes > 0 {
			delay, s.readCount = s.jobTime, s.readCount+1
		}
		s.service.Loop.After(delay, func() {
			if s.queued = s.queued[1:]; len(s.queued) > 0 {
				s.queued[0]()
			}
			done(err)
		})
	})
	if len(s.queued) == 1 {
		s.queued[0]()
	}
}

func (s *slowStores) SuspendHungRead(*group.Group, segment.Range, int) bool { return false }

type workingDisk struct{}

func (workingDisk) GetDiskProblem() string { return "" }

// newSlowStores returns a replica with batchCount batches, each of which fills a chunk.
func newSlowStores(t *testing.T, batchCount int64, jobTime time.Duration) (*componenttest.Fixture, *slowStores, *group.Group) {
	f := componenttest.NewFixture(t)
	var batches []segment.Batch
	for offset := range batchCount {
		data := batch.Build([]batch.Record{{Value: make([]byte, coldChunkBytes*9/10)}})
		data.SetPosition(offset, 1)
		batches = append(batches, segment.Batch{Data: data})
	}
	options := f.Context.Limits.Segments
	store, _, err := segment.Open(memfs.New(1), "/store", options)
	require.NoError(t, err)
	_, err = store.WriteAndSync(options.EncodeBlocks(batches, false))
	require.NoError(t, err)
	g := f.AddReplicaWithGap(int(batchCount))
	g.RefreshGaps(store.GetCoverage())
	var service Service
	stores := &slowStores{repairedStores: repairedStores{current: store}, service: &service, jobTime: jobTime}
	service.Init(f.Context, Dependencies{Stores: stores, Health: workingDisk{}})
	return f, stores, g
}

func TestReadOnACongestedDiskReturnsItsFirstChunk(t *testing.T) {
	const batchCount, jobTime = 3, maxContinuedReadAge * 3 / 4
	f, stores, g := newSlowStores(t, batchCount, jobTime)
	f.Context.Limits.ColdReadBytes = 1 << 30
	read := stores.service.startColdRead(g, segment.Range{End: batchCount}, batchCount*coldChunkBytes)
	for range 20 {
		f.RunFor(maxContinuedReadAge / 20) // which also updates the cached time
	}
	require.True(t, read.isDone)
	require.EqualValues(t, 1, read.nextOffset)
}

func TestOverloadedDiskReadsOnlyForRequestsThatItCanAnswer(t *testing.T) {
	const batchCount, readerCount, limitBytes = 3, 60, 3 * coldChunkBytes
	for name, coldReadBytes := range map[string]int{"in the scheduler": 1 << 30, "in the queue for memory": 2 * coldChunkBytes} {
		t.Run(name, func(t *testing.T) {
			f, stores, g := newSlowStores(t, batchCount, time.Second)
			f.Context.Limits.ColdReadBytes = coldReadBytes
			service := stores.service

			isStopping, servedCount := false, 0
			var startRead func()
			startRead = func() {
				request := &Request{Groups: []GroupRead{{Position: group.Position{LogEnd: batchCount}}}, searchEnd: batchCount}
				request.Done = func() {
					if servedCount += len(request.Groups[0].Chunks); !isStopping {
						service.Loop.After(100*time.Millisecond, startRead)
					}
				}
				read := &pendingRead{service: service, request: request, parts: []readPart{{group: g}}}
				read.readColdPart(g, &request.Groups[0], coldLimits{clientBytes: limitBytes, readBytes: limitBytes, isFirst: true})
			}
			runFor := func(duration time.Duration) {
				for range duration / (100 * time.Millisecond) {
					f.RunFor(100 * time.Millisecond)
					service.expireDiskWaits()
				}
			}
			for range readerCount {
				startRead()
			}
			runFor(2 * time.Minute)
			isStopping = true
			runFor(diskWaitTimeout + time.Second)
			require.Greater(t, stores.readCount, 100)
			require.GreaterOrEqual(t, servedCount, stores.readCount*9/10)
			require.Empty(t, stores.queued)
			require.Empty(t, service.coldQueue)
		})
	}
}
