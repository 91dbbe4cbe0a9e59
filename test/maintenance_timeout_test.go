package test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/test/testcluster"
)

func TestMaintenanceSuspendsTheDeadNodeTimeout(t *testing.T) {
	t.Parallel()
	const deadNode, timeout = ids.Node(4), 3 * time.Second
	c := &loadedCluster{Cluster: testcluster.Start(t, testcluster.Options{NodeCount: 4, RackCount: 3}), t: t}
	c.CreateTopic(api.CreateTopicRequest{Name: operationsTopic, GroupCount: operationsGroupCount})
	c.CreateTopic(api.CreateTopicRequest{Name: "probe", ReplicaCount: 3})
	c.waitForNode(deadNode, "has its share", func(node api.Node) bool { return node.PlacedCount >= operationsGroupCount/2 })
	c.setSetting(controller.MaintenanceSetting, "true")
	c.setSetting("dead.node.timeout", timeout.String())
	c.waitForGroups("all moves are done", func(api.Group) bool { return true })
	c.Kill(deadNode)
	time.Sleep(timeout + 2*time.Second) // a longer delay only makes the test stricter

	// The planning step that shrinks the probe would also replace the dead node, and would do that first.
	c.MustRun("", "topic", "alter", "probe", "--replicas", "1", "--force")
	c.WaitUntil("the probe has one voter", func(ctx context.Context) error {
		group, err := c.GetClient().DescribeGroup(ctx, "probe:0")
		if err == nil && len(group.Voters) != 1 {
			err = fmt.Errorf("its voters are %v", group.Voters)
		}
		return err
	})
	c.waitForNode(deadNode, "has lost at most the probe's replica", func(node api.Node) bool { return node.PlacedCount >= operationsGroupCount/2-1 })

	c.setSetting(controller.MaintenanceSetting, "false")
	c.waitUntilVacated(deadNode)
}
