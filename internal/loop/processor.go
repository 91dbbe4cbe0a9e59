package loop

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// GetProcessorUsage implements Loop. GOMAXPROCS reflects the affinity mask and the cgroup's quota.
func (l *Realtime) GetProcessorUsage() (usedTime time.Duration, coreCount int) {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), runtime.GOMAXPROCS(0)
}
