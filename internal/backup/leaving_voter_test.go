package backup

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/storage/segment"
)

func TestRestoreSkipsAFullVoterOnlyIfItIsLeaving(t *testing.T) {
	const fullNode = 1
	f := startFakeNode(t)
	saved := &Backup{directory: directory(f.path), manifest: f.requireBackup("2@0", "2@10", "2@20")}
	group := controller.Group{ID: 2}
	var receiver atomic.Int32
	f.cluster.clients = map[ids.Node]*api.Client{}
	for _, id := range []ids.Node{fullNode, 2, 3} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			var response any = node.RestoredReplica{MissingOffsets: []segment.Range{{End: 30}}}
			if isUpload := strings.HasSuffix(request.URL.Path, "/blocks"); isUpload && id == fullNode {
				w.WriteHeader(http.StatusConflict)
				response = api.Error{Code: string(controller.CodeConflict), Message: "the disk is full"}
			} else if isUpload {
				receiver.Store(int32(id))
			}
			_ = json.NewEncoder(w).Encode(response)
		}))
		t.Cleanup(server.Close)
		f.cluster.clients[id] = api.NewClient(server.URL, server.Client())
		group.InitialVoters = append(group.InitialVoters, controller.InitialVoter{Node: id})
	}
	r := &restoration{Backup: saved, cluster: f.cluster, progress: discardedProgress{}}
	require.ErrorContains(t, r.restoreGroup(t.Context(), group), "the disk is full")

	r.isLeaving = map[ids.Node]bool{fullNode: true}
	require.NoError(t, r.restoreGroup(t.Context(), group))
	require.EqualValues(t, 2, receiver.Load())

	group.InitialVoters = group.InitialVoters[:1]
	require.ErrorContains(t, r.restoreGroup(t.Context(), group), "the disk is full")

	t.Run("sole voter with a replacement", func(t *testing.T) {
		f.otherNodes = []api.Node{{Node: controller.Node{ID: 2, State: controller.NodeActive}, IsAlive: true}}
		f.group.Group = api.Group{ID: group.ID, Leader: fullNode, Voters: []ids.Node{fullNode}, TargetVoters: []ids.Node{2}}
		f.group.Replicas = []api.Replica{{Node: 2, Report: &node.ReplicaReport{Gaps: []segment.Range{{End: 30}}}}}
		receiver.Store(0)
		require.NoError(t, r.restoreGroup(t.Context(), group))
		require.EqualValues(t, 2, receiver.Load())
	})
}
