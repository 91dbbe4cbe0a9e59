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
