package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/replica"
)

func TestLeaderThatLacksARecreatedUserDoesNotWriteItsRetry(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	c.leader.createOperator(t)
	c.runFor(time.Second)
	// After the revocation, this is what a node sends once its catalog has the new user.
	buildRetry := func() *AppendRequest {
		request := buildNamedRequest(1, "named")
		request.Owner = c.leader.node.GetCatalog().GetNameOwner("operator")
		if request.Owner != controller.ComputeOwner("operator") {
			request.Producer.RecreatedUser = "operator"
		}
		return request
	}
	require.NoError(t, c.sendRequest(c.leader, buildRetry()))
	c.executeCommand(controller.Command{DeleteUser: &controller.DeleteUser{Name: "operator"}})
	c.runFor(time.Second)
	require.NoError(t, c.checkRetryWritesNothing(buildRetry))
	require.ErrorIs(t, c.sendRequest(c.leader, buildRetry()), replica.ErrAmbiguousRetry)
}

func TestRecoveryFromBackfilledSegmentsKeepsNamedProducers(t *testing.T) {
	t.Parallel()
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
