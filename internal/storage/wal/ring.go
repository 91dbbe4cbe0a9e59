package wal

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"pacelog/internal/storage/vfs"
	"pacelog/internal/wire"
)

const (
	manifestName  = "manifest"
	formatVersion = 1
	maxFileBytes  = 1 << 30
)

// ring maps positions to a fixed set of equal files, which are overwritten in rotation. The manifest
// stores the mapping, and changes only when the ring grows.
type ring struct {
	fs        vfs.FS
	directory string
	fileBytes int64
	// order lists file numbers. order[0] holds the positions from firstGeneration * fileBytes on.
	order           []int
	firstGeneration int64
	// files is indexed by file number. A missing file is nil.
	files []vfs.File
	// isManifestStale is set while the stored mapping may differ. No record is written meanwhile.
	isManifestStale bool
}

func (r *ring) getManifestPath() string { return filepath.Join(r.directory, manifestName) }

func (r *ring) getFilePath(fileNumber int) string {
	return filepath.Join(r.directory, fmt.Sprintf("%06d.wal", fileNumber))
}

// locate returns the file that holds position, and the offset in it.
func (r *ring) locate(position int64) (fileNumber int, offset int64) {
	fileCount := int64(len(r.order))
	index := ((position/r.fileBytes-r.firstGeneration)%fileCount + fileCount) % fileCount
	return r.order[index], position % r.fileBytes
}

func (r *ring) describePosition(position int64) string {
	fileNumber, offset := r.locate(position)
	return fmt.Sprintf("%s offset %d", r.getFilePath(fileNumber), offset)
}

// getWritableEnd returns the first position that would overwrite the file that holds releasePosition.
func (r *ring) getWritableEnd(releasePosition int64) int64 {
	return (releasePosition/r.fileBytes + int64(len(r.order))) * r.fileBytes
}

// reserve grows the ring until everything from releasePosition to end fits. New files follow all
// existing ones, so that no position that may have been written changes its file.
func (r *ring) reserve(releasePosition, end int64, usage *vfs.Usage) error {
	for r.getWritableEnd(releasePosition) < end {
		file, err := r.createFile(len(r.files))
		if err != nil {
			return err
		}
		usage.SyncCount += 2
		generation := releasePosition / r.fileBytes
		index := (generation - r.firstGeneration) % int64(max(len(r.order), 1))
		r.order = slices.Concat(r.order[index:], r.order[:index], []int{len(r.files)})
		r.files = append(r.files, file)
		r.firstGeneration, r.isManifestStale = generation, true
	}
	if !r.isManifestStale {
		return nil
	}
	usage.Add(vfs.Usage{WrittenBytes: pageBytes, SyncCount: 2})
	err := vfs.WriteSmallFile(r.fs, r.getManifestPath(), r.encodeManifest())
	r.isManifestStale = err != nil
	return err
}

// createFile durably makes a file of zeros, replacing any leftover of an earlier log.
func (r *ring) createFile(fileNumber int) (vfs.File, error) {
	file, err := r.fs.Open(r.getFilePath(fileNumber), vfs.Create|vfs.SyncWrites)
	if err != nil {
		return nil, err
	}
	if err = file.Truncate(0); err == nil {
		err = file.Allocate(r.fileBytes)
	}
	if err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = r.fs.SyncDirectory(r.directory)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (r *ring) encodeManifest() []byte {
	var writer wire.Writer
	writer.PutUint(formatVersion)
	writer.PutInt(r.fileBytes)
	writer.PutInt(r.firstGeneration)
	writer.PutCount(len(r.order))
	for _, fileNumber := range r.order {
		writer.PutInt(int64(fileNumber))
	}
	return writer.Buffer
}

func (r *ring) readManifest() error {
	content, err := vfs.ReadSmallFile(r.fs, r.getManifestPath())
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w: %s is missing", vfs.ErrDamaged, r.getManifestPath())
	} else if err != nil {
		return err
	}
	reader := wire.Reader{Buffer: content}
	if version := reader.GetUint(); version > formatVersion {
		return fmt.Errorf("%w: %s has version %d, supported %d", vfs.ErrNewerFormat, r.getManifestPath(), version, formatVersion)
	}
	r.fileBytes, r.firstGeneration = reader.GetInt(), reader.GetInt()
	for range reader.GetCount() {
		r.order = append(r.order, int(reader.GetInt()))
	}
	isValid := reader.Err == nil && len(r.order) > 0 && isValidFileSize(r.fileBytes) &&
		r.firstGeneration >= 0 && r.firstGeneration < maxPosition/r.fileBytes
	for index, fileNumber := range slices.Sorted(slices.Values(r.order)) {
		isValid = isValid && index == fileNumber
	}
	if !isValid {
		return fmt.Errorf("%w: %s is malformed", vfs.ErrDamaged, r.getManifestPath())
	}
	return nil
}

func isValidFileSize(fileBytes int64) bool {
	return fileBytes > 0 && fileBytes <= maxFileBytes && fileBytes%pageBytes == 0
}

// openFiles opens all files that exist. It returns vfs.ErrDamaged if one is missing or has the wrong size.
func (r *ring) openFiles() error {
	var damage error
	r.files = make([]vfs.File, len(r.order))
	for fileNumber := range r.files {
		path := r.getFilePath(fileNumber)
		file, err := r.fs.Open(path, vfs.SyncWrites)
		if errors.Is(err, os.ErrNotExist) {
			damage = fmt.Errorf("%w: %s is missing", vfs.ErrDamaged, path)
			continue
		} else if err != nil {
			return err
		}
		r.files[fileNumber] = file
		size, err := file.GetSize()
		if err != nil {
			return err
		}
		if size != r.fileBytes {
			damage = fmt.Errorf("%w: %s has %d bytes, expected %d", vfs.ErrDamaged, path, size, r.fileBytes)
		}
	}
	return damage
}

// forEachExtent calls visit for the part of each file that the positions [start, end) occupy.
func (r *ring) forEachExtent(start, end int64, visit func(file vfs.File, offset, length int64) error) error {
	for start < end {
		fileNumber, offset := r.locate(start)
		length := min(end-start, r.fileBytes-offset)
		if err := visit(r.files[fileNumber], offset, length); err != nil {
			return err
		}
		start += length
	}
	return nil
}

func (r *ring) closeFiles() error {
	var err error
	for _, file := range r.files {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
