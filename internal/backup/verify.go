package backup

import (
	"cmp"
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
	"pacelog/internal/version"
)

// ErrOlderWriter means that a command line without the cluster's version has saved the catalog.
var ErrOlderWriter = errors.New("an older release than the cluster's has written the backup")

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

// CheckRestorable returns an error if intact files would still not restore all of the cluster, also with the release of its
// cluster version.
func (b *Backup) CheckRestorable() error { return b.manifest.checkRestorable(&b.catalog) }

func (m *manifest) checkRestorable(catalog *controller.Export) error {
	if writerVersion := cmp.Or(m.WriterVersion, version.Cluster5); writerVersion < m.ClusterVersion {
		return fmt.Errorf("%w: it lacks whatever version %d has added to version %d", ErrOlderWriter, m.ClusterVersion, writerVersion)
	}
	if len(m.SplitTransactions) > 0 {
		return fmt.Errorf("transactions ended while release 0.5.0 copied or served it, so each may be restored in only some of its partitions; "+
			"upgrade the nodes and the command line, or stop the transactional producers, and repeat the backup (transactional IDs: %d, the first: %q)",
			len(m.SplitTransactions), m.SplitTransactions[0].TransactionalID)
	}
	return catalog.CheckRestorable(m.ClusterVersion)
}

// Verify reads every file. The error names a damaged one and its group. The backup is complete only if the summary
// also has no TruncatedGroups, and it passes CheckRestorable.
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
