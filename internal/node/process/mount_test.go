package process

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIsBareMountPointOf(t *testing.T) {
	for name, test := range map[string]struct {
		actual, expected Mount
		isBare           bool
	}{
		"replaced volume":             {Mount{"/data", "/"}, Mount{"/data", "/"}, false},
		"root file system":            {Mount{"/", "/"}, Mount{"/data", "/"}, true},
		"outer volume":                {Mount{"/var", "/"}, Mount{"/var/lib/data", "/"}, true},
		"similar name":                {Mount{"/data", "/"}, Mount{"/data2", "/"}, false},
		"new volume":                  {Mount{"/data", "/"}, Mount{"/", "/"}, false},
		"container":                   {Mount{"/data", "/mnt/disk"}, Mount{"/data", "/"}, true},
		"container with subdirectory": {Mount{"/data", "/mnt/disk/node"}, Mount{"/data", "/node"}, true},
		"replaced host directory":     {Mount{"/data", "/volumes/b"}, Mount{"/data", "/volumes/a"}, false},
		"unknown mount":               {Mount{}, Mount{"/data", "/"}, false},
		"unknown expected mount":      {Mount{"/", "/"}, Mount{}, false},
	} {
		require.Equal(t, test.isBare, test.actual.IsBareMountPointOf(test.expected), name)
	}
}

func TestVolumeIsMissingWhateverTheOrderOfDirectories(t *testing.T) {
	expected := Mount{"/b", "/"}
	config := Config{DataDirectory: "/c/", Mounts: map[string]Mount{"/b": {"/b", "/mnt/b"}, "/c": {"/c", "/mnt/c"}}}
	require.Equal(t, []Mount{{"/c", "/mnt/c"}, {"/b", "/mnt/b"}}, config.ListMounts())
	require.True(t, IsVolumeMissing(config.ListMounts(), expected))
	require.False(t, IsVolumeMissing([]Mount{{"/", "/"}, expected}, expected), "only another directory is on the root file system")
}
