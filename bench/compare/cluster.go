package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"pacelog/bench/internal/appendrpc"
	"pacelog/internal/localcluster"
	"pacelog/test/lab/sandbox"
)

const (
	maxNodeCount = appendrpc.NodeCount
	rackCount    = appendrpc.RackCount
	// controllerNode is an extra host for Kafka's controller. It has no limits and is not measured.
	controllerNode = maxNodeCount

	// Each node has an IP address of its own. The ports are below the ephemeral range.
	clientPort = 21001
	peerPort   = 21002
	httpPort   = 21003
)

// cluster is the hosts and processes of one trial. Nodes are numbered from 0.
type cluster struct {
	directory      string
	nodeCount      int
	groupCount     int
	coreCount      int
	cores          coreList
	limits         sandbox.Limits
	usesClientZstd bool
	// sandbox is nil if the nodes run on loopback without limits.
	sandbox   *sandbox.Sandbox
	loopback  string
	commands  [maxNodeCount + 1][]string
	processes [maxNodeCount + 1]*localcluster.Process
}

func runCommand(ctx context.Context, arguments ...string) error {
	if output, err := exec.CommandContext(ctx, arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", arguments[0], err, output)
	}
	return nil
}

func newCluster(o *options, cores coreList, groupCount int, isLimited bool) (*cluster, error) {
	directory, err := os.MkdirTemp(o.dataDirectory, "pacelog-compare-")
	if err != nil {
		return nil, err
	}
	c := &cluster{directory: directory, nodeCount: o.nodeCount, groupCount: groupCount, coreCount: o.coreCount, usesClientZstd: o.usesClientZstd, loopback: fmt.Sprintf("127.88.%d.", os.Getpid()%256)}
	c.cores, c.limits = cores, sandbox.Limits{DiskBytesPerSecond: o.diskMiB << 20, NetworkBytesPerSecond: o.networkMbit * 125_000}
	if isLimited {
		c.sandbox, err = sandbox.Create(len(c.processes), directory)
	}
	for node := 0; node < len(c.processes) && err == nil; node++ {
		err = os.Mkdir(c.getDataDirectory(node), 0o700)
		if err == nil && isLimited && node != controllerNode {
			err = c.sandbox.SetLimits(node+1, c.limits)
		}
	}
	if err != nil {
		return nil, errors.Join(err, c.close())
	}
	return c, nil
}

func (c *cluster) getDataDirectory(node int) string {
	return filepath.Join(c.directory, fmt.Sprint("node-", node))
}

// listRackNodes returns the nodes of the last rack.
func (c *cluster) listRackNodes() (nodes []int) {
	for node := rackCount - 1; node < c.nodeCount; node += rackCount {
		nodes = append(nodes, node)
	}
	return nodes
}

func getRackName(node int) string { return fmt.Sprint("rack-", node%rackCount) }

func (c *cluster) getAddress(node, port int) string {
	host := c.loopback + strconv.Itoa(node+1)
	if c.sandbox != nil {
		host = c.sandbox.GetAddress(node + 1)
	}
	return net.JoinHostPort(host, strconv.Itoa(port))
}

func (c *cluster) getAddresses(port int) (addresses []string) {
	for node := range c.nodeCount {
		addresses = append(addresses, c.getAddress(node, port))
	}
	return addresses
}

// writeConfig stores a node's configuration file and returns its path.
func (c *cluster) writeConfig(node int, content string) (string, error) {
	path := c.getDataDirectory(node) + ".conf"
	return path, os.WriteFile(path, []byte(content), 0o600)
}

// startNode runs the node's command, if it has one. Every prefix replaces itself, so the process ID is the server's.
func (c *cluster) startNode(node int) (err error) {
	arguments := c.commands[node]
	if arguments == nil || node >= c.nodeCount && node != controllerNode {
		return nil
	}
	if c.coreCount > 0 && node != controllerNode {
		arguments = slices.Concat([]string{"taskset", "-c", c.getNodeCores(node).String()}, arguments)
	}
	if c.sandbox != nil {
		arguments = slices.Concat(c.sandbox.GetCommandPrefix(node+1), arguments)
	}
	c.processes[node], err = localcluster.StartProcess(arguments, c.getDataDirectory(node)+".log")
	return err
}

