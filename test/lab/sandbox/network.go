package sandbox

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

const (
	namespaceDirectory = "/run/netns"
	hostInterface      = "eth0"
	// unusedHardwareAddress belongs to no interface, so frames for it vanish without an error.
	unusedHardwareAddress = "02:ff:ff:ff:ff:ff"
	// burstBytes holds one segmentation offload packet, and queueLatency is a switch port's buffer.
	burstBytes   = 128 << 10
	queueLatency = "20ms"
)

func (s *Sandbox) getHardwareAddress(host int) string {
	return fmt.Sprintf("02:00:c6:12:%02x:%02x", s.slot, host+1)
}

func (s *Sandbox) createBridge() error {
	bridge := s.getName(0)
	return s.runBatch("ip", 0,
		fmt.Sprintf("link add %s address %s type bridge", bridge, s.getHardwareAddress(0)),
		fmt.Sprintf("address add %s/24 dev %s", s.GetAddress(0), bridge),
		fmt.Sprintf("link set %s up", bridge))
}

func (s *Sandbox) createNamespace(host int) error {
	name := s.getName(host)
	err := s.runBatch("ip", 0,
		"netns add "+name,
		fmt.Sprintf("link add %s type veth peer name %s address %s netns %s", name, hostInterface, s.getHardwareAddress(host), name),
		fmt.Sprintf("link set %s master %s up", name, s.getName(0)))
	if err != nil {
		return err
	}
	return s.runBatch("ip", host,
		fmt.Sprintf("address add %s/24 dev %s", s.GetAddress(host), hostInterface),
		"link set "+hostInterface+" up", "link set lo up")
}

// removeNetwork deletes the interfaces first, because those of a deleted namespace disappear only later.
func (s *Sandbox) removeNetwork() error {
	var lines []string
	for _, kind := range []struct{ directory, command string }{{"/sys/class/net", "link delete "}, {namespaceDirectory, "netns delete "}} {
		paths, _ := filepath.Glob(filepath.Join(kind.directory, s.getPrefix()+"*")) // the pattern is well formed
		for _, path := range paths {
			lines = append(lines, kind.command+filepath.Base(path))
		}
	}
	return s.runBatch("ip", 0, lines...)
}

// setNetworkRate shapes both ends of a host's link. Without a limit the filter stays, at a rate that no
// virtual interface reaches.
func (s *Sandbox) setNetworkRate(host int, bytesPerSecond int64) error {
	burst := burstBytes
	if bytesPerSecond == 0 {
		bytesPerSecond, burst = 12_500_000_000, 128*burstBytes
	}
	getLine := func(device string) string {
		return fmt.Sprintf("qdisc replace dev %s root tbf rate %dbit burst %d latency %s", device, 8*bytesPerSecond, burst, queueLatency)
	}
	return errors.Join(s.runBatch("tc", 0, getLine(s.getName(host))), s.runBatch("tc", host, getLine(hostInterface)))
}

// GetReceivedBytes returns the bytes that the bridge has sent to a host, headers included.
func (s *Sandbox) GetReceivedBytes(host int) (uint64, error) {
	content, err := os.ReadFile(filepath.Join("/sys/class/net", s.getName(host), "statistics", "tx_bytes"))
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(strings.TrimSpace(string(content)), 10, 64)
}

// SetBlocked silently drops, or delivers again, the packets from one host to others.
func (s *Sandbox) SetBlocked(from int, to []int, isBlocked bool) error {
	device := hostInterface
	if from == 0 {
		device = s.getName(0)
	}
	var lines []string
	for _, host := range to {
		hardwareAddress := s.getHardwareAddress(host)
		if isBlocked {
			hardwareAddress = unusedHardwareAddress
		}
		lines = append(lines, fmt.Sprintf("neighbor replace %s lladdr %s dev %s nud permanent", s.GetAddress(host), hardwareAddress, device))
	}
	return s.runBatch("ip", from, lines...)
}
