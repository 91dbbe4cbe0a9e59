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
	manifestName = "manifest"
	// formatVersion is written only once files have been retained, and ringOnlyVersion until then.
	formatVersion   = 2
	ringOnlyVersion = 1
	maxFileBytes    = 1 << 30
)

// mapping assigns a file to each generation, which is the positions from generation * fileBytes on. Its slices are
// never modified in place.
type mapping struct {
	// order lists the numbers of the files that are overwritten in rotation, from firstGeneration on.
	order           []int
	firstGeneration int64
	// retained lists the files of the generations just below firstGeneration, which are never overwritten.
	retained []int
}

func (m *mapping) getFirstRetainedGeneration() int64 {
	return m.firstGeneration - int64(len(m.retained))
}

// getNextFileNumber never repeats a number: files leave the rotation only when newer ones join it.
func (m *mapping) getNextFileNumber() int {
	if len(m.order) == 0 {
		return 0
	}
	return slices.Max(m.order) + 1
}

// rotateTo raises firstGeneration to that of the release point. No generation from there on changes its file.
func (m *mapping) rotateTo(generation int64) {
	if generation > m.firstGeneration {
		index := (generation - m.firstGeneration) % int64(len(m.order))
		*m = mapping{order: slices.Concat(m.order[index:], m.order[:index]), firstGeneration: generation}
	}
}

// ring maps positions to equal files. The manifest stores the mapping, and changes only when files are added.
type ring struct {
	// rereadsInvalidSectors is for a salvage, which passes over what it cannot decode.
	rereadsInvalidSectors bool
	mapping
	fs        vfs.FS
	directory string
	fileBytes int64
	// files has the open files by number.
	files map[int]vfs.File
	// isManifestStale is set while the stored mapping may differ. No record is written meanwhile.
	isManifestStale bool
}

func (r *ring) getManifestPath() string { return filepath.Join(r.directory, manifestName) }

func formatFileName(fileNumber int) string { return fmt.Sprintf("%06d.wal", fileNumber) }

// GetFilePath returns the path of a file of the log in directory.
func GetFilePath(directory string, fileNumber int) string {
	return filepath.Join(directory, formatFileName(fileNumber))
}

func (r *ring) getFilePath(fileNumber int) string { return GetFilePath(r.directory, fileNumber) }

// locate returns the file that holds position, and the offset in it.
func (r *ring) locate(position int64) (fileNumber int, offset int64) {
	if index := position/r.fileBytes - r.getFirstRetainedGeneration(); index >= 0 && index < int64(len(r.retained)) {
		return r.retained[index], position % r.fileBytes
	}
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
	return (max(releasePosition/r.fileBytes, r.firstGeneration) + int64(len(r.order))) * r.fileBytes
}

// reserve grows the ring until everything from releasePosition to end fits. New files follow all
// existing ones, so that no position that may have been written changes its file.
func (r *ring) reserve(releasePosition, end int64, usage *vfs.Usage) error {
	for r.getWritableEnd(releasePosition) < end {
		added := []int{r.getNextFileNumber()}
		if err := r.createFiles(added, usage); err != nil {
			return errors.Join(err, r.closeFile(added[0]))
		}
		r.rotateTo(releasePosition / r.fileBytes)
		r.order, r.isManifestStale = slices.Concat(r.order, added), true
	}
	if !r.isManifestStale {
		return nil
	}
	return r.writeManifest(usage)
}

func (r *ring) writeManifest(usage *vfs.Usage) error {
	usage.Add(vfs.Usage{WrittenBytes: pageBytes, SyncCount: 2})
	err := vfs.WriteSmallFile(r.fs, r.getManifestPath(), r.encodeManifest())
	r.isManifestStale = err != nil
	return err
}

// createFiles durably makes files of zeros, replacing any leftovers. After an error the caller closes them.
func (r *ring) createFiles(fileNumbers []int, usage *vfs.Usage) error {
	for _, fileNumber := range fileNumbers {
		file, err := r.fs.Open(r.getFilePath(fileNumber), vfs.Create|vfs.SyncWrites)
		if err != nil {
			return err
		}
		r.files[fileNumber] = file
		if err = file.Truncate(0); err != nil {
			return err
		}
		if err = file.Allocate(r.fileBytes); err != nil {
			return err
		}
	}
	// An append waits for this, so the syncs share one flush. No manifest names the files until all have succeeded.
	usage.SyncCount++
	errs := make([]error, len(fileNumbers)+1)
	var syncs []func()
	for index, fileNumber := range fileNumbers {
		file := r.files[fileNumber]
		syncs = append(syncs, func() { errs[index] = file.Sync() })
	}
	r.fs.RunSyncs(append(syncs, func() { errs[len(fileNumbers)] = r.fs.SyncDirectory(r.directory) }))
	return errors.Join(errs...)
}

