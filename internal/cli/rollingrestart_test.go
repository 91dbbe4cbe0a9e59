package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

// fakeFleet is an admin API whose nodes count as restarted once a file with their ID exists.
type fakeFleet struct {
	directory    string
	url          string
	maxStopCount int

	mutex           sync.Mutex
	nodes           []api.Node
	isInMaintenance bool
	drains          [][]ids.Node
	// Each request for the status takes one of earlyStatuses. No node is safe to stop while any remain.
	earlyStatuses []api.Status
}

func startFakeFleet(t *testing.T, maxStopCount int, racks ...string) *fakeFleet {
	f := &fakeFleet{directory: t.TempDir(), maxStopCount: maxStopCount}
	server := httptest.NewServer(f)
	t.Cleanup(server.Close)
	f.url = server.URL
	address := server.Listener.Addr().String()
	for index, rack := range racks {
		node := controller.Node{ID: ids.Node(index + 1), Rack: rack, State: controller.NodeActive, PeerAddress: address, HTTPAddress: address}
		f.nodes = append(f.nodes, api.Node{Node: node, IsAlive: true, IsReady: true, UptimeSeconds: 1e6})
	}
	return f
}

func (f *fakeFleet) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var request struct {
		api.NodeSelection
		api.AlterSettingsRequest
	}
	_ = json.NewDecoder(r.Body).Decode(&request) // a GET has no body
	for index, node := range f.nodes {
		if _, err := os.Stat(filepath.Join(f.directory, fmt.Sprint(node.ID))); err == nil {
			f.nodes[index].UptimeSeconds = 0
		}
	}
	var response any = api.Nodes{Nodes: f.nodes}
	switch path := strings.TrimPrefix(r.URL.Path, api.PathPrefix); path {
	case "/cluster/status":
		response = api.Status{IsHealthy: true, Cluster: 7, Nodes: f.nodes}
		if len(f.earlyStatuses) > 0 {
			f.earlyStatuses[0].Nodes = f.nodes
			response, f.earlyStatuses = f.earlyStatuses[0], f.earlyStatuses[1:]
		}
	case "/cluster/config":
		if r.Method == http.MethodPatch {
			f.isInMaintenance = request.Set[controller.MaintenanceSetting] == "true"
		}
		response = api.Settings{Settings: []controller.ConfigValue{{Name: controller.MaintenanceSetting, Value: fmt.Sprint(f.isInMaintenance)}}}
	case "/nodes/safe-to-stop":
		response = api.SafeToStop{IsSafe: len(request.Nodes) <= f.maxStopCount && len(f.earlyStatuses) == 0, Reasons: []string{"events:0 would lose its majority"}}
	case "/nodes/drain", "/nodes/undrain":
		state := controller.NodeActive
		if path == "/nodes/drain" {
			state, f.drains = controller.NodeDrained, append(f.drains, request.Nodes)
		}
		for _, id := range request.Nodes {
			f.nodes[id-1].State = state
		}
	}
	_ = json.NewEncoder(w).Encode(response)
}

func (f *fakeFleet) restart(t *testing.T, arguments ...string) (int, string) {
	t.Setenv("FLEET", f.directory)
	if !slices.Contains(arguments, "--state-file") {
		arguments = append([]string{"--state-file", filepath.Join(f.directory, "state")}, arguments...)
	}
	exitCode, _, stderr := runCommand(t, "", append([]string{"cluster", "rolling-restart", "--server", f.url}, arguments...)...)
	return exitCode, stderr
}

func (f *fakeFleet) requireState(t *testing.T, isInMaintenance bool, drained ...ids.Node) {
	t.Helper()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	require.Equal(t, isInMaintenance, f.isInMaintenance)
	for _, node := range f.nodes {
		require.Equal(t, slices.Contains(drained, node.ID), node.State == controller.NodeDrained, "node %d", node.ID)
	}
}

