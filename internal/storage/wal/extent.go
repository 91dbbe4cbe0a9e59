package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"pacelog/internal/storage/vfs"
)

// Location names bytes by the sequence of their payload and the offset in it at which they end. Sequence 0 is none.
type Location struct {
	Sequence uint64
	End      int
}

// Extent is bytes of a retained file. Start and Length count only the bodies of its sectors.
type Extent struct {
	File          int
	Start, Length int64
}

// IsValid reports whether a file can contain e.
func (e Extent) IsValid() bool {
	return e.File >= 0 && e.Start >= 0 && e.Length > 0 && e.Length <= maxFileBytes-e.Start
}

// getPages returns the file offsets of the pages that contain e.
func (e Extent) getPages() (start, end int64) {
	const pageBodyBytes = pageBytes / sectorBytes * sectorBodyBytes
	return e.Start / pageBodyBytes * pageBytes, ((e.Start+e.Length-1)/pageBodyBytes + 1) * pageBytes
}

// ReadExtents appends the content of valid extents to destination. The caller verifies it. A file that is missing or
// too short returns vfs.ErrDamaged. The log may be open.
func ReadExtents(
	fileSystem vfs.FS, directory string, extents []Extent, destination []byte, usage *vfs.Usage,
) ([]byte, error) {
	reader := extentReader{remaining: extents, content: destination, usage: usage}
	for len(reader.remaining) > 0 {
		path := GetFilePath(directory, reader.remaining[0].File)
		file, err := fileSystem.Open(path, vfs.Existing)
		if err == nil {
			err = errors.Join(reader.readFile(file), file.Close())
		}
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
			err = fmt.Errorf("%w: %w", vfs.ErrDamaged, err)
		}
		if err != nil {
			return nil, fmt.Errorf("retained WAL file %s: %w", path, err)
		}
	}
	return reader.content, nil
}

type extentReader struct {
	remaining []Extent
	content   []byte
	pages     []byte
	usage     *vfs.Usage
}

// readFile consumes the first extents, as far as they are in file, with one read per run of adjacent pages.
func (r *extentReader) readFile(file vfs.File) error {
	for number := r.remaining[0].File; len(r.remaining) > 0 && r.remaining[0].File == number; {
		count, start, end := findPageRun(r.remaining)
		if int64(len(r.pages)) < end-start {
			r.pages = vfs.NewBuffer(int(end - start))
		}
		byteCount, err := file.ReadAt(r.pages[:end-start], start)
		r.usage.ReadBytes += int64(byteCount)
		if int64(byteCount) < end-start {
			return err
		}
		for _, extent := range r.remaining[:count] {
			for address, limit := extent.Start, extent.Start+extent.Length; address < limit; {
				body := r.pages[address/sectorBodyBytes*sectorBytes-start:][sectorHeaderBytes:sectorBytes]
				part := body[address%sectorBodyBytes:]
				part = part[:min(int64(len(part)), limit-address)]
				r.content, address = append(r.content, part...), address+int64(len(part))
			}
		}
		r.remaining = r.remaining[count:]
	}
	return nil
}

// findPageRun returns how many of the first extents lie in the adjacent pages from start to end.
func findPageRun(extents []Extent) (count int, start, end int64) {
	start, end = extents[0].getPages()
	for count = 1; count < len(extents) && extents[count].File == extents[0].File; count++ {
		nextStart, nextEnd := extents[count].getPages()
		if nextStart < start || nextStart > end {
			break
		}
		end = max(end, nextEnd)
	}
	return count, start, end
}
