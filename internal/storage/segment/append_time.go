package segment

import (
	"cmp"
	"errors"
	"math"
	"path"
	"slices"

	"pacelog/internal/storage/vfs"
)

// Blocks keep the append time that a wrong clock gave them. The searches by age correct it with a cap per file, for
// times in the future, and with floors, for times that no second clock has confirmed.

const (
	timeFloorsName    = "time-floors"
	maxTimeFloorCount = 64
	// UnknownTime is the time of a floor that is still being measured.
	UnknownTime = math.MaxInt64
)

// TimeFloor makes the records from Offset on count as appended at AppendTime or later.
type TimeFloor struct{ Offset, AppendTime int64 }

type timeFloor struct {
	TimeFloor
	appendTimeCap int64 // as for a file
}

// CapAppendTimes makes the files and floors with a time after maxValidTime count as appended no later than now, or than the
// next file. A cap lasts only while the time is invalid, so a clock that is corrected leaves none. It does no I/O.
func (s *Store) CapAppendTimes(now, maxValidTime int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.timeFloors = slices.Clone(s.timeFloors)
	for index := range s.timeFloors {
		if floor := &s.timeFloors[index]; floor.AppendTime <= maxValidTime || floor.AppendTime == UnknownTime {
			floor.appendTimeCap = 0
		} else {
			floor.appendTimeCap = cmp.Or(floor.appendTimeCap, now)
		}
	}
	laterTime := now
	for _, current := range slices.Backward(s.extents) {
		file := current.file
		switch {
		case file.written.appendTime <= maxValidTime:
			file.appendTimeCap, laterTime = 0, file.written.appendTime
		case file.appendTimeCap == 0:
			file.appendTimeCap, file.isSealed = laterTime, true // the cap would not hold for further blocks
		}
	}
}

// capAppendTime takes a time of the view's file.
func (v *view) capAppendTime(appendTime int64) int64 {
	if v.appendTimeCap == 0 {
		return appendTime
	}
	return min(appendTime, v.appendTimeCap)
}

func (s *Store) listTimeFloors() []timeFloor {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.timeFloors
}

// HasUnknownTimeFloor reports a floor at UnknownTime. It does no I/O.
func (s *Store) HasUnknownTimeFloor() bool {
	floors := s.listTimeFloors()
	return len(floors) > 0 && floors[len(floors)-1].AppendTime == UnknownTime
}

// CapUnknownTimeFloor gives the floor at UnknownTime a time in memory, which serves until SaveTimeFloor succeeds.
func (s *Store) CapUnknownTimeFloor(now int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if last := len(s.timeFloors) - 1; last >= 0 && s.timeFloors[last].AppendTime == UnknownTime {
		s.timeFloors = slices.Clone(s.timeFloors)
		s.timeFloors[last].appendTimeCap = now
	}
}

// RaiseAppendTimes applies the floors to blocks that leave the store, because a replica or backup that receives them
// may never learn the floors. It does no I/O.
func (s *Store) RaiseAppendTimes(blocks []Block) {
	for _, floor := range slices.Backward(s.listTimeFloors()) {
		floorTime := cmp.Or(floor.appendTimeCap, floor.AppendTime)
		for index := range blocks {
			if block := &blocks[index]; floorTime != UnknownTime && block.End > floor.Offset && block.AppendTime < floorTime {
				block.AppendTime = floorTime
				block.encodePayload(block.getPayload(), block.getCodec())
			}
		}
	}
}

// SaveTimeFloor durably makes the records from offset on count as appended at appendTime or later. If a floor at
// UnknownTime exists, it gets appendTime instead.
func (s *Store) SaveTimeFloor(offset, appendTime int64) (vfs.Usage, error) {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	floors := slices.Clone(s.listTimeFloors())
	if s.HasUnknownTimeFloor() {
		floors[len(floors)-1].AppendTime = appendTime
	} else {
		floors = append(floors[max(0, len(floors)+1-maxTimeFloorCount):], timeFloor{TimeFloor: TimeFloor{offset, appendTime}})
	}
	var content []byte
	for _, floor := range floors {
		content = appendFields(content, []*int64{&floor.Offset, &floor.AppendTime})
	}
	err := vfs.WriteSmallFile(s.fs, path.Join(s.directory, timeFloorsName), content)
	if err == nil {
		s.update(func() { s.timeFloors = floors })
	}
	return vfs.Usage{WrittenBytes: vfs.Alignment, SyncCount: 2}, err
}

// MergeTimeFloors adds the floors of other replicas in memory, and returns all floors with a known time by offset.
// It does no I/O.
func (s *Store) MergeTimeFloors(others []TimeFloor) (known []TimeFloor) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	floors := slices.Clone(s.timeFloors)
	for _, other := range others {
		if !slices.ContainsFunc(floors, func(floor timeFloor) bool { return floor.TimeFloor == other }) {
			floors = append(floors, timeFloor{TimeFloor: other})
		}
	}
	slices.SortFunc(floors, func(a, b timeFloor) int {
		return cmp.Or(cmp.Compare(a.getSortKey(), b.getSortKey()), cmp.Compare(a.AppendTime, b.AppendTime))
	})
	s.timeFloors = floors[max(0, len(floors)-maxTimeFloorCount):]
	for _, floor := range s.timeFloors {
		if floor.AppendTime != UnknownTime {
			known = append(known, floor.TimeFloor)
		}
	}
	return known
}

// getSortKey keeps a floor at UnknownTime last.
func (f timeFloor) getSortKey() int64 {
	if f.AppendTime == UnknownTime {
		return math.MaxInt64
	}
	return f.Offset
}

func (l *storeLoader) loadTimeFloors() error {
	content, err := vfs.ReadSmallFile(l.fs, path.Join(l.directory, timeFloorsName))
	l.usage.ReadBytes += vfs.Alignment
	if errors.Is(err, vfs.ErrDamaged) || l.options.SkipsUnreadableManifest && vfs.IsMediaError(err) {
		return nil
	}
	reader := fieldReader{remaining: content}
	for floor := (timeFloor{}); reader.readFields([]*int64{&floor.Offset, &floor.AppendTime}); {
		l.timeFloors = append(l.timeFloors, floor)
	}
	return err
}

// applyTimeFloors lowers boundary to the first floor from appendTime on.
func (s *Store) applyTimeFloors(boundary AgeBoundary, appendTime int64) AgeBoundary {
	for _, floor := range s.listTimeFloors() {
		if floorTime := cmp.Or(floor.appendTimeCap, floor.AppendTime); floorTime >= appendTime && floor.Offset < boundary.Offset {
			boundary = AgeBoundary{floor.Offset, floorTime}
		}
	}
	return boundary
}
