package memory

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// createCgroup returns a child of this process's memory cgroup, in which the kernel kills a process above limitBytes.
func createCgroup(t *testing.T, limitBytes int) (directory string) {
	memberships, err := os.ReadFile("/proc/self/cgroup")
	require.NoError(t, err)
	root, limitFile := "/sys/fs/cgroup/memory", "memory.limit_in_bytes"
	match := regexp.MustCompile(`(?m)^\d+:memory:(.*)$`).FindSubmatch(memberships)
	if match == nil {
		root, limitFile = "/sys/fs/cgroup", "memory.max"
		match = regexp.MustCompile(`(?m)^0::(.*)$`).FindSubmatch(memberships)
	}
	require.NotNil(t, match, "no memory cgroup in %s", memberships)
	directory, err = os.MkdirTemp(filepath.Join(root, string(match[1])), "pacelog-test-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.Remove(directory)) })
	require.FileExists(t, filepath.Join(directory, limitFile), "this process's cgroup does not delegate the memory controller")
	writeNumber(t, filepath.Join(directory, limitFile), limitBytes)
	return directory
}

func writeNumber(t *testing.T, path string, number int) {
	require.NoError(t, os.WriteFile(path, []byte(strconv.Itoa(number)), 0))
}

func getPeakResidentBytes(t *testing.T, processID int) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	require.NoError(t, err, "the node has exited")
	match := regexp.MustCompile(`VmHWM:\s+(\d+) kB`).FindSubmatch(status)
	require.NotNil(t, match, "the node has exited")
	kibibytes, err := strconv.Atoi(string(match[1]))
	require.NoError(t, err)
	return kibibytes << 10
}
