package vfs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"path/filepath"
)

// Errors of every versioned, checksummed format. Each is wrapped with the path and the values.
var (
	ErrDamaged     = errors.New("stored data is damaged")
	ErrNewerFormat = errors.New("stored data has a newer format than this build supports")
)

// The layout is in docs/contributing/formats.md.
const (
	smallFileMagic       = "PLSF"
	smallFileVersion     = 1
	smallFileHeaderBytes = 16
	temporarySuffix      = ".tmp"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// SmallFile is the arguments of one WriteSmallFile.
type SmallFile struct {
	Path    string
	Content []byte
	// Version, unless 0, replaces smallFileVersion. The layout is the same, but only ReadVersionedFile accepts the file.
	Version uint32
}

// WriteSmallFile replaces path atomically and durably with content, a format version and a checksum.
// A crash can leave path + ".tmp", which the next call reuses.
func WriteSmallFile(fs FS, path string, content []byte) error {
	return WriteSmallFiles(fs, []SmallFile{{Path: path, Content: content}})[0]
}

// WriteSmallFiles is WriteSmallFile for each of files, at the cost of two syncs in all. They succeed or fail independently.
func WriteSmallFiles(fs FS, files []SmallFile) []error {
	errs := make([]error, len(files))
	var fileSyncs, directorySyncs []func()
	for index, small := range files {
		var temporary File
		if temporary, errs[index] = writeTemporaryFile(fs, small); errs[index] == nil {
			fileSyncs = append(fileSyncs, func() { errs[index] = errors.Join(temporary.Sync(), temporary.Close()) })
		}
	}
	fs.RunSyncs(fileSyncs)
	for index, small := range files {
		if errs[index] == nil {
			errs[index] = fs.Rename(small.Path+temporarySuffix, small.Path)
		}
		if errs[index] == nil {
			directorySyncs = append(directorySyncs, func() { errs[index] = fs.SyncDirectory(filepath.Dir(small.Path)) })
		}
	}
	fs.RunSyncs(directorySyncs)
	return errs
}

// writeTemporaryFile returns the file open and unsynced.
func writeTemporaryFile(fs FS, small SmallFile) (File, error) {
	buffer := NewBuffer(smallFileHeaderBytes + len(small.Content))
	copy(buffer, smallFileMagic)
	binary.LittleEndian.PutUint32(buffer[8:], max(small.Version, smallFileVersion))
	binary.LittleEndian.PutUint32(buffer[12:], uint32(len(small.Content)))
	copy(buffer[smallFileHeaderBytes:], small.Content)
	binary.LittleEndian.PutUint32(buffer[4:], crc32.Checksum(buffer[8:], castagnoliTable))

	file, err := fs.Open(small.Path+temporarySuffix, Create)
	if err != nil {
		return nil, err
	}
	if _, err = file.WriteAt(buffer, 0); err == nil {
		err = file.Truncate(int64(len(buffer)))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// ReadSmallFile returns what WriteSmallFile stored, or fs.ErrNotExist, ErrDamaged or ErrNewerFormat.
func ReadSmallFile(fs FS, path string) ([]byte, error) {
	return ReadVersionedFile(fs, path, smallFileVersion)
}

// ReadVersionedFile is ReadSmallFile for a SmallFile.Version up to maxVersion.
func ReadVersionedFile(fs FS, path string, maxVersion uint32) ([]byte, error) {
	return ConfirmDamage(func() ([]byte, error) { return readAndDecode(fs, path, maxVersion) })
}

func readAndDecode(fs FS, path string, maxVersion uint32) ([]byte, error) {
	file, err := fs.Open(path, Existing)
	if err != nil {
		return nil, err
	}
	buffer, err := readAll(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	content, err := decodeSmallFile(buffer, maxVersion)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return content, nil
}

func readAll(file File) ([]byte, error) {
	size, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	buffer := NewBuffer(int(size))
	byteCount, err := file.ReadAt(buffer, 0)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return buffer[:byteCount], err
}

// decodeSmallFile verifies the checksum before the version, so that damage never looks like a newer format.
func decodeSmallFile(buffer []byte, maxVersion uint32) ([]byte, error) {
	if len(buffer) < smallFileHeaderBytes || string(buffer[:4]) != smallFileMagic ||
		binary.LittleEndian.Uint32(buffer[4:]) != crc32.Checksum(buffer[8:], castagnoliTable) {
		return nil, fmt.Errorf("%w: wrong magic or checksum in a file of %d bytes", ErrDamaged, len(buffer))
	}
	if version := binary.LittleEndian.Uint32(buffer[8:]); version > maxVersion {
		return nil, fmt.Errorf("%w: version %d, supported %d", ErrNewerFormat, version, maxVersion)
	}
	contentBytes := int64(binary.LittleEndian.Uint32(buffer[12:]))
	if smallFileHeaderBytes+contentBytes > int64(len(buffer)) {
		return nil, fmt.Errorf("%w: content length %d in a file of %d bytes", ErrDamaged, contentBytes, len(buffer))
	}
	return buffer[smallFileHeaderBytes:][:contentBytes], nil
}
