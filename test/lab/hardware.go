package lab

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"pacelog/internal/localcluster"
	"pacelog/test/lab/sandbox"
	"pacelog/test/lab/throttle"
)

type dialer = func(ctx context.Context, address string) (net.Conn, error)

// hardware is what limits the nodes.
type hardware interface {
	// configure makes the cluster's processes run on this hardware.
	configure(options *localcluster.Options)
	// connect links the cluster's nodes, and returns the load generator's dialer, or nil for plain TCP.
	connect(cluster *localcluster.Cluster) (dialer, error)
	setLimits(machine int, limits throttle.Limits) error
	setDiskFault(machine int, fault throttle.DiskFault)
	setBlocked(from int, to []int, isBlocked bool) error
	getUsage(machine int) (throttle.Usage, error)
	close() error
}

// emulatedHardware runs the lab's own executable as each node.
type emulatedHardware struct {
	*throttle.Hardware
	executable, configPath string
	node                   nodeConfig
}

func newEmulatedHardware(scenario *Scenario, directory, executable string) (h *emulatedHardware, err error) {
	h = &emulatedHardware{executable: executable, configPath: filepath.Join(directory, "lab.json")}
	h.node.StatePath, h.node.HasLinks = filepath.Join(directory, "hardware.state"), scenario.needsLinks()
	if h.node.Experiments, err = scenario.getExperiments(); err == nil {
		h.Hardware, err = throttle.Open(h.node.StatePath)
	}
	return h, err
}

func (h *emulatedHardware) configure(options *localcluster.Options) {
	options.Command = []string{h.executable, nodeCommandName, h.configPath}
}

func (h *emulatedHardware) connect(cluster *localcluster.Cluster) (dialer, error) {
	h.node.Machines = map[string]int{}
	for _, member := range cluster.Nodes {
		h.node.Machines[member.KafkaAddress], h.node.Machines[member.PeerAddress] = int(member.ID), int(member.ID)
	}
	encoded, err := json.Marshal(h.node)
	if err != nil {
		return nil, err
	}
	return h.node.getDialer(h.Hardware, throttle.Clients), os.WriteFile(h.configPath, encoded, 0o600)
}

func (h *emulatedHardware) setLimits(machine int, limits throttle.Limits) error {
	h.SetLimits(machine, limits)
	return nil
}

func (h *emulatedHardware) setDiskFault(machine int, fault throttle.DiskFault) {
	h.SetDiskFault(machine, fault)
}

func (h *emulatedHardware) setBlocked(from int, to []int, isBlocked bool) error {
	for _, machine := range to {
		h.SetBlocked(from, machine, isBlocked)
	}
	return nil
}

func (h *emulatedHardware) getUsage(machine int) (throttle.Usage, error) {
	return h.GetUsage(machine), nil
}

func (h *emulatedHardware) close() error { return nil }

// kernelHardware runs the shipped binary. The kernel enforces the two rates, and adds no latency.
type kernelHardware struct {
	*sandbox.Sandbox
	binary string
}

func newKernelHardware(scenario *Scenario, directory, binary string) (*kernelHardware, error) {
	if len(scenario.Experiments) > 0 {
		return nil, errors.New("the shipped binary has no experiments; run them without --kernel")
	}
	for _, step := range flattenSteps(scenario.Steps) {
		if step.Fault != "" || step.Delay != nil || step.Jitter != nil || step.SyncLatency != nil || step.RequestTime != nil {
			return nil, fmt.Errorf("a %s step sets a disk fault, a delay, jitter or a disk latency, which need a run without --kernel", step.Action)
		}
	}
	hosts, err := sandbox.Create(scenario.NodeCount, directory)
	return &kernelHardware{hosts, binary}, err
}

func (h *kernelHardware) configure(options *localcluster.Options) {
	// The addresses are not loopback, but only this machine can reach them.
	options.Command = []string{h.binary, "serve", "--insecure"}
	options.ConfigureNode = func(member *localcluster.Node) {
		host := h.GetAddress(int(member.ID))
		member.KafkaAddress, member.PeerAddress, member.HTTPAddress = host+":9092", host+":9093", host+":8080"
		member.CommandPrefix = h.GetCommandPrefix(int(member.ID))
	}
}

func (h *kernelHardware) connect(*localcluster.Cluster) (dialer, error) { return nil, nil }

func (h *kernelHardware) setLimits(machine int, limits throttle.Limits) error {
	return h.SetLimits(machine, sandbox.Limits{DiskBytesPerSecond: limits.DiskBytesPerSecond, NetworkBytesPerSecond: limits.NetworkBytesPerSecond})
}

// setDiskFault is reached only with DiskHealthy, because newKernelHardware refuses the others.
func (h *kernelHardware) setDiskFault(int, throttle.DiskFault) {}

func (h *kernelHardware) setBlocked(from int, to []int, isBlocked bool) error {
	return h.SetBlocked(from, to, isBlocked)
}

func (h *kernelHardware) getUsage(machine int) (usage throttle.Usage, err error) {
	usage.ReadBytes, usage.WrittenBytes, err = h.GetDiskBytes(machine)
	return usage, err
}

func (h *kernelHardware) close() error { return h.Close() }
