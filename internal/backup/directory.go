package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"pacelog/internal/ids"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/version"
)

const (
	manifestName = "manifest"
	groupsName   = "groups"
	// progressName holds a group's unfinished groupCopy, from which an interrupted Create continues.
	progressName = "progress"
)

// ErrDamaged is wrapped with the path of the file.
var ErrDamaged = errors.New("the backup is damaged")

// ownedNamePattern matches the files that Create may delete in a group's directory.
var ownedNamePattern = regexp.MustCompile(`^([0-9a-f]{64}|progress|\d+\.partial)$`)

// directory is the path of a backup.
type directory string

func (d directory) getManifestPath() string { return filepath.Join(string(d), manifestName) }

func (d directory) getGroupPath(group ids.Group) string {
	return filepath.Join(string(d), groupsName, strconv.FormatUint(uint64(group), 10))
}

// getFilePath stays within the group's directory for any name.
func (d directory) getFilePath(group ids.Group, name string) string {
	return filepath.Join(d.getGroupPath(group), filepath.Clean("/"+name))
}

func computeChecksum(content []byte) string {
	checksum := sha256.Sum256(content)
	return hex.EncodeToString(checksum[:])
}

func (d directory) readManifest() (*manifest, error) {
	var m manifest
	if err := readChecksummedJSON(d.getManifestPath(), &m); err != nil {
		return nil, err
	}
	if m.Format > formatVersion || m.ClusterVersion > version.NewestCluster {
		return nil, fmt.Errorf("%s has format %d and cluster version %d, and this release supports %d and %d",
			d.getManifestPath(), m.Format, m.ClusterVersion, formatVersion, version.NewestCluster)
	}
	return &m, nil
}

// makeDirectory creates path durably, unless it exists. Its parent must exist.
func makeDirectory(path string) error {
	if err := vfs.NewOS().MakeDirectory(path); err != nil {
		return err
	}
	return vfs.NewOS().SyncDirectory(filepath.Dir(filepath.Clean(path)))
}

// createFile durably creates a file in parent, under the name that write returns. Only its owner can read it.
func createFile(parent string, write func(io.Writer) (name string, err error)) error {
	temporary, err := os.CreateTemp(parent, "*.partial")
	if err != nil {
		return err
	}
	name, err := write(temporary)
	if err == nil {
		err = temporary.Sync()
	}
	if err = errors.Join(err, temporary.Close()); err == nil {
		err = os.Rename(temporary.Name(), filepath.Join(parent, name))
	}
	if err != nil {
		return errors.Join(err, os.Remove(temporary.Name()))
	}
	return vfs.NewOS().SyncDirectory(parent)
}

func replaceFile(path string, content []byte) error {
	return createFile(filepath.Dir(path), func(w io.Writer) (string, error) {
		_, err := w.Write(content)
		return filepath.Base(path), err
	})
}

// addFile stores the parts that getNextPart returns, until an empty one. position is the size so far.
func (d directory) addFile(group ids.Group, getNextPart func(position int64) ([]byte, error)) (added file, err error) {
	err = createFile(d.getGroupPath(group), func(w io.Writer) (string, error) {
		for hash := sha256.New(); ; {
			part, err := getNextPart(added.SizeBytes)
			if err != nil || len(part) == 0 {
				added.SHA256 = hex.EncodeToString(hash.Sum(nil))
				return added.SHA256, err
			}
			if _, err := io.MultiWriter(w, hash).Write(part); err != nil {
				return "", err
			}
			added.SizeBytes += int64(len(part))
		}
	})
	return added, err
}

func (d directory) addSmallFile(group ids.Group, content []byte) (file, error) {
	return d.addFile(group, func(position int64) ([]byte, error) { return content[position:], nil })
}

// checkSize returns ErrDamaged if the file is missing or has another size.
func (d directory) checkSize(group ids.Group, expected file) error {
	path := d.getFilePath(group, expected.SHA256)
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s is missing", ErrDamaged, path)
	}
	if err == nil && info.Size() != expected.SizeBytes {
		return fmt.Errorf("%w: %s has %d bytes, expected %d", ErrDamaged, path, info.Size(), expected.SizeBytes)
	}
	return err
}

func (d directory) openFile(group ids.Group, expected file) (*os.File, error) {
	if err := d.checkSize(group, expected); err != nil {
		return nil, err
	}
	return os.Open(d.getFilePath(group, expected.SHA256))
}

// copyVerified writes the file to w, and then returns ErrDamaged if it fails its checksum.
func (d directory) copyVerified(w io.Writer, group ids.Group, expected file) error {
	opened, err := d.openFile(group, expected)
	if err != nil {
		return err
	}
	defer opened.Close()
	hash := sha256.New()
	if _, err := io.Copy(io.MultiWriter(w, hash), opened); err != nil {
		return err
	}
	if hex.EncodeToString(hash.Sum(nil)) != expected.SHA256 {
		return fmt.Errorf("%w: %s fails its checksum", ErrDamaged, opened.Name())
	}
	return nil
}

func (d directory) readVerified(group ids.Group, expected file) ([]byte, error) {
	content := bytes.NewBuffer(make([]byte, 0, min(max(expected.SizeBytes, 0), 2*chunkBytes)))
	err := d.copyVerified(content, group, expected)
	return content.Bytes(), err
}

// deleteUnlistedFiles deletes what earlier and interrupted backups have left. With keepsProgress, the files stay from
// which the next run can continue.
func (d directory) deleteUnlistedFiles(m *manifest, keepsProgress bool) error {
	isListed := map[string]bool{d.getFilePath(ids.MetadataGroup, m.Catalog.SHA256): true}
	for id, group := range m.Groups {
		for _, listed := range group.listFiles() {
			isListed[d.getFilePath(id, listed.SHA256)] = true
		}
	}
	groupNames, err := vfs.NewOS().List(filepath.Join(string(d), groupsName))
	for _, groupName := range groupNames {
		id, parseErr := strconv.ParseUint(groupName, 10, 64)
		if parseErr != nil {
			continue
		}
		var unfinished groupCopy
		if path := d.getFilePath(ids.Group(id), progressName); keepsProgress && readChecksummedJSON(path, &unfinished) == nil {
			isListed[path] = true
			for _, listed := range unfinished.listFiles() {
				isListed[d.getFilePath(ids.Group(id), listed.SHA256)] = true
			}
		}
		names, listErr := vfs.NewOS().List(d.getGroupPath(ids.Group(id)))
		keptCount := len(names)
		for _, name := range names {
			if path := d.getFilePath(ids.Group(id), name); !isListed[path] && ownedNamePattern.MatchString(name) {
				err = errors.Join(err, os.Remove(path))
				keptCount--
			}
		}
		if err = errors.Join(err, listErr); err == nil && keptCount == 0 {
			err = os.Remove(d.getGroupPath(ids.Group(id)))
		}
	}
	return err
}
