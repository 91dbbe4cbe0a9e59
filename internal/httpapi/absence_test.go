package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

func TestOldCatalogDoesNotCauseNotFound(t *testing.T) {
	cluster := newFakeCluster(t)
	server := cluster.startServer(1, Config{})
	deliverOnConfirmation := func(command controller.Command) {
		cluster.confirmCatalog.Store(new(func() bool { cluster.Execute(command); return true }))
	}
	deliverOnConfirmation(controller.Command{CreateTopic: &controller.CreateTopic{Name: "new", GroupCount: 1, ReplicaCount: 3}})
	server.sendPost("/v1/topics/new/records", "v").requireOK()
	deliverOnConfirmation(controller.Command{AlterTopic: &controller.AlterTopic{Name: "new", GroupCount: 2}})
	server.sendPost("/v1/topics/new/records?partition=1", "v").requireError(errUnavailable, "retry")

	cluster.confirmCatalog.Store(new(func() bool { return false }))
	server.sendGet("/v1/topics/missing").requireError(errUnavailable, "current topics")
	cluster.update(func() { cluster.leader = ids.NoNode })
	server.sendGet("/v1/topics/missing").requireError(errUnavailable, "current topics")
	cluster.confirmCatalog.Store(nil)
	server.sendGet("/v1/topics/missing").requireError(errUnknownTopic, "missing")
}

func TestAppendToATopicThatMayHaveBeenRecreatedIsRetriable(t *testing.T) {
	cluster := newFakeCluster(t)
	server := cluster.startServer(1, Config{})
	cluster.update(func() { cluster.appendErrors = []error{node.ErrUnknownGroup} })
	cluster.confirmCatalog.Store(new(func() bool { return false }))
	responses := make(chan testResponse)
	go func() { responses <- server.sendPost(appendPath+"?timeout_ms=30000", "v") }()
	require.Eventually(t, func() (isSent bool) {
		cluster.update(func() { isSent = len(cluster.appendRequests) > 0 })
		return isSent
	}, conditionTimeout, pollInterval)
	cluster.Execute(controller.Command{DeleteTopic: &controller.DeleteTopic{Name: "events"}})
	(<-responses).requireError(errUnavailable, "current topics")
}
