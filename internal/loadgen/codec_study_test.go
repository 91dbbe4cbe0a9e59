package loadgen

import (
	"bytes"
	"encoding/binary"
	"flag"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/delta"
)

var studyFiles = flag.String("payload-files", "", "glob of .records.zst files that BenchmarkEntryCodecs adds to its streams")

// studyCodec encodes a stream, and returns the size and a function that decodes it.
type studyCodec func(batches [][]byte) (encodedBytes int, decode func())

// BenchmarkEntryCodecs compares codecs for the batches of one group; see journal/leader-compression.md.
func BenchmarkEntryCodecs(b *testing.B) {
	codecs := []struct {
		name   string
		encode studyCodec
	}{
		{"delta", encodeWithDelta}, {"s2-dictionary", encodeWithS2}, {"zstd-dictionary", encodeWithZstd},
		{"zstd-stream", encodeAsZstdStream}, {"lz4-of-8", encodeWithLZ4},
	}
	runStream := func(name string, records []Record, recordsPerBatch int) {
		batches := buildStudyBatches(records, recordsPerBatch)
		for _, codec := range codecs {
			b.Run(name+"/"+codec.name, func(b *testing.B) {
				encodeTime, decodeTime, encodedBytes := time.Hour, time.Hour, 0
				for b.Loop() {
					start := time.Now()
					size, decode := codec.encode(batches)
					middle := time.Now()
					decode()
					encodeTime, decodeTime, encodedBytes = min(encodeTime, middle.Sub(start)), min(decodeTime, time.Since(middle)), size
				}
				b.ReportMetric(float64(len(slices.Concat(batches...)))/float64(encodedBytes), "ratio")
				b.ReportMetric(float64(encodeTime)/float64(len(batches)), "encode-ns/batch")
				b.ReportMetric(float64(decodeTime)/float64(len(batches)), "decode-ns/batch")
			})
		}
	}
	const recordCount = 2080
	telemetry := generateStudyRecords(Telemetry, recordCount)
	runStream("telemetry", telemetry, 1)
	runStream("telemetry-16", generateStudyRecords(Telemetry, 4*recordCount), 16)
	runStream("random", generateStudyRecords(Random, recordCount), 1)
	paths, err := filepath.Glob(*studyFiles)
	require.NoError(b, err)
	mixed := slices.Clone(telemetry)
	for _, path := range paths {
		content, err := readDecompressed(path)
		require.NoError(b, err)
		records, err := parseBinaryRecords(content)
		require.NoError(b, err)
		records = records[:min(len(records), recordCount)]
		runStream(strings.TrimSuffix(filepath.Base(path), ".records.zst"), records, 1)
		if records[0].Value[0] == '{' {
			mixed = append(mixed, records...)
		}
	}
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(mixed), func(i, j int) { mixed[i], mixed[j] = mixed[j], mixed[i] })
	runStream("mixed-json", mixed, 1)
}

func generateStudyRecords(payload Payload, count int) (records []Record) {
	random, workload := rand.NewPCG(1, 2), &Workload{Name: "fleet", Payload: payload, RecordBytes: 1000}
	for index := range count {
		id := recordID{key: int(random.Uint64() % 20 * 1500), sequence: uint32(index / 20)}
		identity := stamp{run: 1 << 30, id: id, scheduled: time.Duration(index) * 6667 * time.Microsecond}
		value := appendValue(nil, workload, identity, time.Unix(1.8e9, 0).Add(identity.scheduled), random)
		records = append(records, Record{Key: appendKey(nil, workload, identity.run, id), Value: value})
	}
	return records
}

