package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// damageWAL kills the nodes and overwrites the first sector of each WAL file, since a start reads only some of them.
// The report takes all their data for the backlog, as after a wipe.
func (i *invocation) damageWAL(ctx context.Context) error {
	if err := i.kill(ctx); err != nil {
		return err
	}
	i.recordWipe(i.nodes)
	return i.forEachNode(func(m *member) error {
		paths, err := filepath.Glob(filepath.Join(m.GetDataDirectory(), "data-*", "wal", "*"))
		if err == nil && len(paths) == 0 {
			return fmt.Errorf("data directory %s has no WAL file", m.GetDataDirectory())
		}
		for _, path := range paths {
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
