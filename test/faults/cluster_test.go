// Package faults runs the known failure cases of replicated logs on real processes. Every test keeps a load
// running, and ends by checking the clients' history and comparing the replicas.
package faults

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/test/history"
	"pacelog/test/lab"
	"pacelog/test/testcluster"
)

const (
	loadTopic = "load"
	// loadGroup is the group whose leader a case calls A, and whose followers it calls B and C.
	loadGroup = loadTopic + ":0"
)

// TestMain lets the test binary serve as a node on emulated hardware.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != "node" {
		// The cases mostly wait, so even two cores run several at once. -parallel overrides this.
		_ = flag.Set("test.parallel", strconv.Itoa(min(max(runtime.GOMAXPROCS(0), 4), 12))) // the flag exists
		os.Exit(m.Run())
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	if err := lab.NewCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// options describes a case. The zero value is the shipped binary on 3 nodes, with 300 appends/s to 3 groups.
type options struct {
	isEmulated                       bool // disks and links can fail
	isLong                           bool // skipped with -short
	nodeCount, groupCount            int
	rate, producerCount, recordBytes int
	memoryLimit                      string
	topicConfig, settings            map[string]string
	fullRateCount                    int64 // see history.Config
}

// compactedTopic makes compaction run every few seconds at the default load.
var compactedTopic = map[string]string{"cleanup.policy": "compact", "compaction.retain.bytes": "262144"}

type cluster struct {
	*testcluster.Cluster
	t        *testing.T
	hardware *lab.Emulator
	recorder *history.Recorder
	nodes    []ids.Node
	groupIDs map[string]ids.Group
	// damagedGroups may have a flipped bit that no node has noticed yet.
	damagedGroups []string
}

// startCluster starts the nodes and the load, and returns once every group has acknowledged appends.
func startCluster(t *testing.T, o options) *cluster {
	t.Helper()
	if o.isLong && testing.Short() {
		t.Skip("long fault test")
	}
	t.Parallel()
	c := &cluster{t: t, groupIDs: map[string]ids.Group{}}
	clusterOptions := testcluster.Options{NodeCount: o.nodeCount}
	if o.memoryLimit != "" {
		clusterOptions.Arguments = []string{"--memory-limit", o.memoryLimit}
	}
	if o.isEmulated {
		executable, err := os.Executable()
		require.NoError(t, err)
		c.hardware, err = lab.NewEmulator(t.TempDir(), executable)
		require.NoError(t, err)
		clusterOptions.Command, clusterOptions.BeforeStart = c.hardware.Command, c.hardware.Connect
	}
	c.Cluster = testcluster.Start(t, clusterOptions)
	t.Cleanup(c.saveLogs)
	if o.settings != nil {
		c.alterSettings(o.settings)
	}
	topic := api.CreateTopicRequest{Name: loadTopic, GroupCount: cmp.Or(o.groupCount, 3), Config: maps.Clone(o.topicConfig)}
	c.CreateTopic(topic)
	config := history.NewConfig(topic, cmp.Or(o.rate, 300))
	config.ProducerCount, config.RecordBytes, config.FullRateCount = o.producerCount, o.recordBytes, o.fullRateCount
	for _, member := range c.Nodes {
		c.nodes = append(c.nodes, member.ID)
		config.Servers = append(config.Servers, history.Server{ID: member.ID, KafkaAddress: member.KafkaAddress, HTTPAddress: member.HTTPAddress})
	}
	c.recorder = history.Start(config)
	t.Cleanup(c.recorder.Close)
	c.waitForAppends(10)
	return c
}

// saveLogs keeps the nodes' whole logs if the test runs with -artifacts.
func (c *cluster) saveLogs() {
	for _, member := range c.Nodes {
		content, err := os.ReadFile(member.GetLogPath())
		require.NoError(c.t, err)
		require.NoError(c.t, os.WriteFile(filepath.Join(c.t.ArtifactDir(), filepath.Base(member.GetLogPath())), content, 0o600))
	}
}

func (c *cluster) logf(format string, arguments ...any) {
	c.t.Helper()
	c.t.Logf("%s %v: %s", time.Now().Format("15:04:05.000"), c.recorder.GetElapsed().Round(time.Millisecond), fmt.Sprintf(format, arguments...))
}

// checkHistory ends a case, with all nodes running.
func (c *cluster) checkHistory() {
	c.t.Helper()
	c.waitUntilInStep()
	c.waitForAppends(10)
	ctx, cancel := context.WithTimeout(c.t.Context(), testcluster.Timeout)
	defer cancel()
	recorded, err := c.recorder.Finish(ctx)
	require.NoError(c.t, err)
	result := recorded.Check()
	c.logf("%v", result)
	require.NoError(c.t, result.Err())
	require.Positive(c.t, result.LinearizableReadCount)
	require.Positive(c.t, result.OtherReadCount)
	c.RequireEqualReplicas()
}

// waitForAppends waits until every group has acknowledged count more appends.
func (c *cluster) waitForAppends(count int64) {
	c.t.Helper()
	initialCounts := c.recorder.GetAcknowledgedCounts()
	c.WaitUntil("every group acknowledges appends", func(context.Context) error {
		for partition, current := range c.recorder.GetAcknowledgedCounts() {
			if added := current - initialCounts[partition]; added < count {
				return fmt.Errorf("partition %d acknowledged %d of %d", partition, added, count)
			}
		}
		return nil
	})
}

