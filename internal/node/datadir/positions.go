package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"sync"
	"sync/atomic"

	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/spanfs"
)

// The disks of a node can return to an earlier state one by one, so each shows how far the other has got. In the current
// incarnation's directory, a secondary has a position, and the primary has a witness of it. Both are empty files.
const (
	positionFormat = "position-%d-%d-%x-%x"
	witnessFormat  = "witness-%08x-%d"
)

type position struct {
	count       uint64 // of its renames
	walSequence uint64 // that was durable
	fileID      vfs.FileID
}

func (p position) formatName() string {
	return fmt.Sprintf(positionFormat, p.count, p.walSequence, p.fileID.Inode, p.fileID.BirthTime)
}

// witness has a count that the position of a secondary has durably reached.
type witness struct {
	id    uint32
	count uint64
}

func (w witness) formatName() string { return fmt.Sprintf(witnessFormat, w.id, w.count) }

// Tracker renames the position and the witness of one secondary. It is safe for concurrent use.
type Tracker struct {
	files                       vfs.FS
	directory, primaryDirectory string

	// Each mutex is held while one disk works, so that a hung primary is not taken for a hung secondary.
	positionMutex, witnessMutex sync.Mutex
	position                    position
	witness                     witness
	durableWitnessCount         uint64 // belongs to witnessMutex
	// The counts of the latest position whose rename has begun, and of the latest durable one.
	startedCount, durableCount atomic.Uint64
}

// GetTrackers returns one for each secondary, after OpenPositions.
func (d *Directory) GetTrackers() []*Tracker { return d.trackers }

// OpenPositions returns vfs.ErrDamaged if the data directories are not of one age, or one is missing. The WAL ends
// at lastSequence. It blocks.
func (d *Directory) OpenPositions(lastSequence uint64) error {
	if d.trackers = nil; d.Disks.Span == nil && !d.identity.HasSeveralDirectories {
		return nil
	}
	names, err := d.Disks.Physical.List(d.GetCurrentDirectory())
	if err != nil {
		return err
	}
	witnesses := map[uint32]witness{}
	for _, name := range names {
		var parsed witness
		if _, err := fmt.Sscanf(name, witnessFormat, &parsed.id, &parsed.count); err != nil {
			continue
		}
		if !slices.ContainsFunc(d.Disks.Members[1:], func(member Member) bool { return member.ID == parsed.id }) {
			if err := d.removeAbandonedWitness(parsed); err != nil {
				return err
			}
			continue
		}
		if _, isRepeated := witnesses[parsed.id]; isRepeated {
			return fmt.Errorf("%w: older files were written over data directory %s", vfs.ErrDamaged, d.Config.DataDirectory)
		}
		witnesses[parsed.id] = parsed
	}
	for disk := spanfs.Primary + 1; disk < len(d.Disks.Members); disk++ {
		member := d.Disks.Members[disk]
		tracker, err := d.openTracker(disk, witness{member.ID, witnesses[member.ID].count}, lastSequence)
		if err != nil {
			return fmt.Errorf("data directory %s: %w", member.Path, err)
		}
		d.trackers = append(d.trackers, tracker)
	}
	if trackers := d.trackers; d.Disks.Span != nil {
		d.Disks.Span.SetSyncConfirmation(func(disk int) error { return trackers[disk-1].confirmSync() })
	}
	return nil
}

// removeAbandonedWitness takes the witness of a directory that is no member. A secondary has only files of stores and can never
// return, so the incarnation continues, with gaps in their place.
func (d *Directory) removeAbandonedWitness(witnessed witness) error {
	if !slices.Contains(d.Config.AbandonedDirectories, Member{ID: witnessed.id}.FormatID()) {
		return fmt.Errorf("%w: data directory %08x is missing", vfs.ErrDamaged, witnessed.id)
	}
	if err := d.Disks.Physical.Remove(path.Join(d.GetCurrentDirectory(), witnessed.formatName())); err != nil {
		return err
	}
	return d.Disks.Physical.SyncDirectory(d.GetCurrentDirectory())
}

