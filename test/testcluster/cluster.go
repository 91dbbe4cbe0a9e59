// Package testcluster runs clusters of real pacelog processes for tests. A method that cannot do its job
// fails the test, so call those from the test's goroutine.
package testcluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/localcluster"
)

// Timeout bounds every wait. It is generous, for the race detector on two busy cores.
const Timeout = 3 * time.Minute

const (
	pollInterval     = 50 * time.Millisecond
	logTailLineCount = 60
)

var crashPattern = regexp.MustCompile(`(?m)^(WARNING: DATA RACE|panic: |fatal error: )(.*\n?){0,80}`)

// Options describes a cluster. The zero value is 3 initialized nodes in 3 racks, without TLS.
type Options struct {
	NodeCount, RackCount int
	// UseTLS turns on TLS and authentication. The cluster's clients then act as the administrator.
	UseTLS bool
	// SkipInit starts the nodes without `cluster init`.
	SkipInit bool
	// Arguments are added to every `pacelog serve`.
	Arguments []string
	// ConfigureNode, without UseTLS, may change each node's addresses.
	ConfigureNode func(*localcluster.Node)
	// Command replaces `pacelog serve`, and BeforeStart sees the nodes before they first start.
	Command     []string
	BeforeStart func(*localcluster.Cluster) error
}

// Cluster is a running cluster. Node IDs count from 1, and racks are named rack-1, rack-2 and so on.
type Cluster struct {
	*localcluster.Cluster
	// CertificateDirectory is the output of auth.CreateCertificates, or empty without TLS.
	CertificateDirectory string
	// TLSConfig trusts the cluster and presents the administrator's certificate; it is nil without TLS.
	TLSConfig *tls.Config
	// HTTPClient uses TLSConfig.
	HTTPClient *http.Client

	t testing.TB
}

// Start starts a cluster and waits until it is healthy. At the end of the test the nodes are killed, a
// panic or data race in any of them fails the test, and a failed test prints the ends of their logs.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	directory := t.TempDir()
	c := &Cluster{t: t}
	if options.Command == nil {
		options.Command = []string{GetBinary(t), "serve"}
	}
	localOptions := localcluster.Options{
		Directory: directory, Command: slices.Concat(options.Command, options.Arguments),
		NodeCount: cmp.Or(options.NodeCount, 3), RackCount: cmp.Or(options.RackCount, 3), ConfigureNode: options.ConfigureNode,
	}
	if options.UseTLS {
		c.CertificateDirectory = filepath.Join(directory, "certs")
		localOptions.ConfigureNode = func(node *localcluster.Node) {
			node.Arguments = []string{"--tls-dir", auth.GetNodeDirectory(c.CertificateDirectory, node.ID)}
		}
	}
	var err error
	c.Cluster, err = localcluster.Open(localOptions)
	require.NoError(t, err)
	t.Cleanup(c.finish)
	if options.BeforeStart != nil {
		require.NoError(t, options.BeforeStart(c.Cluster))
	}
	c.issueCertificates(c.Nodes...)
	if options.UseTLS {
		c.TLSConfig, err = auth.LoadClientConfig(auth.GetAdminDirectory(c.CertificateDirectory))
		require.NoError(t, err)
	}
	// Without keep-alives, no request meets a connection to a killed process.
	c.HTTPClient = &http.Client{Transport: &http.Transport{TLSClientConfig: c.TLSConfig, DisableKeepAlives: true}}
	c.startNodes(c.Nodes...)
	if !options.SkipInit {
		c.Init()
	}
	return c
}

func (c *Cluster) finish() {
	c.Close()
	for _, node := range c.Nodes {
		if crash := findCrash(node); crash != nil {
			c.t.Errorf("node %d crashed:\n%s", node.ID, crash)
		}
	}
	if c.t.Failed() {
		for _, node := range c.Nodes {
			c.t.Logf("end of the log of node %d:\n%s", node.ID, node.GetLogTail(logTailLineCount))
		}
	}
}

func findCrash(node *localcluster.Node) []byte {
	content, _ := os.ReadFile(node.GetLogPath()) // missing if the node never started
	return crashPattern.Find(content)
}

