package backup

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/storage/segment"
)

// startBrokenLinkCluster serves group 2, which node 3 leads. The cluster's Client is of node 1, which has no link to
// node 3. A node without a report is down. unsyncedOffsets are written on node 1, but not durable.
func startBrokenLinkCluster(t *testing.T, reports map[ids.Node]*node.ReplicaReport, unsyncedOffsets ...segment.Range) (*Cluster, map[ids.Node]*api.Client) {
	voters, clients, nodes := []ids.Node{1, 2, 3}, map[ids.Node]*api.Client{}, api.Nodes{Nodes: make([]api.Node, 3)}
	for _, self := range voters {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			group := api.GroupDetail{Group: api.Group{ID: 2, Name: "t:0", Health: api.GroupDegraded, Leader: 3, Voters: voters}}
			if self == 1 || reports[3] == nil {
				group.Health, group.Leader = api.GroupLeaderless, ids.NoNode
			}
			for _, id := range voters {
				replica := api.Replica{Node: id}
				if id == self || id == 2 || self == 2 {
					replica.Report = reports[id]
				}
				group.Replicas = append(group.Replicas, replica)
			}
			if reports[self] == nil {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			if request.Method == http.MethodPut { // RestoreReplica
				var needs node.RestoredReplica
				if self == 1 {
					needs.MissingOffsets = unsyncedOffsets
				}
				_ = json.NewEncoder(w).Encode(needs)
				return
			}
			responses := map[string]any{"/nodes": nodes, "/groups": api.Groups{Groups: []api.Group{group.Group}}, "/groups/2": group}
			_ = json.NewEncoder(w).Encode(responses[strings.TrimPrefix(request.URL.Path, api.PathPrefix)])
		}))
		t.Cleanup(server.Close)
		clients[self] = api.NewClient(server.URL, server.Client())
		nodes.Nodes[self-1].ID, nodes.Nodes[self-1].HTTPAddress = self, string(rune('0'+self))
	}
	connect := func(address string) (*api.Client, error) { return clients[ids.Node(address[0]-'0')], nil }
	return &Cluster{Client: clients[1], Connect: connect}, clients
}

func newVoterReports(position node.Position) map[ids.Node]*node.ReplicaReport {
	return map[ids.Node]*node.ReplicaReport{
		1: {Role: "candidate", Position: position}, 2: {Role: "follower", Position: position}, 3: {Role: "leader", Position: position},
	}
}

func TestLeaderBehindABrokenLinkIsFound(t *testing.T) {
	reports := newVoterReports(node.Position{})
	cluster, clients := startBrokenLinkCluster(t, reports)
	leader, err := cluster.connectLeader(t.Context(), 2)
	require.NoError(t, err)
	require.Same(t, clients[3], leader)

	cluster, _ = startBrokenLinkCluster(t, map[ids.Node]*node.ReplicaReport{1: reports[1], 2: reports[2]})
	_, err = cluster.connectLeader(t.Context(), 2)
	require.ErrorContains(t, err, "has no leader")
}

func TestRestoreChecksEveryVoterAcrossABrokenLink(t *testing.T) {
	type reportsByNode = map[ids.Node]*node.ReplicaReport
	for name, test := range map[string]struct {
		change          func(reportsByNode)
		unsyncedOffsets []segment.Range
		isDone          bool
		expectedError   string
	}{
		"complete":      {change: func(reportsByNode) {}, isDone: true},
		"unsynced":      {change: func(reportsByNode) {}, unsyncedOffsets: []segment.Range{{Start: 29, End: 40}}},
		"later append":  {change: func(reportsByNode) {}, unsyncedOffsets: []segment.Range{{Start: 30, End: 40}}, isDone: true},
		"gap":           {change: func(r reportsByNode) { r[3].Gaps = []segment.Range{{End: 10}} }},
		"short log":     {change: func(r reportsByNode) { r[1].Position.LogEnd = 0 }},
		"uncompacted":   {change: func(r reportsByNode) { r[1].CompactedThrough = 0 }},
		"cancelled":     {change: func(r reportsByNode) { r[1].CompactedThrough, r[1].AllowedCompactionPoint = 0, new(int64(0)) }, isDone: true},
		"stopped voter": {change: func(r reportsByNode) { delete(r, 2) }, expectedError: "lacks a leader or a voter"},
		"replaced disk": {change: func(r reportsByNode) { r[2].Role = "learner" }, expectedError: "lacks a leader or a voter"},
		"no leader":     {change: func(r reportsByNode) { r[3].Role = "candidate" }, expectedError: "lacks a leader or a voter"},
	} {
		t.Run(name, func(t *testing.T) {
			reports := newVoterReports(node.Position{LogEnd: 30, CompactionPoint: 20})
			for _, report := range reports {
				report.CompactedThrough = 20
			}
			test.change(reports)
			backupDirectory := directory(t.TempDir())
			require.NoError(t, os.MkdirAll(backupDirectory.getGroupPath(2), 0o700))
			state, err := backupDirectory.addSmallFile(2, []byte("state"))
			require.NoError(t, err)
			groups := map[ids.Group]*groupCopy{2: {Offsets: segment.Range{End: 30}, State: state}}
			r := &restoration{
				Backup:   &Backup{directory: backupDirectory, manifest: &manifest{Groups: groups}},
				progress: discardedProgress{}, needsCompaction: map[ids.Group]bool{2: true},
			}
			r.cluster, _ = startBrokenLinkCluster(t, reports, test.unsyncedOffsets...)
			isDone, err := r.pollReplicas(t.Context(), map[*groupCopy]bool{})
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
			} else {
				require.NoError(t, err)
			}
			require.Equal(t, test.isDone, isDone)
		})
	}
}
