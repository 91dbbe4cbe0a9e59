package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"pacelog/internal/storage/vfs"
)

const (
	// maxUnreadablePageCount bounds a salvage of a failing disk, on which each failed read can take seconds.
	maxUnreadablePageCount = 1024
	maxPermutedFileCount   = 5
	missingFileNumber      = -1
)

// tolerantFS opens WAL files whose unreadable pages read as zeros.
type tolerantFS struct {
	vfs.FS
	unreadablePages map[filePage]bool
	firstErr        error
}

type filePage struct {
	path   string
	offset int64
}

type tolerantFile struct {
	vfs.File
	fs   *tolerantFS
	path string
}

func (t *tolerantFS) Open(path string, mode vfs.Mode) (vfs.File, error) {
	file, err := t.FS.Open(path, mode)
	if err != nil || filepath.Base(path) == manifestName {
		return file, err
	}
	return tolerantFile{file, t, path}, nil
}

// ReadAt requires whole pages.
func (f tolerantFile) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount, err := f.File.ReadAt(buffer, offset)
	if err == nil || errors.Is(err, io.EOF) {
		return byteCount, err
	}
	for page := range slices.Chunk(buffer, pageBytes) {
		key := filePage{f.path, offset}
		if byteCount = 0; !f.fs.unreadablePages[key] {
			if byteCount, err = f.File.ReadAt(page, offset); err != nil && !errors.Is(err, io.EOF) {
				byteCount, f.fs.unreadablePages[key], f.fs.firstErr = 0, true, cmp.Or(f.fs.firstErr, err)
			}
		}
		if len(f.fs.unreadablePages) > maxUnreadablePageCount {
			return 0, f.fs.firstErr
		}
		clear(page[byteCount:])
		offset += pageBytes
	}
	return len(buffer), nil
}

// fileContent is what the sectors of one file show of its generation.
type fileContent struct {
	fileNumber int
	// firstPosition is that of the record with the first intact sector, which may start in an earlier file.
	firstPosition int64
	// innerPosition is that of the first record that starts after the file's first page, or noPosition.
	innerPosition int64
}

// inferMapping replaces a lost manifest, for reading only. A wrong guess makes records fail their checksums.
func (r *ring) inferMapping() error {
	names, err := r.fs.List(r.directory)
	r.mapping, r.fileBytes = mapping{}, 0
	for _, name := range names {
		var fileNumber int
		if _, parseErr := fmt.Sscanf(name, "%d.wal", &fileNumber); parseErr == nil && name == formatFileName(fileNumber) {
			r.order = append(r.order, fileNumber)
		}
	}
	if err = errors.Join(err, r.openFiles()); err != nil {
		return err
	}
	contents, err := r.inspectFiles()
	defer func(opened ring) { _ = opened.closeFiles() }(*r) // nothing was written
	if err != nil {
		return err
	}
	if len(contents) == 0 {
		return fmt.Errorf("%w: %s has neither a manifest nor a record", vfs.ErrDamaged, r.directory)
	}
	slices.SortStableFunc(contents, func(a, b fileContent) int {
		return cmp.Or(cmp.Compare(a.firstPosition, b.firstPosition), cmp.Compare(a.innerPosition, b.innerPosition))
	})
	var fileNumbers []int
	lastGeneration := int64(-1)
	for _, content := range contents {
		generation := (content.firstPosition + r.fileBytes - 1) / r.fileBytes
		if content.innerPosition != noPosition {
			generation = content.innerPosition / r.fileBytes
		}
		for lastGeneration++; len(fileNumbers) > 0 && lastGeneration < generation; lastGeneration++ {
			fileNumbers = append(fileNumbers, missingFileNumber)
		}
		fileNumbers, lastGeneration = append(fileNumbers, content.fileNumber), max(lastGeneration, generation)
	}
	last := len(fileNumbers) - 1
	r.mapping = mapping{order: fileNumbers[last:], firstGeneration: lastGeneration, retained: fileNumbers[:last]}
	// Only the checksum of a record orders the files that hold nothing else.
	for start, end := 0, 0; start < len(contents); start = end {
		first := contents[start]
		for end < len(contents) && contents[end].firstPosition == first.firstPosition && contents[end].innerPosition == first.innerPosition {
			end++
		}
		if count := end - start; count > 1 && count <= maxPermutedFileCount {
			index := slices.Index(fileNumbers, first.fileNumber)
			permuteUntil(fileNumbers[index:index+count], func() bool {
				spanning, err := (&reader{ring: r}).readRecord(first.firstPosition)
				return err == nil && spanning.state == recordComplete
			})
		}
	}
	return nil
}

// permuteUntil leaves values in the first order that isCorrect accepts, or unchanged.
func permuteUntil(values []int, isCorrect func() bool) bool {
	for index := range values {
		values[0], values[index] = values[index], values[0]
		if permuteUntil(values[1:], isCorrect) {
			return true
		}
		values[0], values[index] = values[index], values[0]
	}
	return len(values) == 0 && isCorrect()
}

// inspectFiles sets fileBytes, and describes the open files that hold any record.
func (r *ring) inspectFiles() (contents []fileContent, err error) {
	for _, fileNumber := range r.order {
		if file := r.files[fileNumber]; file != nil {
			size, err := file.GetSize()
			if err != nil {
				return nil, err
			}
			if isValidFileSize(size) {
				r.fileBytes = max(r.fileBytes, size)
			}
		}
	}
	reader := &reader{ring: r}
	for _, fileNumber := range r.order {
		content, err := reader.inspectFile(fileNumber)
		if err != nil {
			return nil, err
		}
		if content.firstPosition != noPosition {
			contents = append(contents, content)
		}
	}
	return contents, nil
}

func (r *reader) inspectFile(fileNumber int) (fileContent, error) {
	content := fileContent{fileNumber, noPosition, noPosition}
	var extent []byte
	for offset := int64(0); offset < r.ring.fileBytes; offset, extent = offset+sectorBytes, extent[sectorBytes:] {
		if len(extent) == 0 {
			var err error
			if extent, err = r.readExtent(fileNumber, offset, maxReadBytes); err != nil {
				return content, err
			}
		}
		id, _ := decodeSector(extent)
		// The rest of the file that is being overwritten has lower positions.
		if id.position <= content.firstPosition {
			continue
		}
		isFirst := content.firstPosition == noPosition
		if isFirst {
			content.firstPosition = id.position
		}
		if !isFirst || offset > 0 && id.position%r.ring.fileBytes == offset {
			content.innerPosition = id.position
			break
		}
	}
	return content, nil
}