func (c *Cluster) issueCertificates(nodes ...*localcluster.Node) {
	if c.CertificateDirectory == "" {
		return
	}
	request := auth.CertificateRequest{Nodes: map[ids.Node][]string{}}
	for _, node := range nodes {
		request.Nodes[node.ID] = []string{"127.0.0.1", "localhost"}
	}
	require.NoError(c.t, auth.CreateCertificates(c.CertificateDirectory, request))
}

func (c *Cluster) startNodes(nodes ...*localcluster.Node) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	defer cancel()
	require.NoError(c.t, localcluster.StartNodes(ctx, nodes...))
}

// Init runs `cluster init` and waits until the cluster is healthy.
func (c *Cluster) Init() {
	c.t.Helper()
	_, err := c.GetClient().InitCluster(c.t.Context(), api.InitRequest{TimeoutSeconds: Timeout.Seconds()})
	require.NoError(c.t, err)
	c.WaitUntilHealthy()
}

// GetNode returns the node with an ID.
func (c *Cluster) GetNode(id ids.Node) *localcluster.Node { return c.Nodes[id-1] }

// GetRackNodes returns the IDs of a rack's nodes.
func (c *Cluster) GetRackNodes(rack string) []ids.Node {
	var nodes []ids.Node
	for _, node := range c.GetRack(rack) {
		nodes = append(nodes, node.ID)
	}
	return nodes
}

func (c *Cluster) getNodes(nodeIDs []ids.Node) []*localcluster.Node {
	var nodes []*localcluster.Node
	for _, id := range nodeIDs {
		nodes = append(nodes, c.GetNode(id))
	}
	return nodes
}

// Kill ends nodes with SIGKILL and waits for their exit.
func (c *Cluster) Kill(nodes ...ids.Node) {
	for _, id := range nodes {
		c.GetNode(id).Kill()
	}
}

// Terminate sends SIGTERM to nodes and requires that they exit with code 0.
func (c *Cluster) Terminate(nodes ...ids.Node) {
	c.t.Helper()
	require.NoError(c.t, localcluster.StopNodes(Timeout, c.getNodes(nodes)...))
}

// Restart starts nodes again, killing those that still run, and waits until they accept connections.
func (c *Cluster) Restart(nodes ...ids.Node) {
	c.t.Helper()
	c.Kill(nodes...)
	c.startNodes(c.getNodes(nodes)...)
}

// Pause freezes nodes with SIGSTOP, and returns once they have stopped.
func (c *Cluster) Pause(nodes ...ids.Node) {
	c.t.Helper()
	for _, id := range nodes {
		require.NoError(c.t, c.GetNode(id).SetPaused(true))
	}
	for _, id := range nodes {
		c.waitUntilPaused(id)
	}
}

// Resume continues paused nodes.
func (c *Cluster) Resume(nodes ...ids.Node) {
	c.t.Helper()
	for _, id := range nodes {
		require.NoError(c.t, c.GetNode(id).SetPaused(false))
	}
}

// Wipe kills nodes and deletes their data. Restart then starts them with an empty directory.
func (c *Cluster) Wipe(nodes ...ids.Node) {
	c.t.Helper()
	for _, id := range nodes {
		require.NoError(c.t, c.GetNode(id).WipeData())
	}
}

// AddNode starts a new node in rack and returns its ID. It does not wait for the node to join.
func (c *Cluster) AddNode(rack string) ids.Node {
	c.t.Helper()
	node, err := c.Cluster.AddNode(rack)
	require.NoError(c.t, err)
	c.issueCertificates(node)
	c.startNodes(node)
	return node.ID
}

// GetURL returns the base URL of a node's HTTP listener.
func (c *Cluster) GetURL(id ids.Node) string {
	if c.TLSConfig != nil {
		return "https://" + c.GetNode(id).HTTPAddress
	}
	return "http://" + c.GetNode(id).HTTPAddress
}

// GetNodeClient returns an admin client for one node.
func (c *Cluster) GetNodeClient(id ids.Node) *api.Client {
	return api.NewClient(c.GetURL(id), c.HTTPClient)
}

// GetClient returns an admin client for the first node that now runs and is not paused.
func (c *Cluster) GetClient() *api.Client {
	return c.GetNodeClient(append(c.getActiveNodes(), 1)[0])
}

