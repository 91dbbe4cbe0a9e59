package httpapi

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/version"
)

// heldCatalogNode serves an old catalog, without knowing it, until the metadata leader confirms it.
type heldCatalogNode struct {
	fakeNode
	heldCatalog   atomic.Pointer[controller.Catalog]
	isUnreachable atomic.Bool // the metadata leader
}

func (n *heldCatalogNode) GetCatalog() *controller.Catalog {
	if held := n.heldCatalog.Load(); held != nil {
		return held
	}
	return n.fakeNode.GetCatalog()
}

func (n *heldCatalogNode) IsNodeSilent(ids.Node) bool { return n.isUnreachable.Load() }

func (n *heldCatalogNode) ConfirmTopics(_ []*controller.Topic, _ bool, done func(node.TopicConfirmation)) {
	if !n.isUnreachable.Load() {
		n.heldCatalog.Store(nil)
	}
	done(node.TopicConfirmation{IsCatalogConfirmed: !n.isUnreachable.Load()})
}

// Each change makes the requests valid. The seals of the groups cover the changes that make them invalid.
func TestOldCatalogRefusesNoRequestForGood(t *testing.T) {
	t.Parallel()
	creation := controller.Command{CreateTopic: &controller.CreateTopic{Name: "orders", GroupCount: 2, ReplicaCount: 3}}
	smallCreation := controller.Command{CreateTopic: &controller.CreateTopic{Name: "orders", GroupCount: 1, ReplicaCount: 3}}
	deletion := controller.Command{DeleteTopic: &controller.DeleteTopic{Name: "orders", IsUndoable: true}}
	alter := func(change controller.AlterTopic) controller.Command {
		change.Name = "orders"
		return controller.Command{AlterTopic: &change}
	}
	limits := map[string]string{controller.KeyLookupSetting: "false", "max.message.bytes": "70"}
	for name, change := range map[string]struct{ before, missed []controller.Command }{
		"creation":     {nil, []controller.Command{creation}},
		"growth":       {[]controller.Command{smallCreation}, []controller.Command{alter(controller.AlterTopic{GroupCount: 2})}},
		"recreation":   {[]controller.Command{smallCreation}, []controller.Command{deletion, creation}},
		"undeletion":   {[]controller.Command{creation, deletion}, []controller.Command{{UndeleteTopic: &controller.DeletedTopic{Name: "orders"}}}},
		"settings":     {[]controller.Command{creation, alter(controller.AlterTopic{SetConfig: limits})}, []controller.Command{alter(controller.AlterTopic{ReplaceConfig: true})}},
		"finalization": {[]controller.Command{creation}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newFakeCluster(t)
			for _, command := range change.before {
				cluster.Execute(command)
			}
			old := *cluster.GetCatalog()
			if change.missed == nil {
				old.ClusterVersion = version.Cluster5 - 1
			}
			for _, command := range change.missed {
				cluster.Execute(command)
			}
			lagging := &heldCatalogNode{fakeNode: fakeNode{cluster, 1}}
			server, id := startTestServer(t, Config{Node: lagging}), formatTopicID(cluster.GetCatalog().Topics["orders"])
			server.sendPost("/v1/topics/orders/records?partition=1&key=k&producer=truck&sequence=0", "value").requireOK()
			for _, request := range [][3]string{
				{http.MethodPost, "/records?partition=1", "a value that exceeds the old limit"},
				{http.MethodPost, "/batches?partition=1", `{"records":[{"value":"a value that exceeds the old limit"}]}`},
				{http.MethodGet, "/producers/truck?partition=1"}, {http.MethodGet, ""},
				{http.MethodGet, "/partitions/1/records?topic_id=" + id}, {http.MethodGet, "/partitions/1/tail?topic_id=" + id},
				{http.MethodGet, "/latest?key=k&partition=1&topic_id=" + id},
			} {
				getStatus := func() int {
					response := server.openRequest(request[0], "/v1/topics/orders"+request[1], request[2])
					response.Body.Close()
					return response.StatusCode
				}
				lagging.isUnreachable.Store(false)
				lagging.heldCatalog.Store(nil)
				expected := getStatus()
				for _, isUnreachable := range []bool{false, true} {
					lagging.isUnreachable.Store(isUnreachable)
					lagging.heldCatalog.Store(&old)
					require.Contains(t, []int{expected, http.StatusServiceUnavailable}, getStatus(), fmt.Sprint(request, isUnreachable))
				}
			}
		})
	}
}
