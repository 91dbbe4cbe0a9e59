package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// damagedFileCount files include one that a start replays, beside those that are only preallocated.
const damagedFileCount = 4

// damageWAL kills the nodes and overwrites the first sector of their newest WAL files.
// The report takes all their data for the backlog, as after a wipe.
func (i *invocation) damageWAL(ctx context.Context) error {
	if err := i.kill(ctx); err != nil {
		return err
	}
	i.recordWipe(i.nodes)
	return i.forEachNode(func(m *member) error {
		paths, err := listWALFiles(m.GetDataDirectory())
		for _, path := range paths[:min(len(paths), damagedFileCount)] {
			err = errors.Join(err, overwriteFirstSector(path))
		}
		return err
	})
}

func overwriteFirstSector(path string) error {
	const sectorBytes = 512
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, sectorBytes))
	return errors.Join(err, file.Close())
}

// listWALFiles returns the most recently written file first.
func listWALFiles(dataDirectory string) ([]string, error) {
	paths, err := filepath.Glob(filepath.Join(dataDirectory, "data-*", "wal", "*.wal"))
	if len(paths) == 0 {
		return nil, errors.Join(fmt.Errorf("data directory %s has no WAL file", dataDirectory), err)
	}
	writeTimes := map[string]time.Time{}
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			return nil, err
		}
		writeTimes[path] = info.ModTime()
	}
	slices.SortFunc(paths, func(a, b string) int { return writeTimes[b].Compare(writeTimes[a]) })
	return paths, nil
}
