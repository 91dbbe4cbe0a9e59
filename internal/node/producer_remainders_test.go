package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
)

func TestLeaderThatLacksARecreatedUserDoesNotWriteItsRetry(t *testing.T) {
	c := newScenario(t).connectProducer()
	c.leader.createOperator(t)
	c.runFor(time.Second)
	// After the revocation, this is the owner that a node sends once its catalog has the new user.
	buildRetry := func() *AppendRequest {
		request := buildNamedRequest(1, "named")
		request.Owner = c.leader.node.GetCatalog().GetNameOwner("operator")
		return request
	}
	require.NoError(t, c.sendRequest(c.leader, buildRetry()))
	c.executeCommand(controller.Command{DeleteUser: &controller.DeleteUser{Name: "operator"}})
	c.runFor(time.Second)
	expectedtest.RequireFailure(t, c.checkRetryWritesNothing(buildRetry), "written again")
}

func TestRecoveryFromBackfilledSegmentsKeepsNamedProducers(t *testing.T) {
	c := newScenario(t).connectProducer()
	c.cutPower(c.third)
	buildRetry := func() *AppendRequest { return buildNamedRequest(1, "named") }
	require.NoError(t, c.sendRequest(c.leader, buildRetry()))
	c.moveToSegments(c.leader)
	c.moveToSegments(c.second)
	c.start(c.third)
	c.requireConvergence("named")
	c.third.loop.Post(func() { c.third.node.flusher.SyncEverything(c.third.node.groups.FindGroup(ids.MetadataGroup)) })
	c.runFor(5 * time.Second)
	c.recoverWithoutWAL()
	c.requireConvergence("named")
	require.NoError(t, c.checkRetryWritesNothing(buildRetry))
}
