package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"path"

	"pacelog/internal/ids"
	"pacelog/internal/node/process"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/wal"
	"pacelog/internal/version"
)

// loadIdentity returns the stored identity. If there is none that can be trusted, ResetCause says why, and damage is the
// error of the read, unless the directory is new.
func (d *Directory) loadIdentity() (stored Identity, damage, err error) {
	stored, damage = d.ReadIdentity(d.Config.DataDirectory)
	if !IsMissingOrDamaged(damage) && (!vfs.IsMediaError(damage) || !d.hasBadIdentityPage()) {
		return stored, nil, damage
	}
	directories, err := d.ListIncarnationDirectories()
	if len(directories) == 0 {
		damage = nil
	}
	stored = Identity{Node: d.Config.ID}
	for _, directory := range directories {
		copied, err := d.ReadIdentity(directory)
		if errors.Is(err, vfs.ErrNewerFormat) {
			return copied, nil, err
		}
		if err != nil && !IsMissingOrDamaged(err) {
			damage = errors.Join(damage, err)
		}
		if err == nil && copied.Cluster != 0 && (stored.Cluster == 0 || stored.isSupersededBy(&copied)) {
			stored = copied
			stored.ResetCause = "the identity file is missing or damaged"
		}
	}
	return stored, damage, err
}

// hasBadIdentityPage compares the identity file with a copy of it.
func (d *Directory) hasBadIdentityPage() bool {
	newRead := func(directory string) func() error {
		return func() error {
			_, err := d.ReadIdentity(directory)
			return err
		}
	}
	directories, err := d.ListIncarnationDirectories()
	return err == nil && len(directories) > 0 && vfs.IsBadSector(newRead(d.Config.DataDirectory), newRead(directories[0]))
}

func checkOwner(config *process.Config, directory string, stored Identity) error {
	if stored.Node != config.ID {
		return fmt.Errorf("data directory %s belongs to node %d, not node %d", directory, stored.Node, config.ID)
	}
	if config.Cluster != 0 && stored.Cluster != 0 && stored.Cluster != config.Cluster {
		return fmt.Errorf("data directory %s belongs to cluster %016x, not to cluster-id %016x",
			directory, uint64(stored.Cluster), uint64(config.Cluster))
	}
	return nil
}

// openIncarnation loads the identity and calls replayWAL. If the node needs a new incarnation instead, damage is what the
// reads have found, or nil for a new directory and a stored ResetCause.
func (d *Directory) openIncarnation(replayWAL func() error) (isOpen bool, damage, err error) {
	if d.identity, damage, err = d.loadIdentity(); err != nil {
		return false, nil, fmt.Errorf("read data directory %s: %w", d.Config.DataDirectory, err)
	}
	if err := checkOwner(&d.Config, d.Config.DataDirectory, d.identity); err != nil {
		return false, nil, err
	}
	if d.identity.Cluster != 0 && d.identity.Format < version.OldestCluster {
		if err := d.Network.CheckPeerVersions(d.Config.Seeds); err != nil {
			return false, nil, fmt.Errorf("data directory %s keeps cluster version %d, so its previous release can run it again: %w",
				d.Config.DataDirectory, d.identity.Format, err)
		}
	}
	if d.identity.Incarnation != 0 && d.identity.ResetCause == "" {
		// The previous process may have replaced the identity file, and ended before it synced the directory.
		if err := d.FS.SyncDirectory(d.Config.DataDirectory); err != nil {
			return false, nil, fmt.Errorf("sync data directory %s: %w", d.Config.DataDirectory, err)
		}
		if err = replayWAL(); !errors.Is(err, vfs.ErrDamaged) {
			return err == nil, nil, err
		}
		d.identity.ResetCause, damage = err.Error(), err
	}
	return false, damage, nil
}