// openTracker creates the files that a new secondary or incarnation lacks. witnessed.count is then 0.
func (d *Directory) openTracker(disk int, witnessed witness, lastSequence uint64) (*Tracker, error) {
	t := &Tracker{files: d.Disks.Physical, primaryDirectory: d.GetCurrentDirectory(), witness: witnessed}
	t.directory = d.Disks.Span.GetPhysicalPath(disk, t.primaryDirectory)
	positions, err := t.listPositions()
	if len(positions) > 0 {
		t.position = positions[0]
	}
	switch {
	case err != nil:
		return nil, err
	case len(positions) > 1:
		return nil, fmt.Errorf("%w: older files were written over it", vfs.ErrDamaged)
	case t.position.count < witnessed.count:
		return nil, fmt.Errorf("%w: it is at position %d, but had reached %d", vfs.ErrDamaged, t.position.count, witnessed.count)
	case t.position.walSequence > lastSequence:
		return nil, fmt.Errorf("%w: it has seen WAL sequence %d, but the WAL ends at %d", vfs.ErrDamaged, t.position.walSequence, lastSequence)
	case len(positions) == 0:
		if err = d.Disks.Span.EnsureDirectory(disk, t.primaryDirectory); err == nil {
			t.position.count = 1
			err = createEmptyFile(t.files, path.Join(t.directory, t.position.formatName()))
		}
	}
	if err == nil && witnessed.count == 0 {
		t.witness.count = t.position.count
		if err = d.FS.SyncDirectory(t.primaryDirectory); err == nil { // also the name of t.directory
			err = createEmptyFile(t.files, path.Join(t.primaryDirectory, t.witness.formatName()))
		}
	}
	if err != nil {
		return nil, err
	}
	next := t.position
	if next.fileID, err = t.files.GetFileID(path.Join(t.directory, t.position.formatName())); err == nil && next != t.position {
		err = d.syncCopiedSecondary(disk)
	}
	if err != nil {
		return nil, err
	}
	if err = t.storePosition(next); err == nil {
		err = t.AdvanceWitness()
	}
	if vfs.IsOutOfSpace(err) {
		err = nil // the node must start, to delete files
	}
	return t, err
}

// syncCopiedSecondary is needed because every store takes the files that it finds for durable, and cp syncs none.
func (d *Directory) syncCopiedSecondary(disk int) error {
	copied, err := d.ListIncarnationDirectories()
	for _, directory := range append(copied, path.Join(d.Config.DataDirectory, DisplacedName)) {
		if syncErr := vfs.SyncTree(d.Disks.Physical, d.Disks.Span.GetPhysicalPath(disk, directory)); !errors.Is(syncErr, fs.ErrNotExist) {
			err = errors.Join(err, syncErr)
		}
	}
	return err
}

func (t *Tracker) listPositions() (positions []position, err error) {
	names, err := t.files.List(t.directory)
	for _, name := range names {
		var parsed position
		if _, err := fmt.Sscanf(name, positionFormat, &parsed.count, &parsed.walSequence, &parsed.fileID.Inode, &parsed.fileID.BirthTime); err == nil {
			positions = append(positions, parsed)
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return positions, err
}

// AdvancePosition makes a WAL detectable that ends below walSequence. It blocks on the secondary only.
func (t *Tracker) AdvancePosition(walSequence uint64) error {
	t.positionMutex.Lock()
	defer t.positionMutex.Unlock()
	return t.storePosition(position{t.position.count, walSequence, t.position.fileID})
}

// confirmSync makes every state of the secondary from before the call detectable. It ends each sync there, so nothing
// relies on a write that a rollback could remove unnoticed. Concurrent calls share their renames.
func (t *Tracker) confirmSync() (err error) {
	minCount := t.startedCount.Load() + 1
	t.positionMutex.Lock()
	for err == nil && t.durableCount.Load() < minCount {
		err = t.storePosition(t.position)
	}
	t.positionMutex.Unlock()
	if err != nil {
		return err
	}
	return t.storeWitness(minCount)
}

func (t *Tracker) storePosition(next position) error {
	next.count++
	t.startedCount.Store(next.count)
	if err := t.files.Rename(path.Join(t.directory, t.position.formatName()), path.Join(t.directory, next.formatName())); err != nil {
		return err
	}
	t.position = next
	if err := t.files.SyncDirectory(t.directory); err != nil {
		return err
	}
	t.durableCount.Store(next.count)
	return nil
}

// AdvanceWitness may follow a successful AdvancePosition, and makes any earlier state of the secondary detectable. It
// blocks on the primary only.
func (t *Tracker) AdvanceWitness() error { return t.storeWitness(t.durableCount.Load()) }

// storeWitness returns once the witness is durably at minCount or more, which a durable position must have reached.
func (t *Tracker) storeWitness(minCount uint64) error {
	t.witnessMutex.Lock()
	defer t.witnessMutex.Unlock()
	if t.durableWitnessCount >= minCount {
		return nil
	}
	if next := (witness{t.witness.id, t.durableCount.Load()}); next.count > t.witness.count {
		if err := t.files.Rename(path.Join(t.primaryDirectory, t.witness.formatName()), path.Join(t.primaryDirectory, next.formatName())); err != nil {
			return err
		}
		t.witness = next
	}
	if err := t.files.SyncDirectory(t.primaryDirectory); err != nil {
		return err
	}
	t.durableWitnessCount = t.witness.count
	return nil
}
