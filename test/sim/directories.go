package sim

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/version"
)

// A server's first data directory is the root of its memfs.FS, and the others are /disk2, /disk3 and so on. Faults of the
// whole server thus hit all of them.
const maxDirectoryCount = 4

var secondaryPattern = regexp.MustCompile(`^/disk\d`)

// getLogicalPath returns the path by which the node knows a file of any data directory.
func getLogicalPath(path string) string { return secondaryPattern.ReplaceAllString(path, "") }

func listDirectoryFaults(allowsDataLoss bool) []action {
	faults := []action{{"data directory added", (*cluster).addDirectory}, {"one data directory full", (*cluster).fillDirectory}}
	if allowsDataLoss {
		faults = append(faults, action{"one data directory lost", (*cluster).loseDirectory},
			action{"one data directory rolled back", (*cluster).rollBackDirectory})
	}
	return faults
}

func (s *server) listDirectories() []string {
	return append([]string{s.config.DataDirectory}, s.config.OtherDataDirectories...)
}

// addDirectory takes effect at the next start.
func (s *server) addDirectory() {
	s.config.OtherDataDirectories = append(slices.Clip(s.config.OtherDataDirectories), fmt.Sprintf("/disk%d", len(s.listDirectories())+1))
	s.disk.AddMountPoints(s.config.OtherDataDirectories)
	s.config.FileSystemIDs = map[string]uint64{}
	for _, directory := range s.listDirectories() {
		s.config.FileSystemIDs[directory] = 1
	}
}

func (c *cluster) addDirectory() {
	s := c.drawFaultTarget()
	if c.faults.isRollbackPending || c.faults.twin != nil || len(s.listDirectories()) == maxDirectoryCount ||
		s.process == nil || s.process.node.GetClusterVersion() < version.Cluster5 {
		return
	}
	c.crashServers((*server).kill, s)
	s.addDirectory()
}

// serverFS reports fullDirectory as full.
type serverFS struct {
	*memfs.FS
	server *server
}

func (f serverFS) GetSpace(path string) (freeBytes, totalBytes int64, err error) {
	if freeBytes, totalBytes, err = f.FS.GetSpace(path); path == f.server.fullDirectory {
		freeBytes = min(freeBytes, 512<<20) // half of the reserve
	}
	return freeBytes, totalBytes, err
}

// fillDirectory makes the stores leave one directory, so that each has files in several.
func (c *cluster) fillDirectory() {
	if s := c.drawFaultTarget(); len(s.config.OtherDataDirectories) > 0 && s.process != nil {
		s.fullDirectory = drawElement(c.random, s.listDirectories()...)
		c.scheduleUndo(func() { s.fullDirectory = "" })
	}
}

// restoreDirectory gives one directory of a server that is down the content that it has in source.
func (s *server) restoreDirectory(directory string, source *memfs.FS) {
	s.recordDiskLoss()
	s.restoreEntries(directory, source)
}

func (s *server) restoreEntries(directory string, source *memfs.FS) {
	s.disk.RestoreEntries(source, func(path string) bool { return path == directory || directory == "/" && getLogicalPath(path) == path })
	s.disk.AddMountPoints(s.config.OtherDataDirectories)
}

// replaceDirectory empties one directory of a server that is down, and abandons it as an operator would.
func (s *server) replaceDirectory(directory string) {
	for _, file := range s.disk.ListFiles() {
		if name, isLabel := strings.CutPrefix(file.Path, strings.TrimSuffix(directory, "/")+"/directory-"); isLabel {
			s.config.AbandonedDirectories = append(slices.Clip(s.config.AbandonedDirectories), name[strings.LastIndex(name, "-")+1:])
		} else if strings.HasPrefix(file.Path, directory+"/") && parseStore(file.Path).group != 0 {
			s.recordFileDamage(file.Path)
		}
	}
	if directory == "/" { // The loss of a secondary excuses only gaps.
		s.recordDiskLoss()
	}
	s.restoreEntries(directory, memfs.New(0))
}

func (c *cluster) loseDirectory() {
	if c.faults.isRollbackPending || c.faults.twin != nil {
		return
	}
	if s := c.chooseVictim(); len(s.config.OtherDataDirectories) > 0 && s.process != nil {
		c.crashServers((*server).cutPower, s)
		s.replaceDirectory(drawElement(c.random, s.listDirectories()...))
	}
}

func (c *cluster) rollBackDirectory() {
	if c.faults.isRollbackPending || c.faults.twin != nil || c.chooseVictim().process == nil {
		return
	}
	c.scheduleRestore("data directory rolled back", (*memfs.FS).Clone, nil, func(s *server, snapshot *memfs.FS) {
		s.restoreDirectory(drawElement(c.random, s.listDirectories()...), snapshot)
	})
}