const recordRestart = `echo "$PACELOG_RACK" >>"$FLEET/$PACELOG_NODE_ID"`

func TestRollingRestartResumesWithoutRepeatingANode(t *testing.T) {
	racks := []string{"a", "b; exit 1", "c", "a", "b; exit 1", "c"}
	f := startFakeFleet(t, 2, racks...)
	f.nodes[2].State = controller.NodeDrained

	exitCode, stderr := f.restart(t, "--force", "--exec", `[ "$PACELOG_NODE_ID" != 5 ] && `+recordRestart)
	require.Equal(t, exitError, exitCode)
	require.Contains(t, stderr, "--exec failed for node 5")
	f.requireState(t, true, 2, 3, 5)

	_, stderr = f.restart(t, "--force", "--exec", recordRestart)
	require.Contains(t, stderr, "give --resume or --abort")

	exitCode, stderr = f.restart(t, "--resume", "--exec", recordRestart)
	require.Zero(t, exitCode, stderr)
	f.requireState(t, false, 3)
	require.Equal(t, [][]ids.Node{{1, 4}, {2, 5}, {2, 5}, {3, 6}}, f.drains)
	for index, rack := range racks {
		content, err := os.ReadFile(filepath.Join(f.directory, fmt.Sprint(index+1)))
		require.NoError(t, err)
		require.Equal(t, rack+"\n", string(content))
	}
	require.NoFileExists(t, filepath.Join(f.directory, "state"))
}

func TestRollingRestartWaitsForThePromotionOfVoters(t *testing.T) {
	f := startFakeFleet(t, 1, "a", "b", "c")
	f.earlyStatuses = []api.Status{
		{IsHealthy: true, MovingGroupCount: 1},
		{Problems: []api.Problem{{Kind: api.ProblemNodeNotReady, Message: "not every replica is a voter in step"}}},
	}
	exitCode, stderr := f.restart(t, "--force", "--exec", recordRestart)
	require.Zero(t, exitCode, stderr)
}

func TestRollingRestartWaitsForABriefOverload(t *testing.T) {
	f := startFakeFleet(t, 1, "a", "b", "c")
	f.earlyStatuses = []api.Status{{Problems: []api.Problem{{Kind: api.ProblemNodeOverloaded, Message: "overloaded: 1 node (1)"}}}}
	exitCode, stderr := f.restart(t, "--force", "--exec", recordRestart)
	require.Zero(t, exitCode, stderr)
}

func TestRollingRestartDetectsACommandThatRestartsNothing(t *testing.T) {
	f := startFakeFleet(t, 1, "a", "b", "c")
	exitCode, stderr := f.restart(t, "--force", "--exec", "true", "--step-timeout", "1ms")
	require.Equal(t, exitError, exitCode)
	require.Contains(t, stderr, "node 1 has not restarted")
	f.requireState(t, true, 1)

	exitCode, stderr = f.restart(t, "--abort")
	require.Zero(t, exitCode, stderr)
	f.requireState(t, false)
}

func TestRollingRestartSplitsARackThatHoldsAMajority(t *testing.T) {
	f := startFakeFleet(t, 1, "a", "a", "b")
	exitCode, stderr := f.restart(t, "--force", "--exec", recordRestart)
	require.Zero(t, exitCode, stderr)
	require.Equal(t, [][]ids.Node{{1}, {2}, {3}}, f.drains)
}

func TestRollingRestartChangesNothingUnlessSafeAndConfirmed(t *testing.T) {
	for maxStopCount, message := range []string{"events:0 would lose its majority", "not confirmed"} {
		f := startFakeFleet(t, maxStopCount, "a", "b", "c")
		exitCode, stderr := f.restart(t, "--exec", recordRestart)
		require.Equal(t, exitError, exitCode)
		require.Contains(t, stderr, message)
		require.Empty(t, f.drains)
		f.requireState(t, false)
	}
}
