package sim

import (
	"fmt"
	"slices"

	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/storage/wal"
)

func formatWALDirectory(incarnation ids.Incarnation) string {
	return fmt.Sprintf("/data-%016x/wal", incarnation)
}

// listReferencedPaths returns the first and the last file of each range of retained WAL files that a replica needs.
func (p *process) listReferencedPaths() (paths []string) {
	for _, checked := range p.replicas {
		for _, files := range checked.replica.GetCoverage().References.Files {
			directory := formatWALDirectory(ids.Incarnation(files.LogID))
			paths = append(paths, wal.GetFilePath(directory, int(files.Start)), wal.GetFilePath(directory, int(files.End-1)))
		}
	}
	return paths
}

// checkReferences requires that references are written only at their cluster version, and that their files exist.
func (p *process) checkReferences(report *node.Report) {
	c, paths := p.cluster, p.listReferencedPaths()
	if len(paths) == 0 || p.isStopping {
		return
	}
	c.counts["report with references to the WAL"]++
	files := p.disk.ListFiles()
	for _, path := range paths {
		isPresent := slices.ContainsFunc(files, func(file memfs.FileInfo) bool { return getLogicalPath(file.Path) == path })
		if !isPresent && !p.damage.incarnations[parseStore(path).incarnation] {
			c.fail(checkDurability, "node %d refers to the missing file %s", p.config.ID, path)
		}
	}
}

// preferReferencedFiles often narrows the candidates for damage to the retained WAL files, if there are any.
func (s *server) preferReferencedFiles(candidates []memfs.FileInfo) []memfs.FileInfo {
	if s.process == nil {
		return candidates
	}
	paths := s.process.listReferencedPaths()
	if len(paths) == 0 || s.cluster.drawChance(0.3) {
		return candidates
	}
	s.cluster.counts["retained WAL file damaged"]++
	return slices.DeleteFunc(s.disk.ListFiles(), func(file memfs.FileInfo) bool { return !slices.Contains(paths, file.Path) })
}

// findDeferredWork returns "" once no node has a reference or a retained file.
func (c *cluster) findDeferredWork() string {
	for _, s := range c.getActiveServers() {
		if s.process == nil || s.process.report == nil {
			return fmt.Sprintf("node %d has restarted", s.config.ID)
		}
		if status := s.process.report.DeferredFlush; status.ReferencedBytes+status.RetainedBytes > 0 {
			return fmt.Sprintf("node %d has not finished its deferred flush: %+v", s.config.ID, status)
		}
		// The node may not know of a file. A damaged WAL, which it has not noticed, cannot be checked.
		log, err := wal.Open(s.disk.Clone(), formatWALDirectory(s.getIncarnation()), func(uint64, []byte) error { return nil })
		if err == nil && len(log.TakeReleasedFiles()) > 0 {
			return fmt.Sprintf("node %d keeps an unused WAL file", s.config.ID)
		}
	}
	return ""
}