// setLimitsLifted removes the limits of the running nodes and lets them use all cores, or restores both.
func (c *cluster) setLimitsLifted(ctx context.Context, isLifted bool) error {
	var errs []error
	for node, process := range c.processes[:c.nodeCount] {
		if !process.IsRunning() {
			continue
		}
		limits, cores := c.limits, c.getNodeCores(node)
		if isLifted {
			limits, cores = sandbox.Limits{}, c.cores
		}
		errs = append(errs, c.sandbox.SetLimits(node+1, limits), cores.pinProcess(ctx, process.GetID()))
	}
	return errors.Join(errs...)
}

// getReceivedBytes returns the bytes that the links of nodes have received.
func (c *cluster) getReceivedBytes(nodes []int) (receivedBytes uint64, err error) {
	for _, node := range nodes {
		byteCount, err := c.sandbox.GetReceivedBytes(node + 1)
		if err != nil {
			return 0, err
		}
		receivedBytes += byteCount
	}
	return receivedBytes, nil
}

func (c *cluster) killNodes(nodes ...int) {
	var processes []*localcluster.Process
	for _, node := range nodes {
		processes = append(processes, c.processes[node])
	}
	localcluster.KillProcesses(processes...)
}

// getLogTail returns the end of the first node's output.
func (c *cluster) getLogTail() string {
	content, _ := os.ReadFile(c.getDataDirectory(0) + ".log") // A missing log has no tail.
	return strings.TrimSpace(string(content[max(len(content)-300, 0):]))
}

func (c *cluster) close() error {
	localcluster.KillProcesses(c.processes[:]...)
	err := os.RemoveAll(c.directory)
	if c.sandbox != nil {
		err = errors.Join(err, c.sandbox.Close())
	}
	syscall.Sync() // The deletion must not compete with the next trial.
	return err
}

// usage is what the running nodes have consumed since they started.
type usage struct {
	time         time.Time
	cpuSeconds   float64 // of all nodes
	writtenBytes float64 // of all nodes
	peakRSSMiB   float64 // of the largest node

	nodeCPUSeconds      [maxNodeCount]float64
	generatorCPUSeconds float64
}

// formatCores returns the cores that the busiest node and the load generator have used since earlier.
func (u usage) formatCores(earlier usage) string {
	seconds, busiestSeconds := u.time.Sub(earlier.time).Seconds(), 0.0
	for node, cpuSeconds := range u.nodeCPUSeconds {
		busiestSeconds = max(busiestSeconds, cpuSeconds-earlier.nodeCPUSeconds[node])
	}
	return fmt.Sprintf("node %.1f, generator %.1f cores", busiestSeconds/seconds, (u.generatorCPUSeconds-earlier.generatorCPUSeconds)/seconds)
}

func (c *cluster) getUsage() (usage, error) {
	var own syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &own); err != nil {
		return usage{}, err
	}
	total := usage{time: time.Now(), generatorCPUSeconds: time.Duration(own.Utime.Nano() + own.Stime.Nano()).Seconds()}
	for node, process := range c.processes[:c.nodeCount] {
		if !process.IsRunning() {
			return total, fmt.Errorf("node %d has exited", node)
		}
		proc, err := procfs.NewProc(process.GetID())
		if err != nil {
			return total, err
		}
		stat, statErr := proc.Stat()
		status, statusErr := proc.NewStatus()
		transfers, transfersErr := proc.IO()
		if err := errors.Join(statErr, statusErr, transfersErr); err != nil {
			return total, err
		}
		total.nodeCPUSeconds[node] = stat.CPUTime()
		total.cpuSeconds += stat.CPUTime()
		total.writtenBytes += float64(transfers.WriteBytes)
		total.peakRSSMiB = max(total.peakRSSMiB, float64(status.VmHWM)/(1<<20))
	}
	return total, nil
}
