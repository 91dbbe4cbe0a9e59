package compaction

import (
	"errors"
	"fmt"
	"hash/crc32"

	"pacelog/internal/storage/vfs"
)

// spillFile is a temporary file of chunks. It is never synced, and only memory says where its chunks are.
type spillFile struct {
	fs   vfs.FS
	path string
	file vfs.File // nil until the first write
	size int64
}

type spilledChunk struct {
	position int64
	size     int32
	checksum uint32
}

func (f *spillFile) writeChunk(data []byte, usage *vfs.Usage) (chunk spilledChunk, err error) {
	if f.file == nil {
		if f.file, err = f.fs.Open(f.path, vfs.Create); err != nil {
			return chunk, err
		}
	}
	chunk = spilledChunk{position: f.size, size: int32(len(data)), checksum: crc32.Checksum(data, castagnoliTable)}
	buffer := vfs.NewBuffer(len(data))
	copy(buffer, data)
	byteCount, err := f.file.WriteAt(buffer, f.size)
	usage.WrittenBytes += int64(byteCount)
	f.size += int64(len(buffer))
	return chunk, err
}

func (f *spillFile) readChunk(chunk spilledChunk, usage *vfs.Usage) ([]byte, error) {
	buffer := vfs.NewBuffer(int(chunk.size))
	byteCount, err := f.file.ReadAt(buffer, chunk.position)
	usage.ReadBytes += int64(byteCount)
	if err == nil && crc32.Checksum(buffer[:chunk.size], castagnoliTable) != chunk.checksum {
		err = fmt.Errorf("%w: the chunk at position %d of %s fails its checksum", vfs.ErrDamaged, chunk.position, f.path)
	} else if vfs.IsMediaError(err) { // no failure of the disk: the next pass writes a new file
		err = fmt.Errorf("%w: the chunk at position %d of %s is unreadable: %w", vfs.ErrDamaged, chunk.position, f.path, err)
	}
	return buffer[:chunk.size], err
}

// removeFile ignores errors: segment.Open removes what it cannot.
func (f *spillFile) removeFile() {
	if f.file != nil {
		_ = errors.Join(f.file.Close(), f.fs.Remove(f.path))
		f.file = nil
	}
}
