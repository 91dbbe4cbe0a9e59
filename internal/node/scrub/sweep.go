package scrub

import (
	"encoding/json"
	"errors"
	"io/fs"
	"path"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/rpc"
	"pacelog/internal/node/stores"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

const (
	scrubFileName = "scrub"
	// The scrubber reads all stores in scrubPeriod, or sooner at minScrubRate bytes per second. It pauses for
	// backfill and overload during at most maxDailyScrubPause, so a sweep takes less than a week.
	scrubPeriod        = 6 * 24 * time.Hour
	minScrubRate       = 1 << 20
	maxDailyScrubPause = 2 * time.Hour
	// A store is scrubbed at most once per minScrubAge.
	minScrubAge = time.Minute
	// minScrubStepBytes is the least charge for a step, which bounds the rate of operations.
	minScrubStepBytes = 64 << 10
	// maxUnsavedScrubBytes bounds what is read again after a crash.
	maxUnsavedScrubBytes = 128 << 20
	// MaxScrubErrorCount consecutive I/O errors skip a file, so that it cannot block the others.
	MaxScrubErrorCount = 32
	scrubPollInterval  = 250 * time.Millisecond
)

// scrubCursor is the durable position of a sweep, which visits the stores in the order of their groups.
type scrubCursor struct {
	Group  ids.Group `json:"group"`
	Offset int64     `json:"offset"`
	// EndOffset is where the store ended when its pass began, or 0 before that. A store may grow faster than it is
	// read.
	EndOffset int64 `json:"end_offset"`
}

// scrubPause limits the time for which other work stops the scrubber: a gap without a source never ends.
type scrubPause struct{ lastTime, usedToday time.Duration }

func (p *scrubPause) updatePause(now time.Duration, isRequested bool) bool {
	const day = 24 * time.Hour
	if now/day != p.lastTime/day {
		p.usedToday = 0
	}
	if isRequested {
		p.usedToday += min(now-p.lastTime, time.Second)
	}
	p.lastTime = now
	return isRequested && p.usedToday < maxDailyScrubPause
}

// getScrubStepTime returns the time from the start of a step that read readBytes to the start of the next.
func getScrubStepTime(readBytes, storedBytes int64) time.Duration {
	rate := max(minScrubRate, float64(storedBytes)/scrubPeriod.Seconds())
	return time.Duration(float64(readBytes) / rate * float64(time.Second))
}

func (s *Scrubber) GetScrubPath() string {
	return path.Join(s.Directory.GetCurrentDirectory(), scrubFileName)
}

// advanceSweep starts the next step, if one is due.
func (s *Scrubber) advanceSweep() {
	isDiskNeeded := s.CatchUp.IsReceiving() || s.CatchUp.IsSending() || s.Load.IsSaturated() || s.WAL.IsRetaining()
	if s.isBusy || s.IsStopped() || s.pause.updatePause(s.Now(), isDiskNeeded) {
		return
	}
	if !s.isLoaded {
		s.loadCursor()
	} else if g, storedBytes := s.selectGroup(); g != nil && s.Stores.HasOpenStore(g) {
		s.runStep(g, storedBytes)
	}
}

func (s *Scrubber) loadCursor() {
	s.isBusy = true
	filePath := s.GetScrubPath()
	var content []byte
	var err error
	s.Loop.Go(func() { content, err = vfs.ReadSmallFile(s.FS, filePath) }, func() {
		if err == nil {
			err = json.Unmarshal(content, &s.cursor)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.Logger.Warn("could not read the scrubber's position; starting a new sweep", "error", err)
		}
		s.isBusy, s.isLoaded = false, true
	})
}

// isSaveDue saves often after a start, so that a node that restarts every few seconds still advances.
func (s *Scrubber) isSaveDue() bool {
	return s.readBytes-s.savedBytes >= min(max(s.savedBytes/4, minScrubRate), maxUnsavedScrubBytes)
}

func (s *Scrubber) runStep(g *group.Group, storedBytes int64) {
	if g.ID != s.cursor.Group || s.cursor.EndOffset == 0 {
		written := g.GetCoverage().Written
		s.cursor, s.errorCount = scrubCursor{Group: g.ID, EndOffset: written[len(written)-1].End}, 0
		s.hasStartedPass = true
	}
	shouldSave := s.isSaveDue() && !s.Disk.IsFull()
	if shouldSave {
		s.savedBytes = s.readBytes
	}
	s.isBusy = true
	cursor, filePath, startTime := s.cursor, s.GetScrubPath(), s.Now()
	hasRepairSource := s.Stores.HasOtherReplicaInStep(g)
	var isPassDone bool
	var usage vfs.Usage
	var saveErr error
	s.Stores.RunStoreJob(g, iosched.Scrub, stores.StepBytes, func(store *segment.Store) (_ vfs.Usage, err error) {
		store.SetScrubRange(segment.Range{Start: cursor.Offset, End: cursor.EndOffset})
		store.SetRepairSource(hasRepairSource)
		isPassDone, usage, err = store.ScrubStep()
		cursor.Offset = store.GetScrubOffset()
		if isPassDone {
			cursor = scrubCursor{Group: cursor.Group + 1}
		}
		if shouldSave {
			saveErr = vfs.WriteSmallFile(s.FS, filePath, rpc.EncodeJSON(cursor))
			usage.Add(vfs.Usage{WrittenBytes: vfs.Alignment, SyncCount: 2})
		}
		return usage, err
	}, func(err error) {
		if saveErr != nil {
			s.Logger.Warn("could not save the scrubber's position", "error", saveErr)
		}
		s.cursor = cursor
		if isPassDone && s.hasStartedPass {
			getState(g).scrubTime = s.Now()
		}
		chargedBytes := max(usage.ReadBytes, minScrubStepBytes)
		if errors.Is(err, segment.ErrHeaderRepair) {
			s.Logger.Warn("could not repair a segment header; the next pass retries", "group", g.ID, "error", err)
		}
		s.countError(g, err)
		if err != nil {
			chargedBytes = max(chargedBytes, stores.StepBytes) // quick retries would take a transient error for a bad sector
		}
		s.readBytes += chargedBytes
		s.Loop.After(max(0, startTime+getScrubStepTime(chargedBytes, storedBytes)-s.Now()), func() {
			s.isBusy = false
			s.advanceSweep()
		})
	})
}

// countError does not count damage: the store drops the range, so the pass continues behind it.
func (s *Scrubber) countError(g *group.Group, err error) {
	if err == nil || errors.Is(err, vfs.ErrDamaged) {
		s.errorCount = 0
	} else if s.errorCount++; s.errorCount >= MaxScrubErrorCount {
		s.Logger.Error("the scrubber cannot read a file; continuing with the next", "group", g.ID,
			"offset", s.cursor.Offset, "error", err)
		part, isFound := s.Stores.GetStore(g).FindPart(segment.Range{Start: s.cursor.Offset, End: s.cursor.EndOffset})
		if s.errorCount = 0; isFound && part.End < s.cursor.EndOffset {
			s.cursor.Offset = part.End
		} else {
			s.cursor, getState(g).scrubTime = scrubCursor{Group: g.ID + 1}, s.Now()
		}
	}
}

func (s *Scrubber) TickScrubber() {
	if s.IsDue(scrubPollInterval, 0) {
		s.recheckFailedReads()
		s.advanceSweep()
	}
}
