package batch

import (
	"bytes"
	"io"
	"runtime"
	"testing"
	"testing/synctest"

	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	"github.com/stretchr/testify/require"
)

func scanAllRecords(b Batch) error { return b.VisitKeys(func(KeyedRecord) {}) }

func TestBatchesWaitOnlyForTheirOwnDecompressorPool(t *testing.T) {
	common, large := sampleRecords, []Record{{Value: make([]byte, commonOutputBytes)}}
	for poolIndex, waitingRecords := range [][]Record{common, large} {
		synctest.Test(t, func(t *testing.T) {
			others := decompressorPools[poolIndex].budget.Load().NewReservation(nil)
			require.NoError(t, others.Resize(decompressionPoolBytes))
			results := make(chan error, len(codecCases))
			for _, c := range codecCases {
				go func() { results <- scanAllRecords(c.build(waitingRecords)) }()
				synctest.Wait()
				if poolIndex > 0 {
					require.NoError(t, scanAllRecords(c.build(common)))
				}
			}
			require.Len(t, results, 1, "only the uncompressed batch needs no memory")
			others.Release()
			for range codecCases {
				require.NoError(t, <-results)
			}
		})
	}
}

// libzstd declares a window of 128 MiB at level 22 if it does not know the size of its input, as in the Java client.
func TestZstdWindowIsAcceptedAndNotAllocated(t *testing.T) {
	for _, windowLog := range []byte{27, 31} {
		b := codecCase{codec: codecZstd, compress: func(data []byte) []byte {
			var frame bytes.Buffer
			writer, err := zstd.NewWriter(&frame, zstd.WithEncoderConcurrency(1))
			require.NoError(t, err)
			_, err = writer.Write(data)
			require.NoError(t, err)
			require.NoError(t, writer.Flush()) // the header then has a window and no content size
			require.NoError(t, writer.Close())
			const windowDescriptorPosition = 5
			frame.Bytes()[windowDescriptorPosition] = (windowLog - 10) << 3
			return frame.Bytes()
		}}.build(sampleRecords)
		var header zstd.Header
		require.NoError(t, header.Decode(b[HeaderBytes:]))
		require.Equal(t, uint64(1)<<windowLog, header.WindowSize)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		require.Equal(t, sampleRecords, listRecords(t, b))
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(commonOutputBytes+decoderStateBytes))
	}
}

func TestEveryLZ4BlockSizeIsAcceptedAndReserved(t *testing.T) {
	records := []Record{{Value: bytes.Repeat([]byte("telemetry"), 600_000)}}
	for _, blockSize := range []lz4.BlockSize{lz4.Block64Kb, lz4.Block256Kb, lz4.Block1Mb, lz4.Block4Mb} {
		b := codecCase{codec: codecLZ4, compress: compressStream(func(w io.Writer) io.WriteCloser {
			writer := lz4.NewWriter(w)
			require.NoError(t, writer.Apply(lz4.BlockSizeOption(blockSize), lz4.BlockChecksumOption(true)))
			return writer
		})}.build(records)
		require.Equal(t, records, listRecords(t, b))
		require.Equal(t, decoderStateBytes+2*int(blockSize), getDecoderBytes(codecLZ4, b[HeaderBytes:]))
	}
}

func TestRecordsThatFillAnOutputBufferExactlyAreRead(t *testing.T) {
	overheadBytes := len(Build([]Record{{Value: make([]byte, commonOutputBytes)}})) - HeaderBytes - commonOutputBytes
	for _, c := range codecCases {
		for excessBytes := -1; excessBytes <= 1; excessBytes++ {
			records := []Record{{Value: make([]byte, commonOutputBytes-overheadBytes+excessBytes)}}
			require.NoError(t, scanAllRecords(c.build(records)), c.name)
		}
	}
}
