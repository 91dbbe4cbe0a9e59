package lab

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"pacelog/internal/api"
	"pacelog/internal/localcluster"
	"pacelog/internal/node"
	"pacelog/internal/retry"
)

const (
	stopTimeout = 30 * time.Second
	// cpuPeriod is how often a CPU limit stops or continues its process.
	cpuPeriod = 2 * time.Millisecond
	// cpuProfileSeconds is the length of one profile. Short ones show a phase alone, and survive a kill.
	cpuProfileSeconds = 5
)

// member is a node of the cluster under test.
type member struct {
	*localcluster.Node
	client *api.Client
	// shouldRun is false from just before the lab stops the node until it has started it again.
	shouldRun atomic.Bool
	isMember  atomic.Bool                 // from its first start until it is decommissioned
	report    atomic.Pointer[node.Report] // the latest of the running process, or nil

	mutex        sync.Mutex
	cpuTimes     map[int]time.Duration // by process ID
	peakRSSBytes int64
	endCPULimit  func()
}

func (m *member) isResponsive() bool { return m.shouldRun.Load() && !m.IsPaused() }

func (m *member) start() error {
	m.report.Store(nil)
	if err := m.Start(); err != nil {
		return err
	}
	m.isMember.Store(true)
	m.shouldRun.Store(true)
	return nil
}

// stop sends SIGTERM if isGraceful, and otherwise SIGKILL.
func (m *member) stop(isGraceful bool) error {
	m.sampleUsage()
	m.shouldRun.Store(false)
	if isGraceful {
		return m.Stop(stopTimeout)
	}
	m.Kill()
	return nil
}

// readCPUTime reads a process's CPU clock, whose ID clock_getcpuclockid(3) forms in the same way.
func readCPUTime(processID int) (time.Duration, error) {
	const schedulerClock = 2
	var value unix.Timespec
	err := unix.ClockGettime(int32(^processID<<3|schedulerClock), &value)
	return time.Duration(value.Nano()), err
}

// readHostTicks returns the time that all cores of the host have spent busy, and in all.
func readHostTicks() (busyTicks, totalTicks int64, err error) {
	content, err := os.ReadFile("/proc/stat")
	if err != nil {
		return 0, 0, err
	}
	var user, nice, system, idle, ioWait, interrupt, softInterrupt, stolen int64
	_, err = fmt.Sscanf(string(content), "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &ioWait, &interrupt, &softInterrupt, &stolen)
	busyTicks = user + nice + system + interrupt + softInterrupt + stolen
	return busyTicks, busyTicks + idle + ioWait, err
}

// sampleUsage records the CPU time and the peak memory of the node's process, if it is running.
func (m *member) sampleUsage() {
	processID := m.GetProcessID()
	cpuTime, cpuErr := readCPUTime(processID)
	status, statusErr := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	_, rest, hasPeak := strings.Cut(string(status), "VmHWM:")
	if cpuErr != nil || statusErr != nil || !hasPeak || !m.IsRunning() {
		return
	}
	kibibytes, _ := strconv.ParseInt(strings.Fields(rest)[0], 10, 64) // the kernel writes a number
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.cpuTimes[processID] = max(m.cpuTimes[processID], cpuTime)
	m.peakRSSBytes = max(m.peakRSSBytes, kibibytes<<10)
}

// getUsage returns the figures over all of the node's processes.
func (m *member) getUsage() (cpuTime time.Duration, peakRSSBytes int64) {
	m.sampleUsage()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, processTime := range m.cpuTimes {
		cpuTime += processTime
	}
	return cpuTime, m.peakRSSBytes
}

// setCPULimit holds the node to a number of cores, or lifts the limit if that is 0.
func (m *member) setCPULimit(cores float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.endCPULimit != nil {
		m.endCPULimit()
		m.endCPULimit = nil
	}
	if cores > 0 {
		ctx, cancel := context.WithCancel(context.Background())
		var limiter sync.WaitGroup
		limiter.Go(func() { m.limitCPU(ctx, cores) })
		m.endCPULimit = func() {
			cancel()
			limiter.Wait()
		}
	}
}

// limitCPU stops the process while it has used more than its share. Failed signals mean that it is down.
func (m *member) limitCPU(ctx context.Context, cores float64) {
	var balance time.Duration
	previousCPUTime, _ := readCPUTime(m.GetProcessID())
	for previousTime := time.Now(); retry.Sleep(ctx, cpuPeriod); {
		cpuTime, _ := readCPUTime(m.GetProcessID())
		now := time.Now()
		balance += time.Duration(cores*float64(now.Sub(previousTime))) - max(cpuTime-previousCPUTime, 0)
		balance = min(balance, time.Duration(cores*float64(5*cpuPeriod)))
		previousCPUTime, previousTime = cpuTime, now
		if balance < 0 {
			_ = m.Signal(syscall.SIGSTOP)
		} else if !m.IsPaused() {
			_ = m.Signal(syscall.SIGCONT)
		}
	}
	if !m.IsPaused() {
		_ = m.Signal(syscall.SIGCONT)
	}
}

// captureProfiles stores consecutive CPU profiles, named by the second of the run at which each starts.
func (m *member) captureProfiles(ctx context.Context, client *http.Client, directory string, getElapsed func() time.Duration) {
	for ctx.Err() == nil {
		path := filepath.Join(directory, fmt.Sprintf("node-%d-%04.0fs.pprof", m.ID, getElapsed().Seconds()))
		if err := download(ctx, client, fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%d", m.HTTPAddress, cpuProfileSeconds), path); err != nil {
			retry.Sleep(ctx, 50*time.Millisecond) // the node is down
		}
	}
}

func download(ctx context.Context, client *http.Client, url, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s: %w", url, response.Status, err)
	}
	return os.WriteFile(path, content, 0o600)
}
