package main

import (
	"cmp"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	kafkaPort        = 9092
	peerPort         = 9380
	httpPort         = 9480
	proxyPortOffset  = 1
	twinHostOffset   = 100
	inflightCapBytes = 4 << 20
	memoryLimitBytes = 512 << 20
	recoveryTimeout  = 90 * time.Second

	commandRetryTimeout = 20 * time.Second
)

type node struct {
	id             int
	host           string
	advertisedHost string // Differs from host for a twin.
	dataDirectory  string
	rack           string
	disk           *disk   // Of dataDirectory.
	extraDisks     []*disk // Each has a further data directory.
	abandonedID    string  // The value of abandon-data-dir.
	session        *httpSession
	links          sync.Map // *link by destination *node.
	isWiped        atomic.Bool
	isRetired      atomic.Bool // Not part of the cluster: decommissioned, dead, or a spare.
	exitCode       int         // Valid once exited is closed.
	processID      atomic.Int64
	exited         chan struct{}
	mayExit        atomic.Bool

	isPreviousRelease atomic.Bool // Of the latest process.
}

func (n *node) String() string             { return fmt.Sprint(n.id) }
func (n *node) getAddress(port int) string { return fmt.Sprintf("%s:%d", n.host, port) }

func (n *node) getAdvertisedAddress(port int) string {
	return fmt.Sprintf("%s:%d", n.advertisedHost, port+proxyPortOffset)
}

func (n *node) listDisks() []*disk { return append([]*disk{n.disk}, n.extraDisks...) }

// listDataDirectories returns the directories in the order of listDisks.
func (n *node) listDataDirectories() []string {
	directories := []string{n.dataDirectory}
	for _, d := range n.extraDisks {
		directories = append(directories, filepath.Join(d.getMountPoint(), "data"))
	}
	return directories
}

func (n *node) isAnswering(path string) bool {
	status, _ := fetchBody(n, path, nil, requestTimeout)
	return status == http.StatusOK
}

func (n *node) sendSignal(signal syscall.Signal) {
	if id := n.processID.Load(); id != 0 {
		_ = syscall.Kill(int(id), signal) // The process may have exited.
	}
}

type cluster struct {
	options
	history         *History
	tlsConfig       *tls.Config // Of clients; nil without TLS.
	nodes           []*node
	floodGeneration int
	// Totals over all processes, as far as runMonitor has seen them.
	savedBytes, reusedBytes atomic.Int64
	twin                    atomic.Pointer[node] // A second process with the ID and the advertised addresses of one of nodes.
}

func startEmptyCluster(o options, history *History) *cluster {
	c := &cluster{options: o, history: history}
	if o.usesTLS {
		c.issueCertificates()
		c.tlsConfig = c.loadAuthority()
	}
	for id := 1; id <= o.nodeCount+o.spareCount; id++ {
		host, disk := c.getHost(id), createDisk(filepath.Join(o.outputDirectory, fmt.Sprintf("disk-%d", id)))
		n := &node{id: id, host: host, advertisedHost: host, disk: disk, dataDirectory: filepath.Join(disk.getMountPoint(), "data"),
			rack: fmt.Sprint("rack-", 1+(id-1)%cmp.Or(o.rackCount, id)), session: c.newHTTPSession(auditLogin)}
		for index := 1; index < o.diskCount; index++ {
			n.extraDisks = append(n.extraDisks, createDisk(fmt.Sprintf("%s-%d", disk.directory, index)))
		}
		for _, directory := range n.listDataDirectories() {
			mustSucceed(os.Mkdir(directory, 0o700))
			mustSucceed(runCommand("sync", "-f", directory))
		}
		setClockOffset(n, 0)
		c.nodes = append(c.nodes, n)
	}
	for _, n := range c.nodes {
		c.serveProxy(n, peerPort)
		c.serveProxy(n, httpPort)
		if n.id > o.nodeCount {
			n.isRetired.Store(true)
			continue
		}
		c.startBinary(n, cmp.Or(o.previousBinary, o.binary), false)
	}
	c.mustRunCLI("cluster init")
	c.mustRunCLI("cluster status --wait 1m")
	waitUntil(recoveryTimeout, func() bool { return len(c.getStatus().Nodes) == o.nodeCount })
	return c
}

