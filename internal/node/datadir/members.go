package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"pacelog/internal/ids"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/spanfs"
)

// Each data directory of a node that has had several holds a label and a copy of the list of members. The label is an empty
// file, so it has no content that could be damaged.
const (
	labelFormat    = "directory-%d-%016x-%08x"
	memberListName = "directories"
)

// label names a directory: its node, the set of directories that were initialized together or added later, and itself.
type label struct {
	node ids.Node
	set  uint64
	id   uint32
}

func (l label) formatName() string { return fmt.Sprintf(labelFormat, l.node, l.set, l.id) }

// Member is one of a node's data directories.
type Member struct {
	ID uint32 `json:"id"`
	// Path is the one of the latest start. It serves messages and offline commands, and identifies nothing.
	Path string `json:"path"`
}

// FormatID returns the ID as operators see it.
func (m Member) FormatID() string { return fmt.Sprintf("%08x", m.ID) }

// memberList is the content of memberListName. The copy with the highest Version applies.
type memberList struct {
	Version uint64 `json:"version"`
	// Members starts with the primary, which has the WAL and every file but the stores' data files.
	Members []Member `json:"members"`
}

// Disks is the data directories of a node, the primary first. It is immutable.
type Disks struct {
	Members []Member
	// FS is the union of all members, under the primary's path.
	FS vfs.FS
	// Span is FS, or nil with one member.
	Span *spanfs.FS
	// Physical takes the real paths of any member.
	Physical vfs.FS
}

// NewSingleDisk returns the Disks of a node with only directory.
func NewSingleDisk(files vfs.FS, directory string) *Disks {
	return &Disks{Members: []Member{{Path: directory}}, FS: files, Physical: files}
}

// ListMembers returns the data directories, the primary first.
func (d *Directory) ListMembers() []Member { return d.Disks.Members }

// GetFileSuffix tells the primary's files about a disk apart.
func (d *Disks) GetFileSuffix(disk int) string {
	if disk == spanfs.Primary {
		return ""
	}
	return "-" + d.Members[disk].FormatID()
}

func newDisks(files vfs.FS, own label, members []Member) *Disks {
	disks := &Disks{Members: members, FS: files, Physical: files}
	if len(members) > 1 {
		var roots []spanfs.Root
		for _, member := range members {
			roots = append(roots, spanfs.Root{Path: member.Path, LabelName: label{own.node, own.set, member.ID}.formatName()})
		}
		disks.Span = spanfs.New(files, roots, segment.IsDataFileName)
		disks.FS = disks.Span
	}
	return disks
}

// candidate is what a given path holds.
type candidate struct {
	path    string
	label   label // zero without one
	list    memberList
	hasData bool
}

func inspectDirectory(files vfs.FS, directory string) (candidate, error) {
	found := candidate{path: directory}
	names, err := files.List(directory)
	if err != nil {
		return found, fmt.Errorf("read data directory %s: %w", directory, err)
	}
	for _, name := range names {
		var parsed label
		if _, err := fmt.Sscanf(name, labelFormat, &parsed.node, &parsed.set, &parsed.id); err != nil || parsed.formatName() != name {
			found.hasData = found.hasData || name == IdentityFileName || name == DisplacedName || strings.HasPrefix(name, incarnationPrefix)
		} else if found.label.id == 0 {
			found.label = parsed
		} else {
			return found, fmt.Errorf("data directory %s has the labels %s and %s, so one directory was copied into another",
				directory, found.label.formatName(), name)
		}
	}
	if found.label.id == 0 {
		return found, nil
	}
	content, err := vfs.ReadSmallFile(files, path.Join(directory, memberListName))
	if err == nil {
		err = json.Unmarshal(content, &found.list)
	}
	if err != nil && !IsMissingOrDamaged(err) { // another member has a copy
		return found, fmt.Errorf("read data directory %s: %w", directory, err)
	}
	return found, nil
}

// OpenForReading returns the tree in which an offline command reads directory, and its path there. That is a union if
// directory, an absolute path, is an incarnation or a displaced replica of a node with several data directories.
func OpenForReading(files vfs.FS, directory string) (vfs.FS, string, error) {
	for _, root := range []string{path.Dir(directory), path.Dir(path.Dir(directory))} {
		found, err := inspectDirectory(files, root)
		if err != nil || len(found.list.Members) < 2 {
			continue // an unreadable parent is no data directory
		}
		members := slices.Clone(found.list.Members)
		for index, member := range members {
			if member.ID == found.label.id {
				members[index].Path = root
			} else if other, _ := inspectDirectory(files, member.Path); other.label != (label{found.label.node, found.label.set, member.ID}) {
				return nil, "", fmt.Errorf("a part of %s may be in data directory %s, which is not at %s; mount it there, or copy "+
					"the parts from all data directories into one directory elsewhere", directory, member.FormatID(), member.Path)
			}
		}
		return newDisks(files, found.label, members).FS, path.Join(members[0].Path, strings.TrimPrefix(directory, root)), nil
	}
	return files, directory, nil
}

func createEmptyFile(files vfs.FS, filePath string) error {
	file, err := files.Open(filePath, vfs.Create)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), files.SyncDirectory(path.Dir(filePath)))
}

// writeCopies writes a small file of the tree to every member, the primary last. A copy serves only after the loss of the
// primary's, which starts a new incarnation, so a full or failing secondary does not fail the write.
func (d *Directory) writeCopies(file vfs.SmallFile) error {
	for disk := len(d.Disks.Members) - 1; disk > spanfs.Primary; disk-- {
		copied := file
		copied.Path = d.Disks.Span.GetPhysicalPath(disk, file.Path)
		err := d.Disks.Span.EnsureDirectory(disk, path.Dir(file.Path))
		if err == nil {
			err = vfs.WriteSmallFiles(d.Disks.Physical, []vfs.SmallFile{copied})[0]
		}
		if err != nil {
			d.Logger.Warn("could not write a copy", "path", copied.Path, "error", err)
		}
	}
	if d.Disks.Span != nil {
		if err := d.Disks.Span.EnsureDirectory(spanfs.Primary, path.Dir(file.Path)); err != nil {
			return err
		}
	}
	return vfs.WriteSmallFiles(d.Disks.Physical, []vfs.SmallFile{file})[0]
}
