package node

import (
	"encoding/json"
	"errors"
	"io/fs"
	"path"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/version"
)

const (
	scrubFileName = "scrub"
	// The scrubber reads all stores in scrubPeriod, or sooner at minScrubRate bytes per second. It pauses for
	// backfill during at most maxDailyScrubPause, so a sweep takes less than a week.
	scrubPeriod        = 6 * 24 * time.Hour
	minScrubRate       = 1 << 20
	maxDailyScrubPause = 2 * time.Hour
	// A store is scrubbed at most once per minScrubAge.
	minScrubAge = time.Minute
	// minScrubStepBytes is the least charge for a step, which bounds the rate of operations.
	minScrubStepBytes = 64 << 10
	// maxUnsavedScrubBytes bounds what is read again after a crash.
	maxUnsavedScrubBytes = 128 << 20
	// maxScrubErrorCount consecutive I/O errors end a store's pass, so that it cannot block the other stores.
	maxScrubErrorCount = 32
	scrubPollInterval  = 250 * time.Millisecond
)

// scrubCursor is the durable position of a sweep, which visits the stores in the order of their groups.
type scrubCursor struct {
	Group  ids.Group `json:"group"`
	Offset int64     `json:"offset"`
	// EndOffset is where the store ended when its pass began, or 0 before that. A store may grow faster than it is read.
	EndOffset int64 `json:"end_offset"`
}

// scrubber finds damage in data that nobody reads.
type scrubber struct {
	cursor     scrubCursor
	isLoaded   bool
	isBusy     bool // with I/O, or with the delay after a step
	errorCount int
	// readBytes counts from the start of the process. savedBytes is its value when the cursor was last saved.
	readBytes, savedBytes int64
	pause                 scrubPause
}

// scrubPause limits the time for which backfill stops the scrubber: a gap without a source never ends.
type scrubPause struct{ lastTime, usedToday time.Duration }

func (p *scrubPause) shouldPause(now time.Duration, isRequested bool) bool {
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

func (n *Node) getScrubPath() string {
	return path.Join(n.getIncarnationDirectory(n.identity.Incarnation), scrubFileName)
}

// advance starts the next step, if one is due.
func (s *scrubber) advance(n *Node) {
	if s.isBusy || n.isStopped || s.pause.shouldPause(n.now(), n.backfill.IsReceiving() || n.backfill.IsSending()) {
		return
	}
	if !s.isLoaded {
		s.loadCursor(n)
	} else if g, storedBytes := s.selectGroup(n); g != nil && g.store != nil {
		s.runStep(g, storedBytes)
	}
}

func (s *scrubber) loadCursor(n *Node) {
	s.isBusy = true
	filePath := n.getScrubPath()
	var content []byte
	var err error
	n.loop.Go(func() { content, err = vfs.ReadSmallFile(n.fs, filePath) }, func() {
		if err == nil {
			err = json.Unmarshal(content, &s.cursor)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			n.logger.Warn("could not read the scrubber's position; starting a new sweep", "error", err)
		}
		s.isBusy, s.isLoaded = false, true
	})
}

// selectGroup returns the first group from the cursor on that is due, or nil, and the size of all stores.
func (s *scrubber) selectGroup(n *Node) (selected *group, storedBytes int64) {
	for _, g := range n.groupList {
		// A store that is about to open keeps its turn.
		isOpening := g.store == nil && n.now()-n.startTime < minScrubAge
		if !isOpening && len(g.GetCoverage().Written) == 0 {
			continue
		}
		storedBytes += g.GetCoverage().StoredBytes
		isDue := g.maintaining.scrubTime == 0 || n.now()-g.maintaining.scrubTime >= minScrubAge
		// The unsigned difference wraps, which puts the groups below the cursor last.
		if isDue && (selected == nil || g.id-s.cursor.Group < selected.id-s.cursor.Group) {
			selected = g
		}
	}
	return selected, storedBytes
}

// isSaveDue saves often after a start, so that a node that restarts every few seconds still advances.
func (s *scrubber) isSaveDue() bool {
	return s.readBytes-s.savedBytes >= min(max(s.savedBytes/4, minScrubRate), maxUnsavedScrubBytes)
}

func (s *scrubber) runStep(g *group, storedBytes int64) {
	n := g.node
	if g.id != s.cursor.Group || s.cursor.EndOffset == 0 {
		written := g.GetCoverage().Written
		s.cursor, s.errorCount = scrubCursor{Group: g.id, EndOffset: written[len(written)-1].End}, 0
	}
	shouldSave := s.isSaveDue() && n.GetClusterVersion() >= version.Cluster3 && !n.disk.isFull()
	if shouldSave {
		s.savedBytes = s.readBytes
	}
	s.isBusy = true
	cursor, filePath, startTime := s.cursor, n.getScrubPath(), n.now()
	var isPassDone bool
	var usage vfs.Usage
	var saveErr error
	g.runStoreJob(iosched.Scrub, stepBytes, func(store *segment.Store) (_ vfs.Usage, err error) {
		store.SetScrubRange(segment.Range{Start: cursor.Offset, End: cursor.EndOffset})
		isPassDone, usage, err = store.ScrubStep()
		if cursor.Offset = store.GetScrubOffset(); isPassDone {
			cursor = scrubCursor{Group: cursor.Group + 1}
		}
		if shouldSave {
			saveErr = vfs.WriteSmallFile(n.fs, filePath, encodeJSON(cursor))
			usage.Add(vfs.Usage{WrittenBytes: vfs.Alignment, SyncCount: 2})
		}
		return usage, err
	}, func(err error) {
		if saveErr != nil {
			n.logger.Warn("could not save the scrubber's position", "error", saveErr)
		}
		if s.cursor = cursor; isPassDone {
			g.maintaining.scrubTime = n.now()
		}
		chargedBytes := max(usage.ReadBytes, minScrubStepBytes)
		if s.countError(g, err); err != nil {
			chargedBytes = max(chargedBytes, stepBytes) // quick retries would take a transient error for a bad sector
		}
		s.readBytes += chargedBytes
		n.loop.After(max(0, startTime+getScrubStepTime(chargedBytes, storedBytes)-n.now()), func() {
			s.isBusy = false
			s.advance(n)
		})
	})
}

// countError does not count damage: the store drops the range, so the pass continues behind it.
func (s *scrubber) countError(g *group, err error) {
	if err == nil || errors.Is(err, vfs.ErrDamaged) {
		s.errorCount = 0
	} else if s.errorCount++; s.errorCount >= maxScrubErrorCount {
		g.node.logger.Error("the scrubber cannot read a store; continuing with the next", "group", g.id,
			"offset", s.cursor.Offset, "error", err)
		s.cursor, g.maintaining.scrubTime = scrubCursor{Group: g.id + 1}, g.node.now()
	}
}