// waitForReport waits until a node's own report passes check, and returns it.
func (c *cluster) waitForReport(id ids.Node, description string, check func(*node.Report) bool) (report *node.Report) {
	c.t.Helper()
	c.WaitUntil(fmt.Sprintf("node %d %s", id, description), func(ctx context.Context) (err error) {
		if report, err = c.GetNodeClient(id).GetNodeReport(ctx, id, true); err == nil && !check(report) {
			summary := *report
			summary.Replicas = slices.DeleteFunc(summary.Replicas, func(replica node.ReplicaReport) bool { return replica.IsInStep && len(report.Replicas) > 5 })
			err = fmt.Errorf("its report is %+v", summary)
		}
		return err
	})
	return report
}

func (c *cluster) getReport(id ids.Node) *node.Report {
	c.t.Helper()
	return c.waitForReport(id, "reports", func(*node.Report) bool { return true })
}

// waitUntilInStep waits until every replica of the nodes, by default all, is a voter in step.
func (c *cluster) waitUntilInStep(nodes ...ids.Node) {
	c.t.Helper()
	if len(nodes) == 0 {
		nodes = c.nodes
	}
	for _, id := range nodes {
		c.waitForReport(id, "is in step", func(report *node.Report) bool { return report.IsReady })
	}
}

// waitForProblem waits until a node reports a problem that contains text.
func (c *cluster) waitForProblem(id ids.Node, text string) {
	c.t.Helper()
	c.waitForReport(id, "reports "+text, func(report *node.Report) bool { return strings.Contains(strings.Join(report.Problems, "\n"), text) })
}

// waitForReplica waits until a node's replica of group passes check, and returns its report.
func (c *cluster) waitForReplica(id ids.Node, group, description string, check func(*node.ReplicaReport) bool) (found *node.ReplicaReport) {
	c.t.Helper()
	groupID := c.getGroupID(id, group)
	c.waitForReport(id, description+" in "+group, func(report *node.Report) bool {
		index := slices.IndexFunc(report.Replicas, func(replica node.ReplicaReport) bool { return replica.Group == groupID })
		if index >= 0 {
			found = &report.Replicas[index]
		}
		return index >= 0 && check(found)
	})
	return found
}

func (c *cluster) getReplica(id ids.Node, group string) *node.ReplicaReport {
	c.t.Helper()
	return c.waitForReplica(id, group, "has a replica", func(*node.ReplicaReport) bool { return true })
}

func (c *cluster) getGroupID(id ids.Node, group string) ids.Group {
	c.t.Helper()
	if known, ok := c.groupIDs[group]; ok {
		return known
	}
	c.WaitUntil("group "+group+" is known", func(ctx context.Context) error {
		detail, err := c.GetNodeClient(id).DescribeGroup(ctx, group)
		if err == nil {
			c.groupIDs[group] = detail.ID
		}
		return err
	})
	return c.groupIDs[group]
}

// getRoles returns the leader and the followers of a group of three.
func (c *cluster) getRoles(group string) (leader, firstFollower, secondFollower ids.Node) {
	c.t.Helper()
	leader = c.WaitForLeader(group)
	var followers []ids.Node
	for _, member := range c.getReplica(leader, group).Members {
		if member.Node != leader {
			followers = append(followers, member.Node)
		}
	}
	require.Len(c.t, followers, 2)
	return leader, followers[0], followers[1]
}

// waitForLeaderAmong waits until one of candidates leads group, by its own report.
func (c *cluster) waitForLeaderAmong(group string, candidates ...ids.Node) (leader ids.Node) {
	c.t.Helper()
	c.WaitUntil(fmt.Sprintf("one of the nodes %v leads %s", candidates, group), func(context.Context) error {
		for _, leader = range candidates {
			if c.getReplica(leader, group).Role == "leader" {
				return nil
			}
		}
		return fmt.Errorf("none of them leads")
	})
	return leader
}

func (c *cluster) transferLeader(group string, target ids.Node) {
	c.t.Helper()
	c.WaitUntil(fmt.Sprintf("node %d takes over %s", target, group), func(ctx context.Context) error {
		_, err := c.GetNodeClient(target).TransferLeader(ctx, group, api.TransferRequest{Target: &target, Force: true})
		return err
	})
}

// countElections returns the elections that the nodes' current processes have won.
func (c *cluster) countElections(nodes ...ids.Node) (count int64) {
	c.t.Helper()
	for _, id := range nodes {
		for _, reasonCount := range c.getReport(id).Counters.LeaderChanges {
			count += reasonCount
		}
	}
	return count
}

func (c *cluster) alterSettings(settings map[string]string) {
	c.t.Helper()
	_, err := c.GetClient().AlterSettings(c.t.Context(), api.AlterSettingsRequest{Set: settings})
	require.NoError(c.t, err)
}

// requireBoundedMemory compares the peak resident memory of the nodes' processes with their limit. The race
// detector multiplies memory, so the cases that call this are long ones.
func (c *cluster) requireBoundedMemory(limitBytes int64, nodes ...ids.Node) {
	c.t.Helper()
	for _, id := range nodes {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.GetNode(id).GetProcessID()))
		require.NoError(c.t, err)
		_, rest, _ := strings.Cut(string(status), "VmHWM:")
		kibibytes, err := strconv.ParseInt(strings.Fields(rest)[0], 10, 64)
		require.NoError(c.t, err)
		c.logf("node %d used at most %d MiB", id, kibibytes>>10)
		require.LessOrEqual(c.t, kibibytes<<10, limitBytes+executableBytes, "peak memory of node %d", id)
	}
}

// executableBytes allows for the mapped program, which no memory limit of the runtime covers.
const executableBytes = 48 << 20
