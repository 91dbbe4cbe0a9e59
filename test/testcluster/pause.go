package testcluster

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

// waitUntilPaused follows SIGSTOP. All threads keep running until the one that got the signal is scheduled, and none
// once any has stopped. It does not wait on a system without /proc.
func (c *Cluster) waitUntilPaused(id ids.Node) {
	c.t.Helper()
	pattern := fmt.Sprintf("/proc/%d/task/*/status", c.GetNode(id).GetProcessID())
	require.Eventually(c.t, func() bool {
		paths, _ := filepath.Glob(pattern) // fails only for a malformed pattern
		return len(paths) == 0 || slices.ContainsFunc(paths, func(path string) bool {
			status, _ := os.ReadFile(path) // the thread may have exited
			return bytes.Contains(status, []byte("State:\tT"))
		})
	}, Timeout, time.Millisecond, "node %d has not stopped after SIGSTOP", id)
}
