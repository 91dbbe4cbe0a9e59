package process

import (
	"path"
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

// GetMount returns that of the data directory with the WAL.
func (c *Config) GetMount() Mount { return c.Mounts[path.Clean(c.DataDirectory)] }
