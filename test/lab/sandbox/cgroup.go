package sandbox

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	unifiedRoot   = "/sys/fs/cgroup"
	blkioRoot     = "/sys/fs/cgroup/blkio"
	removeTimeout = 10 * time.Second
)

// cgroups is the hierarchy that has the block I/O controller.
type cgroups struct {
	root   string
	device string // major:minor of a whole disk
}

func isPresent(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func findCgroups(dataDirectory string) (cgroups, error) {
	var status unix.Stat_t
	if err := unix.Stat(dataDirectory, &status); err != nil {
		return cgroups{}, fmt.Errorf("%s: %w", dataDirectory, err)
	}
	number := uint64(status.Dev) //nolint:unconvert // the field's type depends on the platform
	devicePath, err := filepath.EvalSymlinks(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(number), unix.Minor(number)))
	if err != nil {
		return cgroups{}, fmt.Errorf("%s is not on a block device, so the kernel cannot limit its I/O", dataDirectory)
	}
	if isPresent(filepath.Join(devicePath, "partition")) {
		devicePath = filepath.Dir(devicePath)
	}
	device, err := os.ReadFile(filepath.Join(devicePath, "dev"))
	if err != nil {
		return cgroups{}, err
	}
	c := cgroups{root: blkioRoot, device: strings.TrimSpace(string(device))}
	if isPresent(blkioRoot) {
		return c, nil
	}
	c.root = unifiedRoot
	return c, c.write("", "cgroup.subtree_control", "+io")
}

func (c cgroups) getPath(name, file string) string { return filepath.Join(c.root, name, file) }

func (c cgroups) write(name, file, content string) error {
	return os.WriteFile(c.getPath(name, file), []byte(content), 0)
}

func (c cgroups) create(name string) error { return os.Mkdir(c.getPath(name, ""), 0o755) }

func (c cgroups) setRate(name string, bytesPerSecond int64) error {
	rate := strconv.FormatInt(bytesPerSecond, 10)
	if c.root == blkioRoot {
		return errors.Join(
			c.write(name, "blkio.throttle.read_bps_device", c.device+" "+rate),
			c.write(name, "blkio.throttle.write_bps_device", c.device+" "+rate))
	}
	if bytesPerSecond == 0 {
		rate = "max"
	}
	return c.write(name, "io.max", fmt.Sprintf("%s rbps=%s wbps=%s", c.device, rate, rate))
}

// getBytes reads lines such as "254:0 Read 4096" (v1) or "254:0 rbytes=4096 wbytes=0" (v2).
func (c cgroups) getBytes(name string) (readBytes, writtenBytes int64, err error) {
	file := "io.stat"
	if c.root == blkioRoot {
		file = "blkio.throttle.io_service_bytes"
	}
	content, err := os.ReadFile(c.getPath(name, file))
	counters := map[string]*int64{"Read": &readBytes, "rbytes": &readBytes, "Write": &writtenBytes, "wbytes": &writtenBytes}
	for line := range strings.Lines(string(content)) {
		fields := strings.Fields(strings.ReplaceAll(line, "=", " "))
		for index := 1; index+1 < len(fields) && fields[0] == c.device && err == nil; index += 2 {
			if counter := counters[fields[index]]; counter != nil {
				*counter, err = strconv.ParseInt(fields[index+1], 10, 64)
			}
		}
	}
	return readBytes, writtenBytes, err
}

// removeAll kills the members of the cgroups whose name has prefix, and removes those cgroups.
func (c cgroups) removeAll(prefix string) error {
	paths, _ := filepath.Glob(c.getPath(prefix+"*", "")) // the pattern is well formed
	var errs []error
	for _, path := range paths {
		err := os.Remove(path)
		for deadline := time.Now().Add(removeTimeout); errors.Is(err, unix.EBUSY) && time.Now().Before(deadline); err = os.Remove(path) {
			members, _ := os.ReadFile(filepath.Join(path, "cgroup.procs")) // the removal reports a lasting failure
			for _, member := range strings.Fields(string(members)) {
				if processID, err := strconv.Atoi(member); err == nil && processID > 0 {
					_ = unix.Kill(processID, unix.SIGKILL) // it may have exited
				}
			}
			time.Sleep(10 * time.Millisecond)
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}