// RecoverDataDirectory loads the identity and calls replayWAL. Without an identity, or after vfs.ErrDamaged from
// replayWAL, it first creates a new incarnation, in whose directory it calls createMarker. Damage must be found by each of
// several attempts; see Config.WaitBeforeReread.
func (d *Directory) RecoverDataDirectory(createMarker func(directory string) error, replayWAL func() error) error {
	for attemptCount, shouldRead := 1, true; shouldRead; attemptCount++ {
		isOpen, damage, err := d.openIncarnation(replayWAL)
		if isOpen || err != nil {
			return classifyStartError(err, d.identity.Cluster != 0) // a secondary may still lack the incarnation's directory
		}
		shouldRead = damage != nil && attemptCount < 2
		if damage != nil && d.Config.WaitBeforeReread != nil {
			if shouldRead, err = d.Config.WaitBeforeReread(damage); err != nil {
				return err
			}
		}
	}
	isReplacement := d.identity.ResetCause != ""
	err := d.startIncarnation(createMarker, isReplacement)
	if err == nil {
		if err = replayWAL(); errors.Is(err, vfs.ErrDamaged) {
			err = replayWAL() // damage needs two reads, also in the WAL that was just created
		}
	}
	return classifyStartError(err, isReplacement)
}

// classifyStartError lets a directory that hasData wait for space.
func classifyStartError(err error, hasData bool) error {
	if hasData && vfs.IsOutOfSpace(err) {
		return fmt.Errorf("%w: %w", ErrNoSpaceForWAL, err)
	}
	return err
}

// startIncarnation creates the first incarnation, or with isReplacement quarantines the current one.
func (d *Directory) startIncarnation(createMarker func(directory string) error, isReplacement bool) (err error) {
	geometry := d.Limits.WALGeometry
	if isReplacement {
		d.Logger.Warn("quarantining this node's data; its replicas will be rebuilt from their groups",
			"cause", d.identity.ResetCause)
		if err = d.removeUnfinishedIncarnations(); err == nil {
			geometry, err = d.makeRoomForWAL()
		}
		if err != nil {
			return fmt.Errorf("make room in data directory %s: %w", d.Config.DataDirectory, err)
		}
	}
	if err := d.undoInterruptedJoin(); err != nil {
		return fmt.Errorf("repair the identity in data directory %s: %w", d.Config.DataDirectory, err)
	}
	if err := d.fenceIncarnations(); err != nil {
		return fmt.Errorf("fence the data in %s: %w", d.Config.DataDirectory, err)
	}
	d.identity.Incarnation, d.identity.ResetCause, d.identity.PreparedRecoveries = ids.Incarnation(d.Random.Uint64()|1), "", nil
	d.identity.Format, d.identity.HasSeveralDirectories = max(d.identity.Format, d.getMinFormat()), d.Disks.Span != nil
	if err := d.createIncarnation(createMarker, geometry); err != nil {
		return fmt.Errorf("initialize data directory %s: %w", d.Config.DataDirectory, err)
	}
	return nil
}

// undoInterruptedJoin precedes a quarantine. After a crash inside writeIdentity, the incarnation's copy may name a
// cluster that the node never joined, and ListQuarantined would keep the directory as that cluster's data.
func (d *Directory) undoInterruptedJoin() error {
	if d.identity.Incarnation == 0 || d.identity.Cluster != 0 {
		return nil
	}
	copied, err := d.ReadIdentity(d.GetCurrentDirectory())
	if IsMissingOrDamaged(err) {
		return nil
	}
	if err != nil || copied.Cluster == 0 {
		return err
	}
	if stores, err := d.ListStores(d.GetCurrentDirectory()); err != nil || len(stores) > 0 {
		return err
	}
	return d.writeIdentity(d.identity)
}

// getMinFormat is that of an empty directory of the earlier releases until the node has a cluster. With a higher one, the
// node, or such a release on its directory, would raise the version of an older cluster that it reaches.
func (d *Directory) getMinFormat() version.Cluster {
	if d.identity.Cluster == 0 {
		return version.Cluster2
	}
	return min(version.OldestCluster, d.GetMaxClusterVersion())
}