// buildStudyBatches gives each key an idempotent producer.
func buildStudyBatches(records []Record, recordsPerBatch int) (batches [][]byte) {
	sequences, offset := map[string]uint32{}, int64(0)
	for chunk := range slices.Chunk(records, recordsPerBatch) {
		var converted []batch.Record
		for _, record := range chunk {
			offset++
			converted = append(converted, batch.Record{Key: record.Key, Value: record.Value, Timestamp: 1.8e12 + 7*offset})
		}
		built, key := batch.Build(converted), chunk[0].Key
		sequences[string(key)]++
		built.SetPosition(offset, 1)
		binary.BigEndian.PutUint64(built[43:], uint64(crc32.ChecksumIEEE(key)))
		binary.BigEndian.PutUint32(built[53:], sequences[string(key)])
		binary.BigEndian.PutUint32(built[17:], crc32.Checksum(built[21:], castagnoli))
		batches = append(batches, built)
	}
	return batches
}

func encodeWithDelta(batches [][]byte) (encodedBytes int, decode func()) {
	var compressor delta.Compressor
	var sent *delta.Dictionary
	encodings, dictionaries := make([][]byte, len(batches)), make([]*delta.Dictionary, len(batches))
	for i, raw := range batches {
		if encodings[i], dictionaries[i] = compressor.Compress(raw, delta.Draft{}); encodings[i] == nil {
			encodedBytes += len(raw)
		} else if encodedBytes += len(encodings[i]); dictionaries[i] != sent {
			sent = dictionaries[i]
			encodedBytes += len(sent.GetContent())
		}
	}
	return encodedBytes, func() {
		for i, encoded := range encodings {
			if encoded != nil {
				_, _ = dictionaries[i].Decode(encoded)
			}
		}
	}
}

func encodeEach(inputs [][]byte, encode func([]byte) []byte, decode func([]byte)) (int, func()) {
	encodings, encodedBytes := make([][]byte, len(inputs)), 0
	for i, raw := range inputs {
		encodings[i] = bytes.Clone(encode(raw))
		encodedBytes += len(encodings[i])
	}
	return encodedBytes, func() {
		for _, encoded := range encodings {
			decode(encoded)
		}
	}
}

func encodeWithS2(batches [][]byte) (int, func()) {
	dictionary, buffer := s2.MakeDict(slices.Concat(batches[:4]...), nil), make([]byte, 1<<20)
	//nolint:staticcheck // Only the comparison uses S2.
	return encodeEach(batches, func(raw []byte) []byte { return dictionary.Encode(buffer, raw) },
		func(encoded []byte) { _, _ = dictionary.Decode(nil, encoded) })
}

func encodeWithZstd(batches [][]byte) (int, func()) {
	content, buffer := slices.Concat(batches[:4]...), make([]byte, 0, 1<<20)
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithEncoderDictRaw(1, content))
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderDictRaw(1, content))
	return encodeEach(batches, func(raw []byte) []byte { return encoder.EncodeAll(raw, buffer) },
		func(encoded []byte) { _, _ = decoder.DecodeAll(encoded, nil) })
}

func encodeAsZstdStream(batches [][]byte) (int, func()) {
	var stream bytes.Buffer
	encoder, _ := zstd.NewWriter(&stream, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithWindowSize(64<<10))
	for _, raw := range batches {
		_, _ = encoder.Write(raw)
		_ = encoder.Flush()
	}
	return stream.Len(), func() {
		decoder, _ := zstd.NewReader(io.MultiReader(&stream), zstd.WithDecoderConcurrency(1))
		_, _ = decoder.WriteTo(io.Discard)
	}
}

func encodeWithLZ4(batches [][]byte) (int, func()) {
	var frames [][]byte
	for chunk := range slices.Chunk(batches, 8) {
		frames = append(frames, slices.Concat(chunk...))
	}
	var compressor lz4.Compressor
	buffer := make([]byte, 1<<20)
	return encodeEach(frames, func(raw []byte) []byte {
		size, _ := compressor.CompressBlock(raw, buffer)
		return buffer[:size]
	}, func(encoded []byte) { _, _ = lz4.UncompressBlock(encoded, buffer) })
}
