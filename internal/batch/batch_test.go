package batch

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"
	"testing"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"
)

var sampleRecords = []Record{
	{Offset: 0, Timestamp: 1000, Key: []byte("a"), Value: bytes.Repeat([]byte("x"), 1000), Headers: []Header{{"h", []byte("v")}, {"", nil}}},
	{Offset: 1, Timestamp: 3000, Key: []byte{}, Value: nil},
	{Offset: 2, Timestamp: 500, Key: []byte("c"), Value: []byte{}},
}

type codecCase struct {
	name     string
	codec    byte
	compress func([]byte) []byte
}

func compressStream(newWriter func(io.Writer) io.WriteCloser) func([]byte) []byte {
	return func(data []byte) []byte {
		var buffer bytes.Buffer
		writer := newWriter(&buffer)
		_, _ = writer.Write(data)
		_ = writer.Close()
		return buffer.Bytes()
	}
}

var codecCases = []codecCase{
	{"none", codecNone, func(data []byte) []byte { return data }},
	{"gzip", codecGzip, compressStream(func(w io.Writer) io.WriteCloser { return gzip.NewWriter(w) })},
	{"snappy", codecSnappy, func(data []byte) []byte { return snappy.Encode(nil, data) }},
	{"xerial", codecSnappy, func(data []byte) []byte {
		framed := []byte(xerialMagic + "\x00\x00\x00\x01\x00\x00\x00\x01")
		for chunk := range slices.Chunk(data, len(data)/3+1) {
			block := snappy.Encode(nil, chunk)
			framed = append(binary.BigEndian.AppendUint32(framed, uint32(len(block))), block...)
		}
		return framed
	}},
	{"lz4", codecLZ4, compressStream(func(w io.Writer) io.WriteCloser { return lz4.NewWriter(w) })},
	{"zstd", codecZstd, compressStream(func(w io.Writer) io.WriteCloser {
		writer, _ := zstd.NewWriter(w, zstd.WithEncoderConcurrency(1))
		return writer
	})},
}

func (c codecCase) build(records []Record) Batch {
	plain := Build(records)
	b := append(plain[:HeaderBytes:HeaderBytes], c.compress(plain[HeaderBytes:])...)
	b[attributesPosition+1] = c.codec
	b.finishHeader(b.GetRecordCount(), b.GetMaxTimestamp())
	return b
}

func listRecords(t testing.TB, b Batch) (records []Record) {
	require.NoError(t, b.VisitRecords(func(record *Record) bool {
		copied := *record
		copied.Key, copied.Value, copied.Headers = bytes.Clone(record.Key), bytes.Clone(record.Value), nil
		for _, header := range record.Headers {
			copied.Headers = append(copied.Headers, Header{header.Key, bytes.Clone(header.Value)})
		}
		records = append(records, copied)
		return true
	}))
	return records
}

func TestEveryCodec(t *testing.T) {
	for _, c := range codecCases {
		t.Run(c.name, func(t *testing.T) {
			b := c.build(sampleRecords)
			_, err := Validate(b, true)
			require.NoError(t, err)
			require.Equal(t, sampleRecords, listRecords(t, b))

			truncated := bytes.Clone(b[:len(b)-10])
			Batch(truncated).finishHeader(3, 3000)
			_, err = Validate(truncated, false)
			require.ErrorIs(t, err, ErrInvalidRecord)

			_, err = Validate(c.build([]Record{{Key: []byte("k"), Value: make([]byte, MaxDecompressedBytes)}}), false)
			require.ErrorIs(t, err, ErrTooLarge)

			_, err = Validate(c.build([]Record{{Value: []byte("v")}}), true)
			require.ErrorContains(t, err, "has no key")
		})
	}
}

func TestBuildMatchesIndependentDecoder(t *testing.T) {
	b := Build(sampleRecords)
	b.SetPosition(40, 7)
	var decoded kmsg.RecordBatch
	require.NoError(t, decoded.ReadFrom(b))
	require.Equal(t, kmsg.RecordBatch{
		FirstOffset: 40, Length: int32(len(b) - 12), PartitionLeaderEpoch: 7, Magic: 2, CRC: int32(b.GetChecksum()), LastOffsetDelta: 2,
		FirstTimestamp: 1000, MaxTimestamp: 3000, ProducerID: -1, ProducerEpoch: -1, FirstSequence: -1, NumRecords: 3, Records: b[HeaderBytes:],
	}, decoded)
	var first kmsg.Record
	require.NoError(t, first.ReadFrom(decoded.Records))
	require.Equal(t, sampleRecords[0].Value, first.Value)
	require.Equal(t, []kmsg.Header{{Key: "h", Value: []byte("v")}, {}}, first.Headers)
}

