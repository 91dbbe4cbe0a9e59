package process

import (
	"maps"
	"path"
	"slices"
	"strings"
)

// Mount is the mount that holds a data directory. It is zero if the system does not tell.
type Mount struct {
	Point string `json:"point"`
	// Root is the directory of the file system that is mounted there. It is "/" unless the mount is a bind mount.
	Root string `json:"root"`
}

// IsBareMountPointOf reports that m is where the directory would be if the volume of expected were not mounted: on a
// mount above it, or, as a container sees that, in a bind mount of the host's mount point.
func (m Mount) IsBareMountPointOf(expected Mount) bool {
	switch {
	case m.Point == "" || expected.Point == "":
		return false
	case m.Point != expected.Point:
		return strings.HasPrefix(expected.Point, strings.TrimSuffix(m.Point, "/")+"/")
	}
	return m.Root != expected.Root && (expected.Root == "/" || strings.HasSuffix(m.Root, expected.Root))
}

// IsVolumeMissing reports that none of a node's mounts is expected, and that one is its bare mount point. An empty node
// cannot know which of its data directories had the WAL.
func IsVolumeMissing(mounts []Mount, expected Mount) bool {
	return !slices.Contains(mounts, expected) && slices.ContainsFunc(mounts, func(m Mount) bool { return m.IsBareMountPointOf(expected) })
}

// ListMounts returns those of the data directories, first that with the WAL.
func (c *Config) ListMounts() (mounts []Mount) {
	for _, directory := range slices.Sorted(maps.Keys(c.Mounts)) {
		if directory == path.Clean(c.DataDirectory) {
			mounts = slices.Insert(mounts, 0, c.Mounts[directory])
		} else {
			mounts = append(mounts, c.Mounts[directory])
		}
	}
	return mounts
}
