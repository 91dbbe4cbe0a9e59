package compaction

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"

	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// A key file caches the 64-bit hash prefixes of one extent's keys, so that a later job can tell without
// reading the extent that nothing in it is replaced. It is never synced: a chunk that fails verification
// only makes the job read the extent. Chunks start every chunkBytes; each is, in little-endian order:
//
//	0 CRC-32C of the rest (4)   4 version   5 last-chunk flag   6 zero (2)   8 prefix count (4)
//	12 chunk index (4)   16 extent start   24 extent end   32 fingerprint   40 first tombstone offset
//	48 prefixes
const (
	keyFileVersion   = 1
	chunkBytes       = 128 << 10
	chunkHeaderBytes = 48
	maxChunkPrefixes = (chunkBytes - chunkHeaderBytes) / 8
	noTombstone      = math.MaxInt64
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

type keyChunk struct {
	index           int
	isLast          bool
	firstTombstone  int64 // of this and the earlier chunks
	encodedPrefixes []byte
}

func appendIdentity(destination []byte, extent *segment.Extent, chunkIndex int) []byte {
	destination = binary.LittleEndian.AppendUint32(destination, uint32(chunkIndex))
	destination = binary.LittleEndian.AppendUint64(destination, uint64(extent.Start))
	destination = binary.LittleEndian.AppendUint64(destination, uint64(extent.End))
	return binary.LittleEndian.AppendUint64(destination, extent.Fingerprint)
}

func (c *keyChunk) encode(extent *segment.Extent) []byte {
	buffer := vfs.NewBuffer(chunkHeaderBytes + len(c.encodedPrefixes))
	buffer[4] = keyFileVersion
	if c.isLast {
		buffer[5] = 1
	}
	encoded := binary.LittleEndian.AppendUint32(buffer[:8], uint32(len(c.encodedPrefixes)/8))
	encoded = binary.LittleEndian.AppendUint64(appendIdentity(encoded, extent, c.index), uint64(c.firstTombstone))
	encoded = append(encoded, c.encodedPrefixes...)
	binary.LittleEndian.PutUint32(buffer, crc32.Checksum(encoded[4:], castagnoliTable))
	return buffer
}

func decodeKeyChunk(data []byte, extent *segment.Extent, index int) (keyChunk, error) {
	if len(data) >= chunkHeaderBytes {
		end := chunkHeaderBytes + 8*int(binary.LittleEndian.Uint32(data[8:]))
		if end <= len(data) && binary.LittleEndian.Uint32(data) == crc32.Checksum(data[4:end], castagnoliTable) &&
			data[4] == keyFileVersion && string(data[12:40]) == string(appendIdentity(nil, extent, index)) {
			return keyChunk{index, data[5] != 0, int64(binary.LittleEndian.Uint64(data[40:])), data[chunkHeaderBytes:end]}, nil
		}
	}
	return keyChunk{}, fmt.Errorf("%w: chunk %d of %s is invalid or describes other data", vfs.ErrDamaged, index, extent.KeysPath)
}

func readKeyChunk(fs vfs.FS, extent *segment.Extent, index int, usage *vfs.Usage) (keyChunk, error) {
	file, err := fs.Open(extent.KeysPath, vfs.Existing)
	if err != nil {
		return keyChunk{}, err
	}
	buffer := vfs.NewBuffer(chunkBytes)
	size, err := file.ReadAt(buffer, int64(index)*chunkBytes)
	usage.ReadBytes += int64(size)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return keyChunk{}, err
	}
	return decodeKeyChunk(buffer[:size], extent, index)
}

// keyFileWriter builds a key file while its extent is read. After an error, such as a full disk, it writes
// nothing more, which leaves the file without a last chunk.
type keyFileWriter struct {
	fs     vfs.FS
	extent *segment.Extent
	chunk  keyChunk
	err    error
}

func newKeyFileWriter(fs vfs.FS, extent *segment.Extent) *keyFileWriter {
	return &keyFileWriter{fs: fs, extent: extent, chunk: keyChunk{firstTombstone: noTombstone}}
}

func (w *keyFileWriter) addKey(prefix uint64, offset int64, isTombstone bool, usage *vfs.Usage) {
	if len(w.chunk.encodedPrefixes) == 8*maxChunkPrefixes {
		w.writeChunk(false, usage)
	}
	w.chunk.encodedPrefixes = binary.LittleEndian.AppendUint64(w.chunk.encodedPrefixes, prefix)
	if isTombstone {
		w.chunk.firstTombstone = min(w.chunk.firstTombstone, offset)
	}
}

func (w *keyFileWriter) writeChunk(isLast bool, usage *vfs.Usage) {
	w.chunk.isLast = isLast
	var file vfs.File
	if w.err == nil {
		file, w.err = w.fs.Open(w.extent.KeysPath, vfs.Create)
	}
	if w.err == nil {
		size, err := file.WriteAt(w.chunk.encode(w.extent), int64(w.chunk.index)*chunkBytes)
		usage.WrittenBytes += int64(size)
		w.err = errors.Join(err, file.Close())
	}
	w.chunk.index++
	w.chunk.encodedPrefixes = w.chunk.encodedPrefixes[:0]
}