func TestValidateRefusesMalformedBatches(t *testing.T) {
	setByte := func(position int, value byte) func(Batch) Batch {
		return func(b Batch) Batch {
			b[position] = value
			binary.BigEndian.PutUint32(b[17:], b.computeChecksum())
			return b
		}
	}
	for name, c := range map[string]struct {
		change   func(Batch) Batch
		expected error
	}{
		"empty":               {func(Batch) Batch { return nil }, ErrCorrupt},
		"truncated":           {func(b Batch) Batch { return b[:len(b)-1] }, ErrCorrupt},
		"flipped bit":         {func(b Batch) Batch { b[100] ^= 1; return b }, ErrCorrupt},
		"two batches":         {func(b Batch) Batch { return append(b, b...) }, ErrInvalidRecord},
		"no records":          {func(Batch) Batch { return BuildEmpty(0, 1, 0) }, ErrInvalidRecord},
		"old magic":           {setByte(magicPosition, 1), ErrUnsupported},
		"transactional":       {setByte(22, attributeTransactional), ErrUnsupported},
		"control":             {setByte(22, attributeControl), ErrUnsupported},
		"unknown codec":       {setByte(22, 5), ErrUnsupported},
		"record count":        {setByte(60, 2), ErrInvalidRecord},
		"offset delta":        {setByte(HeaderBytes+4, 2), ErrInvalidRecord},
		"producer, no epoch":  {setByte(43, 0), ErrInvalidRecord},
		"too many headers":    {func(Batch) Batch { return Build([]Record{{Headers: make([]Header, MaxHeaderCount+1)}}) }, ErrInvalidRecord},
		"bytes after records": {func(b Batch) Batch { b = append(b, 0); b.finishHeader(3, 3000); return b }, ErrInvalidRecord},
	} {
		_, err := Validate(c.change(Build(sampleRecords)), false)
		require.ErrorIs(t, err, c.expected, name)
	}
}

func TestValidateCorrectsMaxTimestamp(t *testing.T) {
	b := Build(sampleRecords)
	b.finishHeader(3, -1)
	_, err := Validate(b, false)
	require.NoError(t, err)
	require.Equal(t, Build(sampleRecords), b)
}

func TestValidateDoesNotAllocate(t *testing.T) {
	b := Build(sampleRecords)
	require.Zero(t, testing.AllocsPerRun(100, func() { _, _ = Validate(b, true) }))
}

func TestAppendFiltered(t *testing.T) {
	filter := func(b Batch, droppedOffsets ...int64) Batch {
		filtered, err := b.AppendFiltered(nil, func(record KeyedRecord) bool { return !slices.Contains(droppedOffsets, record.Offset) })
		require.NoError(t, err)
		return filtered
	}
	for _, c := range codecCases {
		b := c.build(sampleRecords)
		copy(b[producerFieldStart:], "\x00\x00\x00\x00\x00\x00\x00\x09\x00\x02\x00\x00\x00\x05")
		b.finishHeader(3, 3000)
		b.SetPosition(0, 7)
		require.Equal(t, b, filter(b))
		require.Empty(t, filter(b, 0, 1, 2))
		filtered := filter(b, 1, 2)
		require.Equal(t, filtered, filter(filter(b, 2), 1))
		require.Equal(t, sampleRecords[:1], listRecords(t, filtered))
		require.Equal(t, filtered.computeChecksum(), filtered.GetChecksum())
		require.Equal(t, []int64{3, 7, 9, 2, 5, 1000}, []int64{
			filtered.GetNextOffset(), int64(filtered.GetLeaderEpoch()), filtered.GetProducerID(), int64(filtered.GetProducerEpoch()),
			int64(filtered.GetBaseSequence()), filtered.GetMaxTimestamp(),
		})
	}
}

func TestBuildEmptyAndSplit(t *testing.T) {
	short, long := BuildEmpty(5, 9, 3), BuildEmpty(9, math.MaxInt64, 3)
	require.Equal(t, int64(9), short.GetNextOffset())
	require.Equal(t, int64(9+math.MaxInt32), long.GetNextOffset())
	require.Empty(t, listRecords(t, short))
	require.Equal(t, []Batch{short, long}, slices.Collect(Split(slices.Concat(short, long, Build(sampleRecords)[:100]))))
}

// FuzzValidate repairs the length and checksum, so that mutations reach the codecs and the record parser.
func FuzzValidate(f *testing.F) {
	for _, c := range codecCases {
		f.Add([]byte(c.build(sampleRecords)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		data = bytes.Clone(data)
		for contained := range Split(data) {
			require.Equal(t, len(contained), contained.GetSize())
		}
		if b := Batch(data); len(b) >= HeaderBytes {
			b.finishHeader(b.GetRecordCount(), b.GetMaxTimestamp())
		}
		b := Batch(data)
		_, err := Validate(b, false)
		if err != nil {
			return
		}
		b.SetPosition(0, 0)
		records := listRecords(t, b)
		require.Len(t, records, int(b.GetOffsetCount()))
		require.Equal(t, records, listRecords(t, Build(records)))
	})
}

func BenchmarkValidate(b *testing.B) {
	for _, c := range codecCases {
		for _, recordCount := range []int{1, 100} {
			data := c.build(slices.Repeat(sampleRecords[:1], recordCount))
			b.Run(fmt.Sprintf("%s/records=%d", c.name, recordCount), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					if _, err := Validate(data, true); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
