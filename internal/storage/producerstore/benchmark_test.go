package producerstore

import (
	"errors"
	"fmt"
	"path"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/vfs"
)

// countingHost adds up the disk work of all jobs.
type countingHost struct {
	*testReplica
	usage vfs.Usage
}

func (h *countingHost) StartJob(job iosched.Job) { h.SubmitJob(job) }

func (h *countingHost) SubmitJob(job iosched.Job) {
	h.scheduler.After(0, func() {
		h.usage.Add(job.Run())
		job.Done()
	})
}

func getHeapBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkNode fills the stores of 100 replicas on the real disk, as many small evictions would, and then looks up
// producers. One operation is a million producers, which take about 60 MB: use -benchtime 50x.
func BenchmarkNode(b *testing.B) {
	const replicaCount, evictionLength, lookupCount = 100, 1000, 10_000
	const valueBytes = 30 // a Kafka producer with one append
	host := &countingHost{testReplica: newTestReplicas(b, 1, 1)[0]}
	budget, root := &Budget{MaxFilterBytes: 64 << 20}, b.TempDir()
	producerCount := int64(b.N) * 1_000_000
	perReplica := producerCount / replicaCount
	newID := func(index int64) Key { return Key{ID: 20_000<<48 + index} }
	heapBefore := getHeapBytes()
	stores := make([]Store, replicaCount)
	for index := range stores {
		s := &stores[index]
		s.Start(host, budget, vfs.NewOS(), path.Join(root, fmt.Sprint(index)))
		for number := range perReplica / evictionLength {
			records := make([]Record, evictionLength)
			for i := range records {
				offset := number*evictionLength + int64(i)
				records[i] = Record{Key: newID(offset), Time: 1.8e12, Offset: offset, Value: make([]byte, valueBytes)}
			}
			s.AddEviction(number, records, false)
			s.startWork()
			host.waitUntil(s.isIdle)
		}
	}
	var storedBytes int64
	for index := range stores {
		storedBytes += stores[index].GetStatus().StoredBytes
	}
	b.ReportMetric((getHeapBytes()-heapBefore)/(1<<20), "heap-MiB")
	b.ReportMetric(float64(storedBytes)/float64(producerCount), "disk-B/producer")
	b.ReportMetric(float64(host.usage.WrittenBytes)/float64(storedBytes), "write-amplification")
	for name, firstIndex := range map[string]int64{"known": 0, "new": perReplica} {
		host.usage = vfs.Usage{}
		start := time.Now()
		for index := range lookupCount {
			key := newID(firstIndex + host.random.Int64N(perReplica))
			var record *Record
			host.waitUntil(func() bool {
				var err error
				record, err = stores[index%replicaCount].FindRecord(key)
				return !errors.Is(err, ErrLoading)
			})
			require.Equal(b, firstIndex == 0, record != nil)
		}
		b.ReportMetric(float64(time.Since(start).Microseconds())/lookupCount, "µs/"+name)
		b.ReportMetric(float64(host.usage.ReadBytes)/blockBytes/lookupCount, "reads/"+name)
	}
}
