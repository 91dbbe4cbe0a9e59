// Package sandbox runs any server under disk and network limits that the Linux kernel enforces: each host
// is a network namespace behind two token bucket filters, and a block I/O cgroup. It needs root, iproute2
// and nsenter.
package sandbox

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	lockDirectory = "/run/pacelog-lab"
	slotCount     = 256
	// MaxHostCount is what a /24 network holds beside the bridge.
	MaxHostCount = 253
)

// Limits are a host's limits. Zero means none.
type Limits struct {
	// DiskBytesPerSecond applies to reads and to writes separately. With cgroup v1 it covers direct and
	// synced I/O, but not the kernel's background writeback.
	DiskBytesPerSecond    int64
	NetworkBytesPerSecond int64 // in each direction
}

// Sandbox is a set of hosts, numbered from 1, on a bridge. Host 0 is the calling process, without limits.
// Each sandbox of a machine locks a slot, which determines its names and its network in 198.18.0.0/16,
// the range reserved for benchmarks.
type Sandbox struct {
	slot    int
	lock    *os.File
	cgroups cgroups
}

// Create sets up hostCount hosts without limits, whose data will be on the device of dataDirectory. It
// removes what a killed user of the same slot left behind.
func Create(hostCount int, dataDirectory string) (*Sandbox, error) {
	if os.Geteuid() != 0 {
		return nil, errors.New("limits enforced by the kernel need root")
	}
	if hostCount < 1 || hostCount > MaxHostCount {
		return nil, fmt.Errorf("host count %d is outside 1 to %d", hostCount, MaxHostCount)
	}
	s := &Sandbox{}
	var err error
	if s.cgroups, err = findCgroups(dataDirectory); err != nil {
		return nil, err
	}
	if err := s.lockSlot(); err != nil {
		return nil, err
	}
	if err = s.remove(); err == nil {
		err = s.createBridge()
	}
	for host := 1; host <= hostCount && err == nil; host++ {
		err = errors.Join(s.createNamespace(host), s.cgroups.create(s.getName(host)))
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Sandbox) lockSlot() error {
	if err := os.MkdirAll(lockDirectory, 0o700); err != nil {
		return err
	}
	for slot := range slotCount {
		lock, err := os.OpenFile(filepath.Join(lockDirectory, fmt.Sprintf("%d.lock", slot)), os.O_CREATE|os.O_RDWR, 0o600)
		if err != nil {
			return err
		}
		if unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil {
			s.slot, s.lock = slot, lock
			return nil
		}
		lock.Close()
	}
	return fmt.Errorf("all %d slots in %s are in use", slotCount, lockDirectory)
}

// Close kills the processes that still run on the hosts, and removes the hosts.
func (s *Sandbox) Close() error { return errors.Join(s.remove(), s.lock.Close()) }

func (s *Sandbox) remove() error {
	return errors.Join(s.cgroups.removeAll(s.getPrefix()), s.removeNetwork())
}

func (s *Sandbox) getPrefix() string { return fmt.Sprintf("pacelab%d-", s.slot) }

// getName returns the name of a host's namespace, cgroup and bridge port; for host 0, of the bridge.
func (s *Sandbox) getName(host int) string { return fmt.Sprint(s.getPrefix(), host) }

// GetAddress returns a host's IP address.
func (s *Sandbox) GetAddress(host int) string { return fmt.Sprintf("198.18.%d.%d", s.slot, host+1) }

// GetCommandPrefix returns the arguments that run the command after them on a host, in the same process.
func (s *Sandbox) GetCommandPrefix(host int) []string {
	return []string{
		"sh", "-c", `echo $$ > "$0" && exec "$@"`, s.cgroups.getPath(s.getName(host), "cgroup.procs"),
		"nsenter", "--net=" + filepath.Join(namespaceDirectory, s.getName(host)),
	}
}

// SetLimits replaces a host's limits.
func (s *Sandbox) SetLimits(host int, limits Limits) error {
	return errors.Join(s.cgroups.setRate(s.getName(host), limits.DiskBytesPerSecond), s.setNetworkRate(host, limits.NetworkBytesPerSecond))
}

// GetDiskBytes returns what a host's processes have read from and written to the device.
func (s *Sandbox) GetDiskBytes(host int) (readBytes, writtenBytes int64, err error) {
	return s.cgroups.getBytes(s.getName(host))
}

// runBatch runs lines with ip or tc, in a host's namespace.
func (s *Sandbox) runBatch(tool string, host int, lines ...string) error {
	arguments := []string{"-batch", "-"}
	if host != 0 {
		arguments = append([]string{"-netns", s.getName(host)}, arguments...)
	}
	command := exec.Command(tool, arguments...)
	command.Stdin = strings.NewReader(strings.Join(lines, "\n") + "\n")
	// A process group of its own keeps Ctrl-C from interrupting the cleanup.
	command.SysProcAttr = &unix.SysProcAttr{Setpgid: true}
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s %q on host %d: %w: %s", tool, lines, host, err, strings.TrimSpace(string(output)))
	}
	return nil
}
