package memory

import (
	"errors"
	"fmt"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// BaseLimitBytes is the limit for which the manual states each bound. It suits 170 replicas and 5,000 appends/s.
	BaseLimitBytes = 512 << 20
	// MinLimitBytes is the lowest limit at which a node starts.
	MinLimitBytes = 64 << 20
	// maxDefaultLimitBytes holds 20,000 replicas and 25,000 TLS connections. More would only lengthen queues.
	maxDefaultLimitBytes = 4 << 30
)

// DetectDefaultLimit returns the memory limit of each of nodeCount nodes that share this process's machine and cgroup.
// If the cgroup's limit is unreadable, it returns BaseLimitBytes, with the cause.
func DetectDefaultLimit(nodeCount int) (int64, error) {
	machineBytes, err := memlimit.FromSystem()
	if err != nil {
		return BaseLimitBytes, fmt.Errorf("read the machine's memory size: %w", err)
	}
	cgroupBytes, err := memlimit.FromCgroup()
	switch {
	case errors.Is(err, memlimit.ErrNoLimit), errors.Is(err, memlimit.ErrNoCgroup), errors.Is(err, memlimit.ErrCgroupsNotSupported):
		cgroupBytes = 0
	case err != nil:
		return BaseLimitBytes, fmt.Errorf("read the cgroup's memory limit: %w", err)
	}
	return computeDefaultLimit(machineBytes, cgroupBytes, nodeCount), nil
}

// computeDefaultLimit takes a cgroupBytes of 0 for no limit. A cgroup is dedicated to the nodes, but also pays for their
// socket buffers and page cache, for which a quarter remains. A machine may run other programs, so the nodes take only
// a quarter of it, or what they need for BaseLimitBytes each.
func computeDefaultLimit(machineBytes, cgroupBytes uint64, nodeCount int) int64 {
	count := uint64(max(1, nodeCount))
	totalBytes := min(max(machineBytes/4, count*BaseLimitBytes), machineBytes/4*3)
	if cgroupBytes > 0 && cgroupBytes < machineBytes {
		totalBytes = cgroupBytes / 4 * 3
	}
	return int64(min(max(totalBytes/count, MinLimitBytes), maxDefaultLimitBytes)) &^ (1<<20 - 1)
}
