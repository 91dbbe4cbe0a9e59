package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"

	"pacelog/internal/ids"
)

// A data directory holds the identity file and one directory per incarnation, each with a copy of the
// identity, a marker, a WAL and the groups' stores. Every incarnation but the identity's is quarantined, so replacing
// that one file quarantines atomically.
const (
	IdentityFileName  = "identity"
	incarnationPrefix = "data-"
	WALDirectoryName  = "wal"
	StoresName        = "groups"
)

func (d *Directory) GetIncarnationDirectory(incarnation ids.Incarnation) string {
	return path.Join(d.Config.DataDirectory, FormatIncarnationName(incarnation))
}

// FormatIncarnationName returns the name of an incarnation's directory.
func FormatIncarnationName(incarnation ids.Incarnation) string {
	return fmt.Sprintf("%s%016x", incarnationPrefix, uint64(incarnation))
}

// GetWALDirectory returns that of the incarnation logID. Any goroutine may call it.
func (d *Directory) GetWALDirectory(logID int64) string {
	return path.Join(d.GetIncarnationDirectory(ids.Incarnation(logID)), WALDirectoryName)
}

// GetCurrentDirectory returns the directory of the incarnation that is not quarantined.
func (d *Directory) GetCurrentDirectory() string {
	return d.GetIncarnationDirectory(d.identity.Incarnation)
}

func (d *Directory) ListIncarnationDirectories() ([]string, error) {
	names, err := d.FS.List(d.Config.DataDirectory)
	var directories []string
	for _, name := range names {
		if strings.HasPrefix(name, incarnationPrefix) {
			directories = append(directories, path.Join(d.Config.DataDirectory, name))
		}
	}
	return directories, err
}

// ListQuarantined returns the directories of this cluster's earlier incarnations that are not fenced. It blocks. A directory
// without a valid identity counts: an interrupted creation or deletion leaves one.
func (d *Directory) ListQuarantined(current Identity) (quarantined []string, err error) {
	directories, err := d.ListIncarnationDirectories()
	for _, directory := range directories {
		if fence, fenceErr := d.readFence(directory); fence != nil || fenceErr != nil {
			err = errors.Join(err, fenceErr)
			continue
		}
		stored, readErr := d.ReadIdentity(directory)
		if readErr != nil && !IsMissingOrDamaged(readErr) {
			err = readErr
		} else if directory != d.GetIncarnationDirectory(current.Incarnation) &&
			(stored.Cluster == current.Cluster || stored.Cluster == 0) {
			quarantined = append(quarantined, directory)
		}
	}
	return quarantined, err
}

// ListStores returns the names of the stores in an incarnation's directory. It blocks.
func (d *Directory) ListStores(directory string) ([]string, error) {
	names, err := d.FS.List(path.Join(directory, StoresName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil // its deletion has begun
	}
	return names, err
}

// FormatStoreName returns the name of a store's directory.
func FormatStoreName(id ids.Group, storeID uint64) string {
	return fmt.Sprintf("%d-%016x", id, storeID)
}

// ParseStoreName is the inverse of FormatStoreName.
func ParseStoreName(name string) (id ids.Group, storeID uint64, isStore bool) {
	_, err := fmt.Sscanf(name, "%d-%x", &id, &storeID)
	return id, storeID, err == nil
}

func (d *Directory) GetStoresDirectory() string {
	return path.Join(d.GetCurrentDirectory(), StoresName)
}

// FormatExportName returns the subdirectory of DisplacedName for the batches that recoveries of a group have omitted.
// ParseStoreName returns its group.
func FormatExportName(id ids.Group) string { return fmt.Sprintf("%d-0-export", id) }

// Each other subdirectory of DisplacedName is a replica that a recovery has replaced, under the name of its store. It holds
// two stores: the replica's own, and one with the records that were only in memory or in the WAL.
const (
	DisplacedName         = "displaced"
	DisplacedSegmentsName = "segments"
	DisplacedRecentName   = "recent"
)
