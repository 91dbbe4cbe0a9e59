package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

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

// ErrFileUnreadable marks an I/O error that is not limited to some pages of a retained file, and so is no bad sector.
var ErrFileUnreadable = errors.New("the file is unreadable")

// ReadExtents appends the content of valid extents to destination. The caller verifies it. A file that is missing or
// too short returns vfs.ErrDamaged. The log may be open.
func ReadExtents(
	fileSystem vfs.FS, directory string, extents []Extent, destination []byte, usage *vfs.Usage,
) ([]byte, error) {
	for len(extents) > 0 {
		count := 1
		for count < len(extents) && extents[count].File == extents[0].File {
			count++
		}
		path := GetFilePath(directory, extents[0].File)
		reads, extentCounts := planReads(extents[:count])
		if err := readPages(fileSystem, path, reads); err != nil {
			return nil, fmt.Errorf("retained WAL file %s: %w", path, err)
		}
		for index, read := range reads {
			usage.Add(vfs.Usage{ReadBytes: int64(len(read.Buffer)), RequestCount: 1})
			for _, extent := range extents[:extentCounts[index]] {
				destination = extent.appendContent(destination, read)
			}
			extents = extents[extentCounts[index]:]
		}
	}
	return destination, nil
}

// planReads returns one read per run of adjacent pages, and the number of extents in each.
func planReads(extents []Extent) (reads []vfs.Read, extentCounts []int) {
	var sizes []int64
	totalBytes := int64(0)
	for len(extents) > 0 {
		count, start, end := findPageRun(extents)
		reads, extentCounts, sizes = append(reads, vfs.Read{Offset: start}), append(extentCounts, count), append(sizes, end-start)
		extents, totalBytes = extents[count:], totalBytes+end-start
	}
	buffer := vfs.NewUninitializedBuffer(int(totalBytes))
	for index, size := range sizes {
		reads[index].Buffer, buffer = buffer[:size], buffer[size:]
	}
	return reads, extentCounts
}

func readPages(fileSystem vfs.FS, path string, reads []vfs.Read) error {
	file, err := fileSystem.Open(path, vfs.Existing)
	isPartlyReadable := false
	if err == nil {
		if vfs.ReadMany(file, reads) != nil {
			err = retryReads(file, reads)
			isPartlyReadable = err != nil && hasReadablePage(file)
		}
		err = errors.Join(err, file.Close())
	}
	switch {
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF):
		return fmt.Errorf("%w: %w", vfs.ErrDamaged, err)
	case err != nil && !isPartlyReadable:
		return fmt.Errorf("%w: %w", ErrFileUnreadable, err)
	}
	return err
}

// retryReads fails only if one read keeps failing. Otherwise sporadic errors would fail most calls with many reads, as a
// bad sector does.
func retryReads(file vfs.File, reads []vfs.Read) error {
	const maxFailureCount = 3
	for failureCount := 0; len(reads) > 0; {
		if err := vfs.ReadMany(file, reads[:1]); err == nil {
			reads, failureCount = reads[1:], 0
		} else if failureCount++; failureCount == maxFailureCount {
			return err
		}
	}
	return nil
}

// hasReadablePage tries the first and the last page.
func hasReadablePage(file vfs.File) bool {
	size, err := file.GetSize()
	return err == nil && slices.ContainsFunc([]int64{0, max(0, vfs.AlignUp(size)-pageBytes)}, func(offset int64) bool {
		_, readErr := file.ReadAt(vfs.NewBuffer(pageBytes), offset)
		return readErr == nil
	})
}

// appendContent appends the bytes of e, which read contains, without the headers of their sectors.
func (e Extent) appendContent(destination []byte, read vfs.Read) []byte {
	for address, limit := e.Start, e.Start+e.Length; address < limit; {
		body := read.Buffer[address/sectorBodyBytes*sectorBytes-read.Offset:][sectorHeaderBytes:sectorBytes]
		part := body[address%sectorBodyBytes:]
		part = part[:min(int64(len(part)), limit-address)]
		destination, address = append(destination, part...), address+int64(len(part))
	}
	return destination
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