// UpgradeFormat makes older builds refuse the directory, before the WAL gets a record that they cannot replay.
func (d *Directory) UpgradeFormat() error {
	if err := d.storeMissingIdentities(); err != nil {
		return fmt.Errorf("add a data directory to %s: %w", d.Config.DataDirectory, err)
	}
	if d.identity.Format >= d.getMinFormat() {
		return nil
	}
	d.Logger.Info("raising the cluster version of the data directory", "from", d.identity.Format, "to", d.getMinFormat())
	d.identity.Format = d.getMinFormat()
	if err := d.writeIdentity(d.identity); err != nil {
		return fmt.Errorf("upgrade data directory %s to format %d: %w", d.Config.DataDirectory, d.identity.Format, err)
	}
	return nil
}

// storeMissingIdentities precedes the first data file of an added directory.
func (d *Directory) storeMissingIdentities() error {
	isMissing := d.Disks.Span != nil && !d.identity.HasSeveralDirectories
	for _, member := range d.Disks.Members[1:] {
		_, err := readIdentity(d.Disks.Physical, member.Path, d.GetMaxClusterVersion())
		isMissing = isMissing || err != nil
	}
	if !isMissing {
		return nil
	}
	isPrimaryCurrent := d.identity.HasSeveralDirectories
	d.identity.HasSeveralDirectories = true
	if err := d.writeIdentity(d.identity); !isPrimaryCurrent || !vfs.IsOutOfSpace(err) {
		return err
	}
	return nil // the node must start, to delete files; the next start repeats the write
}

// removeUnfinishedIncarnations deletes what failed or interrupted calls of createIncarnation left. Each holds a
// preallocated WAL, so a node that restarts on a nearly full disk would otherwise fill it for good.
func (d *Directory) removeUnfinishedIncarnations() error {
	directories, err := d.ListIncarnationDirectories()
	for _, directory := range directories {
		_, identityErr := d.ReadIdentity(directory)
		stores, storesErr := d.FS.List(path.Join(directory, StoresName))
		isUnfinished := errors.Is(identityErr, fs.ErrNotExist) && len(stores) == 0 &&
			(storesErr == nil || errors.Is(storesErr, fs.ErrNotExist))
		if isUnfinished && err == nil {
			err = d.removeTree(directory)
		}
	}
	return err
}

func (d *Directory) removeTree(directory string) (err error) {
	for isGone := false; !isGone && err == nil; {
		isGone, err = vfs.RemoveOneFile(d.FS, directory)
	}
	return err
}

func (d *Directory) createIncarnation(createMarker func(directory string) error, geometry wal.Geometry) error {
	if err := d.removeUnfinishedIncarnations(); err != nil {
		return err
	}
	directory := d.GetIncarnationDirectory(d.identity.Incarnation)
	for _, created := range []string{directory, path.Join(directory, StoresName)} {
		if err := errors.Join(d.FS.MakeDirectory(created), d.FS.SyncDirectory(path.Dir(created))); err != nil {
			return err
		}
	}
	if err := wal.Create(d.FS, path.Join(directory, WALDirectoryName), geometry); err != nil {
		// Otherwise each attempt on a nearly full disk would keep the space that the next one needs.
		_ = d.removeTree(directory)
		return err
	}
	if err := createMarker(directory); err != nil {
		return err
	}
	err := d.writeIdentity(d.identity)
	if vfs.IsOutOfSpace(err) {
		// With a copy of the identity, the directory would count as quarantined, and the next attempt would need another.
		if stored, readErr := d.ReadIdentity(d.Config.DataDirectory); IsMissingOrDamaged(readErr) || readErr == nil && stored.Incarnation != d.identity.Incarnation {
			_ = d.removeTree(directory)
		}
	}
	return err
}
