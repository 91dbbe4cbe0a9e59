package datadir

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path"
	"slices"
	"strings"

	"pacelog/internal/node/process"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/version"
)

// OpenDisks checks that the configured data directories are exactly the node's own, apart from empty ones, which it adds, and
// abandoned ones. It writes nothing if it refuses them, or if the node has never had several. It blocks.
func OpenDisks(config *process.Config, files vfs.FS, random *rand.Rand, logger *slog.Logger) (*Disks, error) {
	var given []candidate
	for _, directory := range append([]string{config.DataDirectory}, config.OtherDataDirectories...) {
		found, err := inspectDirectory(files, path.Clean(directory))
		if err != nil {
			return nil, err
		}
		given = append(given, found)
	}
	if len(given) == 1 && given[0].label.id == 0 {
		return NewSingleDisk(files, config.DataDirectory), nil
	}
	set, stored, err := checkLabels(config, given)
	if err != nil {
		return nil, err
	}
	if stored.Version == 0 {
		stored = inferMembers(files, given)
	}
	if given, err = orderMembers(config, given, stored); err != nil {
		return nil, err
	}
	if len(stored.Members) < 2 && len(given) > 1 {
		if err := checkFirstAddition(config, files, given[0].path); err != nil {
			return nil, err
		}
	}
	if set == 0 {
		set = random.Uint64() | 1
	}
	if err := labelDirectories(files, given, label{node: config.ID, set: set}, stored, random, logger); err != nil {
		return nil, err
	}
	members, err := storeMembers(files, given, stored, logger)
	if err != nil {
		return nil, err
	}
	disks := newDisks(files, given[0].label, members)
	if disks.Span != nil {
		_, err = disks.Span.FinishRename()
	}
	return disks, err
}

// checkLabels returns the set that all labels name, or 0 without any, and its newest list.
func checkLabels(config *process.Config, given []candidate) (set uint64, newest memberList, err error) {
	labeled := slices.DeleteFunc(slices.Clone(given), func(found candidate) bool { return found.label.id == 0 })
	for index, found := range labeled {
		twinIndex := slices.IndexFunc(labeled, func(other candidate) bool { return other.label == found.label })
		switch {
		case found.label.node != config.ID:
			return 0, newest, fmt.Errorf("data directory %s belongs to node %d, not node %d", found.path, found.label.node, config.ID)
		case found.label.set != labeled[0].label.set:
			return 0, newest, fmt.Errorf("data directories %s and %s belong to different installations of node %d; check the mounts",
				labeled[0].path, found.path, config.ID)
		case twinIndex != index:
			return 0, newest, fmt.Errorf("data directories %s and %s both have the ID %08x, so one is a copy of the other; "+
				"give only the one that was used last", labeled[twinIndex].path, found.path, found.label.id)
		}
		if set = found.label.set; found.list.Version > newest.Version {
			newest = found.list
		}
	}
	return set, newest, nil
}

// inferMembers replaces a list whose copies are all lost. OpenPositions then notices a missing directory.
func inferMembers(files vfs.FS, given []candidate) (inferred memberList) {
	for _, found := range given {
		if found.label.id == 0 || !found.hasData {
			continue
		}
		names, _ := files.List(found.path) // without a WAL, the node rebuilds
		hasWAL := slices.ContainsFunc(names, func(name string) bool {
			_, err := files.List(path.Join(found.path, name, WALDirectoryName))
			return strings.HasPrefix(name, incarnationPrefix) && err == nil
		})
		if member := (Member{found.label.id, found.path}); hasWAL {
			inferred.Members = slices.Insert(inferred.Members, 0, member)
		} else {
			inferred.Members = append(inferred.Members, member)
		}
	}
	return inferred
}