func (c *Cluster) getActiveNodes() []ids.Node {
	var nodes []ids.Node
	for _, node := range c.Nodes {
		if node.IsRunning() && !node.IsPaused() {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}

// NewKafkaClient returns a franz-go client that is closed at the end of the test.
func (c *Cluster) NewKafkaClient(options ...kgo.Opt) *kgo.Client {
	c.t.Helper()
	defaults := []kgo.Opt{kgo.SeedBrokers(c.GetKafkaAddresses()...), kgo.MetadataMinAge(100 * time.Millisecond)}
	if c.TLSConfig != nil {
		defaults = append(defaults, kgo.DialTLSConfig(c.TLSConfig))
	}
	client, err := kgo.NewClient(append(defaults, options...)...)
	require.NoError(c.t, err)
	c.t.Cleanup(client.Close)
	return client
}

// CreateTopic creates a topic and waits until every active node knows a leader for each group. The default
// cleanup.policy is delete.
func (c *Cluster) CreateTopic(request api.CreateTopicRequest) {
	c.t.Helper()
	config := map[string]string{controller.CleanupPolicySetting: "delete"}
	maps.Copy(config, request.Config)
	request.Config = config
	_, err := c.GetClient().CreateTopic(c.t.Context(), request)
	require.NoError(c.t, err)
	for _, id := range c.getActiveNodes() {
		c.WaitUntil(fmt.Sprintf("node %d knows the leaders of topic %s", id, request.Name), func(ctx context.Context) error {
			topic, err := c.GetNodeClient(id).DescribeTopic(ctx, request.Name)
			if err == nil && topic.LeaderlessGroupCount > 0 {
				err = fmt.Errorf("%d groups have no leader", topic.LeaderlessGroupCount)
			}
			return err
		})
	}
}

// WaitUntil polls check until it returns nil, and fails the test with its last error after Timeout.
func (c *Cluster) WaitUntil(description string, check func(context.Context) error) {
	c.t.Helper()
	for deadline := time.Now().Add(Timeout); ; time.Sleep(pollInterval) {
		ctx, cancel := context.WithTimeout(c.t.Context(), Timeout/2)
		err := check(ctx)
		cancel()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			c.t.Fatalf("timed out after %s waiting until %s: %v", Timeout, description, err)
		}
		for _, node := range c.Nodes {
			if !node.IsRunning() && findCrash(node) != nil {
				c.t.Fatalf("node %d crashed while waiting until %s", node.ID, description)
			}
		}
	}
}

// WaitUntilHealthy waits until every active node has joined and reports a healthy cluster.
func (c *Cluster) WaitUntilHealthy() {
	c.t.Helper()
	c.WaitUntil("the cluster is healthy", func(ctx context.Context) error {
		for _, id := range c.getActiveNodes() {
			status, err := c.GetNodeClient(id).GetStatus(ctx)
			if err != nil {
				return err
			}
			if !status.IsHealthy {
				return fmt.Errorf("node %d reports %+v", id, status.Problems)
			}
			if nodes, err := c.GetNodeClient(id).ListNodes(ctx); err != nil || len(nodes.Nodes) < len(c.Nodes) {
				return cmp.Or(err, fmt.Errorf("node %d does not know all %d nodes", id, len(c.Nodes)))
			}
		}
		return nil
	})
}

// WaitForLeader returns the leader of a group such as "topic:0", once it has one that is active.
func (c *Cluster) WaitForLeader(group string) ids.Node {
	c.t.Helper()
	leader := ids.NoNode
	c.WaitUntil("group "+group+" has a leader", func(ctx context.Context) error {
		detail, err := c.GetClient().DescribeGroup(ctx, group)
		if err != nil {
			return err
		}
		if leader = detail.Leader; !slices.Contains(c.getActiveNodes(), leader) {
			return fmt.Errorf("the leader is node %d", leader)
		}
		return nil
	})
	return leader
}

// RequireEqualReplicas waits until the cluster is healthy, then compares the records of all replicas.
func (c *Cluster) RequireEqualReplicas() *api.Verification {
	c.t.Helper()
	c.WaitUntilHealthy()
	result, err := c.GetClient().VerifyCluster(c.t.Context(), "", nil)
	require.NoError(c.t, err)
	require.True(c.t, result.IsEqual && result.IsComplete, "%+v", result.Findings)
	return result
}
