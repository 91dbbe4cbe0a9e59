package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// Backup is a complete backup, which Create cannot change until Close. It needs no write access.
type Backup struct {
	io.Closer
	directory directory
	manifest  *manifest
	catalog   controller.Export
}

// Open reads the manifest and the catalog of the backup at path.
func Open(path string) (*Backup, error) {
	lock, err := vfs.LockDirectory(path, false)
	if err != nil {
		return nil, err
	}
	b := &Backup{Closer: lock, directory: directory(path)}
	if err := b.loadMetadata(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return b, nil
}

func (b *Backup) loadMetadata() (err error) {
	if b.manifest, err = b.directory.readManifest(); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s holds no complete backup: %s is missing", b.directory, b.directory.getManifestPath())
	} else if err != nil {
		return err
	}
	encoded, err := b.directory.readVerified(ids.MetadataGroup, b.manifest.Catalog)
	if err != nil {
		return fmt.Errorf("%w (topics and users)", err)
	}
	if err := json.Unmarshal(encoded, &b.catalog); err != nil {
		return err
	}
	b.manifest.markTruncatedGroups()
	if err := b.manifest.checkCoverage(&b.catalog); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrDamaged, b.directory.getManifestPath(), err)
	}
	return nil
}

// Verify reads every file. The error names a damaged one and its group. The backup is complete only if the summary
// also has no TruncatedGroups.
func (b *Backup) Verify(ctx context.Context, progress Progress) (*Summary, error) {
	summary := b.manifest.summarize(0)
	progress.StartPhase("verifying", summary.SizeBytes)
	return summary, runWorkers(ctx, slices.Sorted(maps.Keys(b.manifest.Groups)), func(ctx context.Context, id ids.Group) error {
		group := b.manifest.Groups[id]
		chunkRanges := map[file]segment.Range{}
		for _, listed := range group.Chunks {
			chunkRanges[listed.file] = listed.Range
		}
		for _, listed := range group.listFiles() {
			var err error
			if offsets, isChunk := chunkRanges[listed]; isChunk {
				err = b.verifyChunk(id, listed, offsets)
			} else {
				err = b.directory.copyVerified(io.Discard, id, listed)
			}
			if err = errors.Join(ctx.Err(), err); err != nil {
				return fmt.Errorf("%w (group %s)", err, group.Name)
			}
			progress.AddBytes(listed.SizeBytes)
		}
		return nil
	})
}

func (b *Backup) verifyChunk(id ids.Group, listed file, offsets segment.Range) error {
	content, err := b.directory.readVerified(id, listed)
	if err != nil {
		return err
	}
	blocks, err := segment.DecodeBlocks(content)
	if err == nil {
		err = checkContiguity(offsets, blocks, func(block segment.Block) segment.Range { return block.Range })
	}
	if err != nil {
		return fmt.Errorf("%w: %s: %w", ErrDamaged, b.directory.getFilePath(id, listed.SHA256), err)
	}
	return nil
}