func startCluster(o options, history *History) *cluster {
	c := startEmptyCluster(o, history)
	if o.usesTLS {
		c.createUser(auditLogin, "admin", "")
		c.createUser(readerLogin, "consume", consumerGroupTopic)
		c.createUser(writerLogin, "produce", consumerGroupTopic)
	}
	c.mustRunCLI(fmt.Sprintf("cluster config catchup.max.inflight.bytes=%d", inflightCapBytes))
	for _, topic := range topics {
		replicaCount := o.replicaCount
		if topic.hasFiveReplicas && o.nodeCount >= 5 {
			replicaCount = 5
		}
		c.mustRunCLI(fmt.Sprintf("topic create %s --groups %d --replicas %d %s", topic.name, topic.groupCount, replicaCount, topic.flags))
	}
	return c
}

func (c *cluster) getHost(number int) string {
	return fmt.Sprintf("%s.%d.%d", c.network, c.subnet, number)
}

func (c *cluster) getLogPath(n *node) string {
	return filepath.Join(c.outputDirectory, "node-"+n.host+".log")
}

func (c *cluster) startNode(n *node) { c.startBinary(n, c.binary, false) }

func (c *cluster) startBinary(n *node, binary string, mayExit bool) {
	var seeds []string
	for _, seed := range c.nodes[:3] {
		seeds = append(seeds, seed.getAdvertisedAddress(peerPort))
	}
	command := exec.Command(binary, "serve", "--node-id", n.String(), "--rack", n.rack, "--memory-limit", strconv.Itoa(memoryLimitBytes),
		"--seeds", strings.Join(seeds, ","), "--kafka-addr", n.getAddress(kafkaPort),
		"--peer-addr", n.getAddress(peerPort), "--advertise-peer-addr", n.getAdvertisedAddress(peerPort),
		"--http-addr", n.getAddress(httpPort), "--advertise-http-addr", n.getAdvertisedAddress(httpPort))
	for _, directory := range n.listDataDirectories() {
		command.Args = append(command.Args, "--data-dir", directory)
	}
	if n.abandonedID != "" {
		command.Args = append(command.Args, "--abandon-data-dir", n.abandonedID)
	}
	if c.usesTLS {
		command.Args = append(command.Args, "--tls-dir", c.getCertificatePath("node-"+n.String()))
	}
	logFile, err := os.OpenFile(c.getLogPath(n), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	mustSucceed(err)
	defer logFile.Close()
	command.Stderr, command.Env = logFile, append(os.Environ(), "GOMAXPROCS=2", "AUDIT_CLOCK_FILE="+getClockPath(n))
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	n.isPreviousRelease.Store(binary != c.binary)
	mustSucceed(command.Start())
	addEvent(c.history, &c.history.StartAndExitTimes, c.history.getTime())
	n.processID.Store(int64(command.Process.Pid))
	n.mayExit.Store(mayExit)
	n.exited = make(chan struct{})
	go func() {
		err := command.Wait()
		n.processID.Store(0)
		addEvent(c.history, &c.history.StartAndExitTimes, c.history.getTime())
		n.exitCode = command.ProcessState.ExitCode()
		const panicExitCode = 2
		if !n.mayExit.Load() || n.exitCode == panicExitCode {
			log.Printf("node %d exited: %v", n.id, err)
			c.history.addAssertion(promiseRecovery, "node "+n.String(), "no exit", err)
		}
		close(n.exited)
	}()
}

func (c *cluster) stopNode(n *node, signal syscall.Signal) {
	isGraceful := signal == syscall.SIGTERM && n.isAnswering("/healthz") // A starting process has no signal handler yet.
	n.mayExit.Store(true)
	n.sendSignal(signal)
	<-n.exited
	if isGraceful {
		c.history.addAssertion(promiseShutdown, "exit code of node "+n.String(), 0, n.exitCode)
	}
}

func (c *cluster) stopCluster() {
	for _, n := range c.shuffleNodes() {
		c.stopNode(n, syscall.SIGKILL)
		if c.usesTLS {
			c.requireNoStoredPassword(n)
		}
	}
	for _, n := range c.nodes {
		for _, d := range n.listDisks() {
			d.removeDisk()
		}
	}
}

// shuffleNodes returns the nodes that are not decommissioned, in random order.
func (c *cluster) shuffleNodes() []*node {
	nodes := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.isRetired.Load() })
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

