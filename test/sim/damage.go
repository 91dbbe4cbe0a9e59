package sim

import (
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"

	"pacelog/internal/ids"
	"pacelog/internal/storage/segment"
)

// damage is what the simulator has destroyed on one server's disks. The checks excuse only that.
type damage struct {
	// incarnations may have lost any write. The replicas of a later incarnation are not excused.
	incarnations map[ids.Incarnation]bool
	// stores may have lost segments, so their replicas may have gaps.
	stores map[store]bool
	// fileEnds holds, by the path of a damaged file, the offset below which it may have unnoticed damage.
	fileEnds map[string]int64
	// mayQuarantine and mayDropRanges hold until the server runs an incarnation without such damage.
	mayQuarantine, mayDropRanges bool
	// misreadPaths are the files that a passing fault has hit. The node may report them as damaged, but must lose nothing.
	misreadPaths map[string]bool
}

type store struct {
	incarnation ids.Incarnation
	group       ids.Group
}

func (s store) formatPrefix() string {
	return fmt.Sprintf("/data-%016x/groups/%d-", s.incarnation, s.group)
}

func newDamage() damage {
	return damage{incarnations: map[ids.Incarnation]bool{}, stores: map[store]bool{}, fileEnds: map[string]int64{}, misreadPaths: map[string]bool{}}
}

// parseStore returns zero for each part that path does not name.
func parseStore(path string) (parsed store) {
	_, _ = fmt.Sscanf(getLogicalPath(path), "/data-%x/groups/%d-", &parsed.incarnation, &parsed.group) // stops at the first missing part
	return parsed
}

// recordFileDamage precedes damage to the file at path.
func (s *server) recordFileDamage(path string) {
	path = getLogicalPath(path)
	switch damaged := parseStore(path); {
	case damaged.group != 0:
		path = strings.Replace(path, ".tmp", ".seg", 1) // a compaction renames its output
		s.damage.stores[damaged], s.damage.fileEnds[path], s.damage.mayDropRanges = true, math.MaxInt64, true
		// A running node may have verified a quarantined segment, and move it into the current store under any name.
		if current := (store{s.getIncarnation(), damaged.group}); s.process != nil && current != damaged {
			s.damage.stores[current], s.damage.fileEnds[current.formatPrefix()] = true, math.MaxInt64
		}
	case strings.Contains(path, "/wal/"):
		s.damage.incarnations[damaged.incarnation], s.damage.mayQuarantine = true, true
	default:
		s.recordDiskLoss()
	}
}

// recordDiskLoss precedes damage to all incarnations on the disk.
func (s *server) recordDiskLoss() {
	for _, file := range s.disk.ListFiles() {
		s.damage.incarnations[parseStore(file.Path).incarnation] = true
	}
	s.damage.mayQuarantine = true
}

// noteIncarnation is called with the incarnation that the server runs.
func (d *damage) noteIncarnation(current ids.Incarnation) {
	d.mayQuarantine, d.mayDropRanges = d.incarnations[current], false
	for damaged := range d.stores {
		d.mayDropRanges = d.mayDropRanges || damaged.incarnation == current
	}
}

// markRepaired follows a read of every replica, which reaches all damage but that below the log start.
func (s *server) markRepaired() {
	d := &s.damage
	clear(d.incarnations)
	clear(d.stores)
	d.mayQuarantine, d.mayDropRanges = false, false
	for _, path := range slices.Sorted(maps.Keys(d.fileEnds)) {
		d.fileEnds[path] = s.cluster.getModel(parseStore(path).group).retention.LogStart
	}
}

// explainsDroppedRange reports whether the simulator has damaged the file and offsets that record names.
func (d *damage) explainsDroppedRange(record *slog.Record) bool {
	var dropped segment.Damage
	record.Attrs(func(attribute slog.Attr) bool {
		switch attribute.Key {
		case "file":
			dropped.Path = getLogicalPath(attribute.Value.String())
		case "offsets":
			dropped.Range, _ = attribute.Value.Any().(segment.Range)
		}
		return true
	})
	holder := parseStore(dropped.Path)
	return d.misreadPaths[dropped.Path] || d.incarnations[holder.incarnation] || dropped.Start < max(d.fileEnds[dropped.Path], d.fileEnds[holder.formatPrefix()])
}

func (d *damage) explainsQuarantine(*slog.Record) bool { return d.mayQuarantine }

// isLatent reports that the server may hold damage or old data that it has not noticed.
func (d *damage) isLatent() bool { return d.mayQuarantine || d.mayDropRanges }
