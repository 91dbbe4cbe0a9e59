package segment

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

// repairChecksum lets a mutation reach the code behind the checksum.
func repairChecksum(data []byte) []byte {
	data = bytes.Clone(data)
	if end := len(data) - checksumBytes; end >= 0 {
		binary.LittleEndian.PutUint32(data[end:], crc32.Checksum(data[:end], castagnoliTable))
	}
	return data
}

func encodeSampleBlock(compress bool) Block {
	var batches []Batch
	for offset := range int64(3) {
		data := batch.Build([]batch.Record{{Key: []byte("key"), Value: make([]byte, 50)}})
		data.SetPosition(offset, 1)
		batches = append(batches, Batch{Data: data})
	}
	return Options{}.EncodeBlocks(batches, compress)[0]
}

func encodeSampleHeader() []byte {
	block, stored, slot := encodeSampleBlock(false), newLayout(0, 0), make([]byte, vfs.Alignment)
	stored.addBlock(&block, dataPosition, Options{}.applyDefaults())
	(&header{layout: stored, pendingPosition: dataPosition}).encode(slot)
	return slot
}

func TestLargestHeaderFitsOneSlot(t *testing.T) {
	largest := header{layout: &layout{spans: make([]span, maxSpanCount)}}
	for _, field := range largest.listFields(headerVersion) {
		*field = math.MinInt64
	}
	for index := range largest.spans {
		largest.spans[index] = span{math.MaxInt64, maxFileBytes, maxFileBytes, math.MinInt64, math.MinInt64}
	}
	require.NotPanics(t, func() { largest.encode(make([]byte, vfs.Alignment)) })
}

func TestNewerFormatsAreRefused(t *testing.T) {
	block := encodeSampleBlock(false).Encoded
	block[0]++
	_, err := DecodeBlocks(repairChecksum(block))
	require.ErrorIs(t, err, vfs.ErrNewerFormat)

	fs, slot := memfs.New(1), encodeSampleHeader()
	slot[len(headerMagic)] = headerVersion + 1
	require.NoError(t, useFile(fs, "/0000000000.seg", vfs.Create, &vfs.Usage{}, func(file dataFile) error {
		return file.write(append(vfs.NewBuffer(vfs.Alignment)[:0], repairChecksum(slot)...), 0)
	}))
	_, _, err = Open(fs, "/", Options{})
	require.ErrorIs(t, err, vfs.ErrNewerFormat)
	require.Len(t, fs.ListFiles(), 1)

	fs = memfs.New(1)
	require.NoError(t, vfs.WriteSmallFile(fs, "/manifest", []byte{manifestVersion + 1}))
	_, _, err = Open(fs, "/", Options{})
	require.ErrorIs(t, err, vfs.ErrNewerFormat)
}

func FuzzDecodeBlocks(f *testing.F) {
	f.Add(encodeSampleBlock(false).Encoded)
	f.Add(encodeSampleBlock(true).Encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		blocks, _ := DecodeBlocks(repairChecksum(data))
		for _, block := range blocks {
			if raw, err := block.AppendBatches(nil); err == nil {
				require.Len(t, raw, block.RawBytes)
				trimmed, err := block.trim(Range{block.End - 1, block.End})
				require.NoError(t, err)
				_, err = DecodeBlocks(trimmed.Encoded)
				require.NoError(t, err)
			}
		}
	})
}

// FuzzOpenSegment opens and reads a file whose header is arbitrary but passes its checksum.
func FuzzOpenSegment(f *testing.F) {
	f.Add(bytes.TrimRight(encodeSampleHeader()[:100], "\x00"))
	f.Fuzz(func(t *testing.T, headerPrefix []byte) {
		content, fs := vfs.NewBuffer(dataPosition+vfs.Alignment), memfs.New(1)
		copy(content[:vfs.Alignment], headerPrefix)
		copy(content, repairChecksum(content[:vfs.Alignment]))
		copy(content[dataPosition:], encodeSampleBlock(false).Encoded)
		require.NoError(t, useFile(fs, "/0000000000.seg", vfs.Create, &vfs.Usage{}, func(file dataFile) error { return file.write(content, 0) }))
		store, _, err := Open(fs, "/", Options{})
		if err != nil {
			require.ErrorIs(t, err, vfs.ErrNewerFormat)
			return
		}
		for _, held := range store.GetCoverage().Written {
			if _, _, _, err = store.ReadBatches(held, 1<<20); err != nil {
				require.ErrorIs(t, err, vfs.ErrDamaged)
			}
		}
	})
}

func FuzzDecodeManifest(f *testing.F) {
	f.Add((&manifest{nextID: 1, entries: []manifestEntry{{served: Range{1, 2}, summary: summary{Range: Range{0, 3}, endPosition: 9000}}}}).encode())
	f.Fuzz(func(t *testing.T, content []byte) {
		if decoded, err := decodeManifest(content); err == nil {
			again, err := decodeManifest(decoded.encode())
			require.NoError(t, err)
			require.Equal(t, decoded, again)
		}
	})
}
