// Package diskcosts keeps the I/O scheduler's measurements of the disk across restarts. Without them, a node that returns
// would have to find a throttle again by stalling its WAL.
package diskcosts

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"time"

	"pacelog/internal/node/process"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/version"
)

const (
	fileName = "device"
	// The first save comes after firstSaveDelay, and later ones at most once per saveInterval.
	firstSaveDelay = 10 * time.Second
	saveInterval   = time.Minute
)

// Keeper reads the file at the start, and rewrites it when the measurements have changed.
type Keeper struct {
	*process.Context
	Dependencies

	saved              iosched.Costs
	saveTime           time.Duration // the earliest for the next save
	isLoaded, isActive bool
}

// Init must precede any other call.
func (k *Keeper) Init(context *process.Context, dependencies Dependencies) {
	k.Context, k.Dependencies = context, dependencies
}

// IsActive reports a read or write of the file in progress.
func (k *Keeper) IsActive() bool { return k.isActive }

// TickCosts loads or saves the file if that is due.
func (k *Keeper) TickCosts() {
	switch {
	case k.isActive:
	case !k.isLoaded:
		k.loadCosts()
	case k.Now() >= k.saveTime && k.Scheduler.GetCosts().DiffersFrom(k.saved) && !k.Disk.IsFull() &&
		k.Directory.GetClusterVersion() >= version.Cluster5:
		k.saveCosts()
	}
}

func (k *Keeper) loadCosts() {
	var content []byte
	var err error
	filePath := k.startOperation()
	k.Loop.Go(func() { content, err = vfs.ReadSmallFile(k.FS, filePath) }, func() {
		defer k.finishOperation()
		k.isLoaded, k.saveTime = true, k.Now()+firstSaveDelay
		var costs iosched.Costs
		if err == nil {
			err = json.Unmarshal(content, &costs)
		}
		if err == nil && !k.Scheduler.RestoreCosts(costs) {
			err = fmt.Errorf("a value of %+v is out of range", costs)
		}
		if err == nil {
			k.saved = costs
		} else if !errors.Is(err, fs.ErrNotExist) {
			k.Logger.Warn("could not read the disk's costs; measuring them again", "error", err)
		}
	})
}

// saveCosts only logs a failure, because the file holds nothing that cannot be measured again.
func (k *Keeper) saveCosts() {
	costs, filePath := k.Scheduler.GetCosts(), k.startOperation()
	var err error
	k.Scheduler.SubmitJob(iosched.Job{Class: iosched.Scrub, EstimatedBytes: vfs.Alignment, Run: func() vfs.Usage {
		var content []byte
		if content, err = json.Marshal(costs); err == nil {
			err = vfs.WriteSmallFile(k.FS, filePath, content)
		}
		return vfs.Usage{WrittenBytes: vfs.Alignment, SyncCount: 2}
	}, Done: func() {
		defer k.finishOperation()
		if k.saveTime = k.Now() + saveInterval; err == nil {
			k.saved = costs
		} else {
			k.Logger.Warn("could not save the disk's costs", "error", err)
		}
	}})
}

func (k *Keeper) startOperation() (filePath string) {
	k.isActive = true
	return path.Join(k.Directory.GetCurrentDirectory(), fileName+k.FileSuffix)
}

func (k *Keeper) finishOperation() {
	k.isActive = false
	k.Events.FinishStop()
}