func (c *cluster) pickNode() *node { return c.shuffleNodes()[0] }

// listServers returns every process that a client or a node may reach.
func (c *cluster) listServers() []*node {
	if twin := c.twin.Load(); twin != nil {
		return append(slices.Clone(c.nodes), twin)
	}
	return c.nodes
}

func (c *cluster) pickServer() *node {
	servers := c.listServers()
	return servers[rand.N(len(servers))]
}

func (c *cluster) listAddresses(port int) (addresses []string) {
	for _, n := range c.shuffleNodes() {
		addresses = append(addresses, n.getAddress(port))
	}
	return addresses
}

// runCLI runs a pacelog command and returns its standard output. Only arguments is split at spaces.
func (c *cluster) runCLI(arguments string, extraArguments ...string) ([]byte, error) {
	command := exec.Command(c.binary, append(strings.Fields(arguments), extraArguments...)...)
	command.Env = append(os.Environ(), "PACELOG_SERVER="+strings.Join(c.listAddresses(httpPort), ","),
		"PACELOG_BROKERS="+strings.Join(c.listAddresses(kafkaPort), ","))
	if c.usesTLS {
		command.Env = append(command.Env, "PACELOG_TLS_DIR="+c.getCertificatePath("admin"))
	}
	var messages strings.Builder
	command.Stderr = &messages
	output, err := command.Output()
	if err != nil {
		return output, fmt.Errorf("pacelog %s: %w: %s%s", arguments, err, output, messages.String())
	}
	return output, nil
}

func (c *cluster) mustRunCLI(arguments string) (output []byte) {
	var err error
	waitUntil(commandRetryTimeout, func() bool { output, err = c.runCLI(arguments); return err == nil })
	mustSucceed(err)
	return output
}

type clusterStatus struct {
	IsHealthy        bool `json:"is_healthy"`
	Problems         json.RawMessage
	MovingGroupCount int `json:"moving_group_count"`
	Nodes            []struct {
		ID      int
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
	var lastProblems []byte
	isHealthy := waitUntil(recoveryTimeout, func() bool {
		status := c.getStatus()
		if !status.IsHealthy {
			lastProblems = status.Problems
		}
		for _, n := range status.Nodes {
			status.IsHealthy = status.IsHealthy && (n.IsReady || c.nodes[n.ID-1].isRetired.Load())
		}
		return status.IsHealthy
	})
	log.Printf("healthy=%v after %v %s", isHealthy, time.Since(start).Round(time.Millisecond), lastProblems)
	c.history.addAssertion(promiseRecovery, "is_healthy", true, isHealthy)
	if !isHealthy {
		_, err := c.runCLI("cluster status")
		log.Print(err)
		for _, group := range append(listGroups(), metadataGroup) {
			output, _ := c.runCLI("group describe " + group.String()) // For diagnosis only.
			log.Printf("%s", output)
		}
	}
	return isHealthy
}

type groupDescription struct {
	Name          string
	InStep        []int `json:"in_step"`
	Leader        int
	Voters        []int
	TargetVoters  []int          `json:"target_voters"`
	LeaderChanges []LeaderChange `json:"leader_changes"`
	Replicas      []struct {
		Node   int
		Report struct {
			CommitOffset     int64 `json:"commit_offset"`
			CompactedThrough int64 `json:"compacted_through"`
		}
	}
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