// removeFiles undoes createFiles.
func (r *ring) removeFiles(fileNumbers []int) (err error) {
	for _, fileNumber := range fileNumbers {
		if r.files[fileNumber] != nil {
			err = errors.Join(err, r.closeFile(fileNumber), r.fs.Remove(r.getFilePath(fileNumber)))
		}
	}
	return err
}

func (r *ring) encodeManifest() []byte {
	version, lists := uint64(formatVersion), [][]int{r.order, r.retained}
	if r.getNextFileNumber() == len(r.order) {
		version, lists = ringOnlyVersion, lists[:1]
	}
	var writer wire.Writer
	writer.PutUint(version)
	writer.PutInt(r.fileBytes)
	writer.PutInt(r.firstGeneration)
	for _, fileNumbers := range lists {
		writer.PutCount(len(fileNumbers))
		for _, fileNumber := range fileNumbers {
			writer.PutInt(int64(fileNumber))
		}
	}
	return writer.Buffer
}

func decodeFileNumbers(reader *wire.Reader) (fileNumbers []int) {
	for range reader.GetCount() {
		fileNumbers = append(fileNumbers, int(reader.GetInt()))
	}
	return fileNumbers
}

func (r *ring) readManifest() error {
	content, err := vfs.ReadSmallFile(r.fs, r.getManifestPath())
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w: %s is missing", vfs.ErrDamaged, r.getManifestPath())
	} else if err != nil {
		return err
	}
	reader := wire.Reader{Buffer: content}
	version := reader.GetUint()
	if version > formatVersion {
		return fmt.Errorf("%w: %s has version %d, supported %d", vfs.ErrNewerFormat, r.getManifestPath(), version, formatVersion)
	}
	r.fileBytes, r.firstGeneration = reader.GetInt(), reader.GetInt()
	if r.order = decodeFileNumbers(&reader); version > ringOnlyVersion {
		r.retained = decodeFileNumbers(&reader)
	}
	isValid := reader.Err == nil && len(r.order) > 0 && isValidFileSize(r.fileBytes) &&
		r.getFirstRetainedGeneration() >= 0 && r.firstGeneration < maxPosition/r.fileBytes
	previous := -1
	for _, fileNumber := range slices.Sorted(slices.Values(r.listFileNumbers())) {
		isValid = isValid && (fileNumber == previous+1 || fileNumber > previous && version > ringOnlyVersion)
		previous = fileNumber
	}
	if !isValid {
		return fmt.Errorf("%w: %s is malformed", vfs.ErrDamaged, r.getManifestPath())
	}
	return nil
}

func isValidFileSize(fileBytes int64) bool {
	return fileBytes > 0 && fileBytes <= maxFileBytes && fileBytes%pageBytes == 0
}

func (r *ring) listFileNumbers() []int { return slices.Concat(r.retained, r.order) }

// openFiles opens all files that exist.
func (r *ring) openFiles() error {
	r.files = map[int]vfs.File{}
	for _, fileNumber := range r.listFileNumbers() {
		file, err := r.fs.Open(r.getFilePath(fileNumber), vfs.SyncWrites)
		if err == nil {
			r.files[fileNumber] = file
		} else if !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

// checkFiles returns vfs.ErrDamaged if a file is missing or has the wrong size.
func (r *ring) checkFiles(fileNumbers []int) error {
	for _, fileNumber := range fileNumbers {
		file, path := r.files[fileNumber], r.getFilePath(fileNumber)
		if file == nil {
			return fmt.Errorf("%w: %s is missing", vfs.ErrDamaged, path)
		}
		size, err := file.GetSize()
		if err != nil {
			return err
		}
		if size != r.fileBytes {
			return fmt.Errorf("%w: %s has %d bytes, expected %d", vfs.ErrDamaged, path, size, r.fileBytes)
		}
	}
	return nil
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

func (r *ring) closeFile(fileNumber int) error {
	file := r.files[fileNumber]
	if file == nil {
		return nil
	}
	delete(r.files, fileNumber)
	return file.Close()
}

func (r *ring) closeFiles() (err error) {
	for _, fileNumber := range r.listFileNumbers() {
		err = errors.Join(err, r.closeFile(fileNumber))
	}
	return err
}
