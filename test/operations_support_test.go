package test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/internal/loadgen"
	"pacelog/internal/loadgen/kafkadriver"
	"pacelog/test/testcluster"
)

const (
	operationsTopic      = "operations"
	operationsGroupCount = 12
)

// loadedCluster is a cluster with one topic that gets verified appends while a test operates on it.
type loadedCluster struct {
	*testcluster.Cluster
	t    *testing.T
	load *loadgen.Runner
}

// startLoadedCluster starts nodeCount nodes in three racks, stores 12 MiB, and keeps appending.
func startLoadedCluster(t *testing.T, nodeCount int) *loadedCluster {
	return startLoad(t, testcluster.Start(t, testcluster.Options{NodeCount: nodeCount, RackCount: 3}))
}

func startLoad(t *testing.T, cluster *testcluster.Cluster) *loadedCluster {
	c := &loadedCluster{Cluster: cluster, t: t}
	c.CreateTopic(api.CreateTopicRequest{Name: operationsTopic, GroupCount: operationsGroupCount})
	driver, err := kafkadriver.Open(t.Context(), kafkadriver.Config{Seeds: c.GetKafkaAddresses(), Topic: operationsTopic, TrustNotLeader: true})
	require.NoError(t, err)
	t.Cleanup(driver.Close)
	c.load, err = loadgen.Start(t.Context(), driver, loadgen.Config{
		Workloads: []loadgen.Workload{
			{Name: "live", Rate: 200, ClientCount: 2},
			{Name: "history", ClientCount: 2, RecordsPerBatch: 16, Payload: loadgen.Random},
		},
		TailCount: 1, Verify: true, Timeout: time.Minute, ReadTimeout: time.Minute,
	})
	require.NoError(t, err)
	t.Cleanup(c.load.Close)
	require.NoError(t, c.load.Preload(t.Context(), "history", 12<<20))
	return c
}

// finishLoad requires that every append succeeded, and is stored once, in order, on every replica.
func (c *loadedCluster) finishLoad() {
	c.t.Helper()
	result, err := c.load.Finish(c.t.Context())
	require.NoError(c.t, err)
	require.NoError(c.t, result.Verification.Err())
	total := result.Series[0].GetTotal().Summarize()
	require.Positive(c.t, total.AcknowledgedCount)
	require.Zero(c.t, total.FailedCount, result.FormatSummary())
	verification, err := c.GetClient().VerifyCluster(c.t.Context(), operationsTopic, nil)
	require.NoError(c.t, err)
	require.Empty(c.t, verification.Findings)
	require.Equal(c.t, result.Verification.AcknowledgedCount, verification.RecordCount)
}

// waitForGroups waits until every group, the metadata group included, is healthy and passes check.
func (c *loadedCluster) waitForGroups(description string, check func(api.Group) bool) {
	c.t.Helper()
	c.WaitUntil(description, func(ctx context.Context) error {
		list, err := c.GetClient().ListGroups(ctx, "")
		if err != nil {
			return err
		}
		for _, group := range list.Groups {
			if group.Health != api.GroupHealthy || !check(group) {
				return fmt.Errorf("group %+v", group)
			}
		}
		return nil
	})
}

func (c *loadedCluster) waitUntilVacated(id ids.Node) {
	c.t.Helper()
	c.waitForGroups(fmt.Sprintf("node %d holds no replica", id), func(group api.Group) bool { return !slices.Contains(group.Voters, id) })
}

// waitForNode waits until the node's entry in the node list passes check.
func (c *loadedCluster) waitForNode(id ids.Node, description string, check func(api.Node) bool) {
	c.t.Helper()
	c.WaitUntil(fmt.Sprintf("node %d %s", id, description), func(ctx context.Context) error {
		list, err := c.GetClient().ListNodes(ctx)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(list.Nodes, func(node api.Node) bool { return node.ID == id && check(node) }) {
			return fmt.Errorf("nodes %+v", list.Nodes)
		}
		return nil
	})
}

// waitForDecommission starts decommissioning a node, which is idempotent, until its progress passes check.
func (c *loadedCluster) waitForDecommission(id ids.Node, description string, check func(*api.Decommission) bool) {
	c.t.Helper()
	c.WaitUntil(fmt.Sprintf("the decommissioning of node %d %s", id, description), func(ctx context.Context) error {
		progress, err := c.GetClient().StartDecommission(ctx, id)
		if err == nil && !check(progress) {
			err = fmt.Errorf("progress %+v", progress)
		}
		return err
	})
}

func isDecommissioned(progress *api.Decommission) bool { return progress.IsDone }

func (c *loadedCluster) setSetting(name, value string) {
	c.t.Helper()
	c.WaitUntil("setting "+name+" is stored", func(ctx context.Context) error {
		_, err := c.GetClient().AlterSettings(ctx, api.AlterSettingsRequest{Set: map[string]string{name: value}})
		return err
	})
}