// orderMembers returns given in the order of the stored list, with the new ones last, and the primary first. If there is
// none yet, or it is abandoned, the first new directory takes its role.
func orderMembers(config *process.Config, given []candidate, stored memberList) ([]candidate, error) {
	var kept []candidate
	for _, member := range stored.Members {
		index := slices.IndexFunc(given, func(found candidate) bool { return found.label.id == member.ID })
		switch isAbandoned := slices.Contains(config.AbandonedDirectories, member.FormatID()); {
		case index >= 0 && isAbandoned:
			return nil, fmt.Errorf("--abandon-data-dir %s names %s, which is also a --data-dir", member.FormatID(), given[index].path)
		case index >= 0:
			kept, given = append(kept, given[index]), slices.Delete(given, index, index+1)
		case !isAbandoned:
			return nil, fmt.Errorf("data directory %s, last at %s, is missing; mount its volume and give it as a --data-dir. If it "+
				"is lost for good, add --abandon-data-dir %[1]s, and this node rebuilds its replicas from other nodes", member.FormatID(), member.Path)
		}
	}
	hasPrimary := len(kept) > 0 && kept[0].label.id == stored.Members[0].ID
	var added []candidate
	for _, found := range given {
		switch {
		case !found.hasData:
			added = append(added, found)
		case len(kept) == 0:
			kept, hasPrimary = append(kept, found), true
		default:
			return nil, fmt.Errorf("data directory %s holds data that does not belong with %s: it is another node's, was abandoned, or "+
				"one of them is an old copy; check the mounts, or empty it to add it as a new directory", found.path, kept[0].path)
		}
	}
	if !hasPrimary && len(added) > 0 {
		return slices.Concat(added[:1], kept, added[1:]), nil
	}
	return append(kept, added...), nil
}

// checkFirstAddition precedes any write to the directory of a node that has had only that one.
func checkFirstAddition(config *process.Config, files vfs.FS, directory string) error {
	stored, err := readIdentity(files, directory, version.NewestCluster)
	switch {
	case IsMissingOrDamaged(err):
		return nil
	case err != nil:
		return fmt.Errorf("read data directory %s: %w", directory, err)
	case stored.Cluster != 0 && stored.Format < version.Cluster5 && !stored.HasSeveralDirectories:
		return fmt.Errorf("data directory %s is at cluster version %d, whose release could not run it with a second one; start with "+
			"it alone, and finalize the upgrade first", directory, stored.Format)
	}
	return checkOwner(config, directory, stored)
}

// labelDirectories gives a label to those of given that have none, and makes all labels durable that no list names yet.
func labelDirectories(files vfs.FS, given []candidate, shared label, stored memberList, random *rand.Rand, logger *slog.Logger) error {
	for index := range given {
		found := &given[index]
		if slices.ContainsFunc(stored.Members, func(member Member) bool { return member.ID == found.label.id }) {
			continue
		}
		if found.label.id == 0 {
			found.label = label{shared.node, shared.set, random.Uint32() | 1}
		}
		logger.Info("adding a data directory", "path", found.path, "id", Member{ID: found.label.id}.FormatID(), "has_wal", index == 0)
		if err := createEmptyFile(files, path.Join(found.path, found.label.formatName())); err != nil {
			return fmt.Errorf("initialize data directory %s: %w", found.path, err)
		}
	}
	return nil
}

// storeMembers brings each copy of the list up to date.
func storeMembers(files vfs.FS, given []candidate, stored memberList, logger *slog.Logger) ([]Member, error) {
	current := memberList{Version: stored.Version}
	for _, found := range given {
		current.Members = append(current.Members, Member{found.label.id, found.path})
	}
	if !slices.Equal(current.Members, stored.Members) || stored.Version == 0 {
		current.Version++
	}
	isSameSet := slices.EqualFunc(current.Members, stored.Members, func(a, b Member) bool { return a.ID == b.ID })
	content, _ := json.Marshal(current) // plain data
	for index, found := range given {
		var err error
		if found.list.Version != current.Version || !slices.Equal(found.list.Members, current.Members) {
			err = vfs.WriteSmallFile(files, path.Join(found.path, memberListName), content)
		} else {
			err = files.SyncDirectory(found.path) // the previous process may have ended before it did
		}
		// The outdated list of a full secondary yields to the newer ones. The primary's must name a member before it has a
		// witness, or a start without that member would take it for abandoned.
		if vfs.IsOutOfSpace(err) && (isSameSet || index > 0 && found.list.Version > 0) {
			logger.Warn("could not update the list of data directories", "path", found.path, "error", err)
		} else if err != nil {
			return nil, fmt.Errorf("update data directory %s: %w", found.path, err)
		}
	}
	return current.Members, nil
}
