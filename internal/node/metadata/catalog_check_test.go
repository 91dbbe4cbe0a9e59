package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/access"
	"pacelog/internal/node/componenttest"
	"pacelog/internal/node/rpc"
	"pacelog/internal/transport"
)

// remoteLeader holds the calls to the metadata leader until the test answers them.
type remoteLeader struct {
	Indirect
	openCalls []func(rpc.Result)
}

func (l *remoteLeader) GetClientGroupView(ids.Group) controller.GroupView {
	return controller.GroupView{Leader: 2}
}

func (l *remoteLeader) CallByAnyRoute(_ ids.Node, _ transport.Lane, _ string, _ []byte, _ time.Duration, done func(rpc.Result)) {
	l.openCalls = append(l.openCalls, done)
}

func TestCatalogCheckIgnoresTheAnswerToAnEarlierRequest(t *testing.T) {
	f, leader := componenttest.NewFixture(t), &remoteLeader{}
	var service Service
	service.Init(f.Context, Dependencies{Indirect: leader, Groups: f.Groups})
	service.publishedVersion.Number = 5
	type result struct{ isConfirmed, isBehind bool }
	var results []result
	for range 2 {
		service.ConfirmCatalog(func(isConfirmed, isBehind bool) { results = append(results, result{isConfirmed, isBehind}) })
		f.RunFor(10 * time.Millisecond)
	}
	for index, catalogEnd := range []int64{5, 6} {
		require.Len(t, leader.openCalls, index+1)
		leader.openCalls[index](rpc.Result{Payload: rpc.EncodeJSON(commandReply{Offset: catalogEnd})})
		f.RunFor(10 * time.Millisecond)
	}
	f.RunFor(access.ConfirmationTimeout)
	require.Equal(t, []result{{isConfirmed: true}, {isBehind: true}}, results)
}

func TestSequentialCatalogChecksDoNotWaitForAPoll(t *testing.T) {
	f, leader := componenttest.NewFixture(t), &remoteLeader{}
	var service Service
	service.Init(f.Context, Dependencies{Indirect: leader, Groups: f.Groups})
	service.publishedVersion.Number = 5
	confirmedCount := 0
	for index := range 3 {
		service.ConfirmCatalog(func(isConfirmed, _ bool) {
			require.True(t, isConfirmed)
			confirmedCount++
		})
		f.RunFor(time.Microsecond)
		require.Len(t, leader.openCalls, index+1)
		leader.openCalls[index](rpc.Result{Payload: rpc.EncodeJSON(commandReply{Offset: 5})})
	}
	require.Equal(t, 3, confirmedCount)
}
