package segment_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/segment/segmenttest"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

const batchesPerWrite = 470 // about one flush

func generateJSONLog(batchCount int) *segmenttest.Log {
	log, random := &segmenttest.Log{}, rand.New(rand.NewPCG(1, 0))
	for index := range int64(batchCount) {
		value := []byte("{")
		for field := 0; len(value) < 980; field++ {
			value = fmt.Appendf(value, `"sensor_%c_reading":%d,`, 'A'+field, random.IntN(10<<(field%8)))
		}
		value[len(value)-1] = '}'
		log.Append([]batch.Record{{Timestamp: index, Key: fmt.Append(nil, "truck-", random.IntN(20)), Value: value}}, index)
	}
	return log
}

func runWithPayloads(b *testing.B, batchCount int, run func(*testing.B, *segmenttest.Log)) {
	jsonLog, randomLog := generateJSONLog(batchCount), generateLog(1, batchCount)
	b.Run("json", func(b *testing.B) { run(b, jsonLog) })
	b.Run("random", func(b *testing.B) { run(b, randomLog) })
}

// fillStore writes as a live group does, with a sync after every third write.
func fillStore(b *testing.B, log *segmenttest.Log) (store *segment.Store, total vfs.Usage) {
	store, _, err := segment.Open(vfs.NewOS(), b.TempDir(), segment.Options{ReadCache: segment.NewReadCache(8 << 20)})
	require.NoError(b, err)
	for index, batches := range slices.Collect(slices.Chunk(log.Batches, batchesPerWrite)) {
		usage, err := store.Write(newColumnarOptions(b).EncodeBlocks(batches, true))
		require.NoError(b, err)
		if total.Add(usage); index%3 == 2 {
			usage, err = store.Sync()
			require.NoError(b, err)
			total.Add(usage)
		}
	}
	return store, total
}

func BenchmarkEncodeBlocks(b *testing.B) {
	runWithPayloads(b, batchesPerWrite, func(b *testing.B, log *segmenttest.Log) {
		b.SetBytes(int64(len(log.GetBytes(segment.Range{End: log.End}))))
		var blocks []segment.Block
		for b.Loop() {
			blocks = newColumnarOptions(b).EncodeBlocks(log.Batches, true)
		}
		b.ReportMetric(float64(blocks[0].RawBytes)/float64(len(blocks[0].Encoded)), "ratio")
	})
}

func BenchmarkWriteAndSync(b *testing.B) {
	runWithPayloads(b, 120*batchesPerWrite, func(b *testing.B, log *segmenttest.Log) {
		for b.Loop() {
			store, usage := fillStore(b, log)
			estimate := store.EstimateRange(segment.Range{End: log.End})
			b.SetBytes(estimate.RawBytes)
			b.ReportMetric(float64(usage.WrittenBytes)/float64(estimate.StoredBytes), "written/block-byte")
			b.ReportMetric(float64(usage.SyncCount)/40, "syncs/Sync")
		}
	})
}

func BenchmarkRead(b *testing.B) {
	runWithPayloads(b, 120*batchesPerWrite, func(b *testing.B, log *segmenttest.Log) {
		store, _ := fillStore(b, log)
		runReads := func(name string, read func(segment.Range) (int64, vfs.Usage, error)) {
			b.Run(name, func(b *testing.B) {
				b.SetBytes(store.GetCoverage().RawBytes)
				for b.Loop() {
					var total vfs.Usage
					for unread := (segment.Range{End: log.End}); unread.Start < unread.End; {
						nextOffset, usage, err := read(unread)
						require.NoError(b, err)
						total.Add(usage)
						unread.Start = nextOffset
					}
					b.ReportMetric(float64(total.ReadBytes)/float64(store.GetCoverage().StoredBytes), "read/stored-byte")
				}
			})
		}
		for _, maxBytes := range []int{64 << 10, 256 << 10, 1 << 20} {
			runReads(fmt.Sprint("blocks/KiB=", maxBytes>>10), func(unread segment.Range) (int64, vfs.Usage, error) {
				blocks, usage, err := store.ReadBlocks(unread, maxBytes)
				require.NoError(b, err)
				return blocks[len(blocks)-1].End, usage, err
			})
			runReads(fmt.Sprint("batches/KiB=", maxBytes>>10), func(unread segment.Range) (int64, vfs.Usage, error) {
				_, nextOffset, usage, err := store.ReadBatches(unread, maxBytes)
				return nextOffset, usage, err
			})
		}
	})
}

// BenchmarkOpen uses 1,000 tiny files, which is the file count of a store of about 12 GB.
func BenchmarkOpen(b *testing.B) {
	fs, options := memfs.New(1), segment.Options{SegmentBytes: 1}
	store, _, err := segment.Open(fs, directory, options)
	require.NoError(b, err)
	for batches := range slices.Chunk(generateLog(1, 1000).Batches, 1) {
		writeAndSync(b, store, batches)
	}
	getHeapBytes := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // empties the pools
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc)
	}
	var usage vfs.Usage
	for b.Loop() {
		store, usage, err = segment.Open(fs, directory, segment.Options{})
		require.NoError(b, err)
	}
	heapBytes := getHeapBytes()
	require.NoError(b, store.Close())
	b.ReportMetric(heapBytes-getHeapBytes(), "heap-bytes")
	b.ReportMetric(float64(usage.ReadBytes), "read-bytes")
	runtime.KeepAlive(store)
}

func BenchmarkRandomRead(b *testing.B) {
	runWithPayloads(b, 120*batchesPerWrite, func(b *testing.B, log *segmenttest.Log) {
		store, _ := fillStore(b, log)
		random, readBytes := rand.New(rand.NewPCG(1, 0)), int64(0)
		for b.Loop() {
			_, _, usage, err := store.ReadBatches(segment.Range{Start: random.Int64N(log.End), End: log.End}, 1)
			require.NoError(b, err)
			readBytes += usage.ReadBytes
		}
		b.ReportMetric(float64(readBytes)/float64(b.N), "disk-B/op")
	})
}
