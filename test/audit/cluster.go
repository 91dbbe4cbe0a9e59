package main

import (
	"encoding/json"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	kafkaPort        = 9092
	peerPort         = 9380
	httpPort         = 9480
	proxyPortOffset  = 1
	inflightCapBytes = 4 << 20
	recoveryTimeout  = 90 * time.Second
)

type node struct {
	id        int
	host      string
	disk      *disk
	links     []link // To each node, by ID.
	processID atomic.Int64
	exited    chan struct{}
	mayExit   atomic.Bool
}

func (n *node) String() string             { return fmt.Sprint(n.id) }
func (n *node) getAddress(port int) string { return fmt.Sprintf("%s:%d", n.host, port) }
func (n *node) getDataDirectory() string   { return filepath.Join(n.disk.getMountPoint(), "data") }

func (n *node) sendSignal(signal syscall.Signal) {
	if id := n.processID.Load(); id != 0 {
		_ = syscall.Kill(int(id), signal) // The process may have exited.
	}
}

type cluster struct {
	options
	history *History
	nodes   []*node
}

func startCluster(o options, history *History) *cluster {
	c := &cluster{options: o, history: history}
	for id := 1; id <= o.nodeCount; id++ {
		n := &node{id: id, host: fmt.Sprintf("127.0.%d.%d", o.subnet, id), links: make([]link, o.nodeCount+1),
			disk: createDisk(filepath.Join(o.outputDirectory, fmt.Sprintf("disk-%d", id)))}
		mustSucceed(os.Mkdir(n.getDataDirectory(), 0o700))
		mustSucceed(runCommand("sync", "-f", n.getDataDirectory()))
		c.nodes = append(c.nodes, n)
	}
	for _, n := range c.nodes {
		c.serveProxy(n, peerPort)
		c.serveProxy(n, httpPort)
		c.startNode(n)
	}
	c.mustRunCLI("cluster init")
	c.mustRunCLI("cluster status --wait 1m")
	waitUntil(recoveryTimeout, func() bool { return len(c.getStatus().Nodes) == o.nodeCount })
	c.mustRunCLI(fmt.Sprintf("cluster config catchup.max.inflight.bytes=%d", inflightCapBytes))
	for _, topic := range topics {
		replicaCount := 3
		if topic.hasFiveReplicas && o.nodeCount >= 5 {
			replicaCount = 5
		}
		c.mustRunCLI(fmt.Sprintf("topic create %s --groups %d --replicas %d %s", topic.name, topic.groupCount, replicaCount, topic.flags))
	}
	return c
}

func (c *cluster) startNode(n *node) {
	var seeds []string
	for _, seed := range c.nodes[:3] {
		seeds = append(seeds, seed.getAddress(peerPort+proxyPortOffset))
	}
	command := exec.Command(c.binary, "serve", "--node-id", n.String(), "--rack", "rack-"+n.String(),
		"--data-dir", n.getDataDirectory(), "--seeds", strings.Join(seeds, ","), "--kafka-addr", n.getAddress(kafkaPort),
		"--peer-addr", n.getAddress(peerPort), "--advertise-peer-addr", n.getAddress(peerPort+proxyPortOffset),
		"--http-addr", n.getAddress(httpPort), "--advertise-http-addr", n.getAddress(httpPort+proxyPortOffset))
	logFile, err := os.OpenFile(filepath.Join(c.outputDirectory, fmt.Sprintf("node-%d.log", n.id)), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	mustSucceed(err)
	defer logFile.Close()
	command.Stderr, command.Env = logFile, append(os.Environ(), "GOMAXPROCS=2")
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	mustSucceed(command.Start())
	n.processID.Store(int64(command.Process.Pid))
	n.mayExit.Store(false)
	n.exited = make(chan struct{})
	go func() {
		err := command.Wait()
		n.processID.Store(0)
		const panicExitCode = 2
		if !n.mayExit.Load() || command.ProcessState.ExitCode() == panicExitCode {
			log.Printf("node %d exited: %v", n.id, err)
			c.history.addAssertion(promiseRecovery, "node "+n.String(), "no exit", err)
		}
		close(n.exited)
	}()
}

func (c *cluster) stopNode(n *node, signal syscall.Signal) {
	n.mayExit.Store(true)
	n.sendSignal(signal)
	<-n.exited
}

func (c *cluster) stopCluster() {
	for _, n := range c.nodes {
		c.stopNode(n, syscall.SIGKILL)
	}
	for _, n := range c.nodes {
		n.disk.removeDisk()
	}
}

func (c *cluster) pickNode() *node { return c.nodes[rand.N(len(c.nodes))] }

func (c *cluster) listAddresses(port int) (addresses []string) {
	for _, index := range rand.Perm(len(c.nodes)) {
		addresses = append(addresses, c.nodes[index].getAddress(port))
	}
	return addresses
}

// runCLI runs a pacelog command and returns its standard output.
func (c *cluster) runCLI(arguments string) ([]byte, error) {
	command := exec.Command(c.binary, strings.Fields(arguments)...)
	command.Env = append(os.Environ(), "PACELOG_SERVER="+strings.Join(c.listAddresses(httpPort), ","),
		"PACELOG_BROKERS="+strings.Join(c.listAddresses(kafkaPort), ","))
	var messages strings.Builder
	command.Stderr = &messages
	output, err := command.Output()
	if err != nil {
		return output, fmt.Errorf("pacelog %s: %w: %s%s", arguments, err, output, messages.String())
	}
	return output, nil
}

func (c *cluster) mustRunCLI(arguments string) {
	var err error
	waitUntil(20*time.Second, func() bool { _, err = c.runCLI(arguments); return err == nil })
	mustSucceed(err)
}

type clusterStatus struct {
	IsHealthy bool `json:"is_healthy"`
	Nodes     []struct {
		IsReady bool `json:"is_ready"`
	}
}

func (c *cluster) getStatus() (status clusterStatus) {
	output, _ := c.runCLI("cluster status --json") // An unhealthy cluster gives exit code 2 and a status.
	_ = json.Unmarshal(output, &status)            // No status counts as unhealthy.
	return status
}

// waitUntilHealthy records a violation unless every node gets in step within recoveryTimeout.
func (c *cluster) waitUntilHealthy() bool {
	start := time.Now()
	isHealthy := waitUntil(recoveryTimeout, func() bool {
		status := c.getStatus()
		for _, n := range status.Nodes {
			status.IsHealthy = status.IsHealthy && n.IsReady
		}
		return status.IsHealthy
	})
	log.Printf("healthy=%v after %v", isHealthy, time.Since(start).Round(time.Millisecond))
	c.history.addAssertion(promiseRecovery, "is_healthy", true, isHealthy)
	if !isHealthy {
		_, err := c.runCLI("cluster status")
		log.Print(err)
		names := []string{"metadata"}
		for _, group := range listGroups() {
			names = append(names, group.String())
		}
		for _, name := range names {
			output, _ := c.runCLI("group describe " + name) // For diagnosis only.
			log.Printf("%s", output)
		}
	}
	return isHealthy
}

type groupDescription struct {
	Leader int
	Voters []int
}

func (c *cluster) describeGroup(group Group) (description groupDescription) {
	waitUntil(recoveryTimeout, func() bool {
		output, err := c.runCLI("group describe --json " + group.String())
		return err == nil && json.Unmarshal(output, &description) == nil && description.Leader > 0
	})
	return description
}

func waitUntil(timeout time.Duration, isMet func() bool) bool {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(300 * time.Millisecond) {
		if isMet() {
			return true
		}
	}
	return false
}
