package cli

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
)

// catalogFleet is a fakeFleet whose settings and drains obey the controller's rules.
type catalogFleet struct {
	*fakeFleet
	catalog       *controller.Catalog
	hasOldLeader  bool     // of release 0.3.0
	lastLeader    ids.Node // its drain elects a metadata leader of the other release
	beforeRequest atomic.Pointer[func(*http.Request)]
}

func startCatalogFleet(t *testing.T, maxStopCount int, racks ...string) *catalogFleet {
	f := &catalogFleet{fakeFleet: startFakeFleet(t, maxStopCount, racks...), catalog: controller.NewCatalog()}
	server := httptest.NewServer(f)
	t.Cleanup(server.Close)
	f.url = server.URL
	for index := range f.nodes {
		f.nodes[index].HTTPAddress = server.Listener.Addr().String()
		f.catalog.Nodes[f.nodes[index].ID] = &f.nodes[index].Node
	}
	return f
}

func (f *catalogFleet) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if hook := f.beforeRequest.Load(); hook != nil {
		(*hook)(r)
	}
	var command controller.Command
	switch strings.TrimPrefix(r.URL.Path, api.PathPrefix) {
	case "/cluster/config":
		command.AlterSettings = &controller.AlterSettings{}
		_ = json.NewDecoder(r.Body).Decode(command.AlterSettings) // a GET has no body
	case "/nodes/drain":
		command.SetNodeState = &controller.SetNodeState{From: controller.NodeActive, State: controller.NodeDrained}
	case "/nodes/undrain":
		command.SetNodeState = &controller.SetNodeState{From: controller.NodeDrained, State: controller.NodeActive}
	default:
		f.fakeFleet.ServeHTTP(w, r)
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if change := command.SetNodeState; change != nil {
		_ = json.NewDecoder(r.Body).Decode(change)
	}
	records, refusal := controller.Plan(f.catalog, controller.View{}, command)
	if change := command.AlterSettings; f.hasOldLeader && change != nil &&
		(change.Set[controller.RestartOwnerSetting] != "" || slices.Contains(change.Unset, controller.RestartOwnerSetting)) {
		refusal = &controller.Error{Code: controller.CodeInvalidConfig, Message: "not supported"}
	}
	switch {
	case refusal != nil:
		w.WriteHeader(http.StatusConflict)
		_ = json.NewEncoder(w).Encode(refusal)
		return
	case command.AlterSettings != nil:
		owner := f.catalog.SettingOverrides[controller.RestartOwnerSetting]
		f.catalog, _ = f.catalog.Apply(records)
		if f.hasOldLeader && owner != "" {
			f.catalog.SettingOverrides[controller.RestartOwnerSetting] = owner
		}
	default:
		next, _ := f.catalog.Apply(records)
		for _, id := range command.SetNodeState.Nodes {
			f.nodes[id-1].State, f.nodes[id-1].WasDrained = next.Nodes[id].State, next.Nodes[id].WasDrained
			if id == f.lastLeader {
				f.hasOldLeader, f.lastLeader = !f.hasOldLeader, 0
			}
		}
	}
	_ = json.NewEncoder(w).Encode(api.Settings{Settings: f.catalog.DescribeSettings()})
}

func (f *catalogFleet) setState(id ids.Node, state controller.NodeState) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.nodes[id-1].State = state
}

func (f *catalogFleet) requireFailure(t *testing.T, message string, arguments ...string) {
	t.Helper()
	exitCode, stderr := f.restart(t, arguments...)
	require.Equal(t, exitError, exitCode, stderr)
	require.Contains(t, stderr, message)
}

// requireCompletion also requires that no drain and no setting is left.
func (f *catalogFleet) requireCompletion(t *testing.T, arguments ...string) {
	t.Helper()
	exitCode, stderr := f.restart(t, arguments...)
	require.Zero(t, exitCode, stderr)
	f.requireState(t, false)
	require.Empty(t, f.catalog.SettingOverrides)
}

func TestSecondRollingRestartIsRefusedUntilTheFirstEnds(t *testing.T) {
	for hasOldLeader, message := range map[bool]string{false: "is unfinished", true: "maintenance is on"} {
		f := startCatalogFleet(t, 1, "a", "b", "c")
		f.hasOldLeader = hasOldLeader
		f.requireFailure(t, "--exec failed", "--force", "--exec", "false")

		secondRun := []string{"--force", "--exec", recordRestart, "--state-file", filepath.Join(t.TempDir(), "state")}
		f.requireFailure(t, message, secondRun...)
		require.NoFileExists(t, filepath.Join(f.directory, "1"))

		f.requireCompletion(t, "--abort")
		f.requireCompletion(t, secondRun...)
	}
}

func TestOnlyOneOfTwoPlannedRollingRestartsGetsTheLock(t *testing.T) {
	catalog := controller.NewCatalog()
	lockCluster := func(owner string) *controller.Error {
		values := map[string]string{controller.MaintenanceSetting: "true", controller.RestartOwnerSetting: owner}
		records, refusal := controller.Plan(catalog, controller.View{}, controller.Command{AlterSettings: &controller.AlterSettings{Set: values}})
		var err error
		catalog, err = catalog.Apply(records)
		require.NoError(t, err)
		return refusal
	}
	require.Nil(t, lockCluster("first"))
	require.Equal(t, controller.NewRestartConflict("first"), lockCluster("second"))
	require.Nil(t, lockCluster("first"))
}

func TestResumeIsRefusedWhileTheRollingRestartRuns(t *testing.T) {
	f := startCatalogFleet(t, 1, "a", "b", "c")
	marker := filepath.Join(f.directory, "marker")
	t.Setenv("MARKER", marker)
	done := make(chan struct{})
	go func() {
		defer close(done)
		runCommand(t, "", "cluster", "rolling-restart", "--server", f.url, "--state-file", filepath.Join(f.directory, "state"),
			"--force", "--exec", `touch "$MARKER"; while [ -e "$MARKER" ]; do sleep 0.05; done; false`)
	}()
	defer func() {
		require.NoError(t, os.Remove(marker))
		<-done
	}()
	require.Eventually(t, func() bool {
		_, err := os.Stat(marker)
		return err == nil
	}, time.Minute, 10*time.Millisecond)
	f.requireFailure(t, "locked by another pacelog process", "--resume", "--exec", recordRestart)
}

func TestRollingRestartWaitsForANodeThatAnOperatorHasDrained(t *testing.T) {
	f := startCatalogFleet(t, 1, "a", "b", "c")
	f.requireFailure(t, "--exec failed", "--force", "--exec", "false")
	f.setState(3, controller.NodeDrained)
	f.requireFailure(t, "not safe to stop", "--resume", "--exec", recordRestart, "--step-timeout", "1ms")
	f.setState(3, controller.NodeActive)
	f.requireCompletion(t, "--resume")
}

func TestRollingRestartEndsDuringADecommission(t *testing.T) {
	for _, flag := range []string{"--abort", "--resume"} {
		f := startCatalogFleet(t, 2, "a", "b", "c", "a")
		f.requireFailure(t, "--exec failed", "--force", "--exec", "false")
		f.setState(1, controller.NodeDecommissioning)
		f.requireCompletion(t, flag, "--exec", recordRestart)
		require.NoFileExists(t, filepath.Join(f.directory, "1"))
	}
}

func TestLockLeftByARollbackDoesNotStopTheNextUpgrade(t *testing.T) {
	f := startCatalogFleet(t, 1, "a", "b", "c")
	f.catalog.SettingOverrides = map[string]string{controller.RestartOwnerSetting: "rollback"}
	f.hasOldLeader, f.lastLeader = true, 3
	f.requireCompletion(t, "--force", "--exec", recordRestart)
}

func TestRollbackFinishesDuringEarlierMaintenance(t *testing.T) {
	f := startCatalogFleet(t, 1, "a", "b", "c")
	f.catalog.SettingOverrides, f.lastLeader = map[string]string{controller.MaintenanceSetting: "true"}, 3
	exitCode, stderr := f.restart(t, "--force", "--exec", recordRestart)
	require.Zero(t, exitCode, stderr)
	require.True(t, f.catalog.Settings.Maintenance)
}

func TestRollbackDuringEarlierMaintenanceDoesNotStopTheNextRun(t *testing.T) {
	f := startCatalogFleet(t, 1, "a", "b", "c")
	f.catalog.SettingOverrides, f.lastLeader = map[string]string{controller.MaintenanceSetting: "true"}, 3
	for range 2 {
		exitCode, stderr := f.restart(t, "--force", "--exec", recordRestart)
		require.Zero(t, exitCode, stderr)
		require.True(t, f.catalog.Settings.Maintenance)
		f.hasOldLeader = false
	}
	require.Equal(t, map[string]string{controller.MaintenanceSetting: "true"}, f.catalog.SettingOverrides)
}

// checkOverlappingRuns starts a second run under a leader of release 0.3.0 just before a request of the first, and leaves
// it unfinished. It returns an error if the first still restarts a node.
func checkOverlappingRuns(t *testing.T, method, path string) error {
	f := startCatalogFleet(t, 1, "a", "b", "c")
	f.hasOldLeader = true
	statePath, secondOutput := filepath.Join(t.TempDir(), "state"), make(chan string, 1)
	f.beforeRequest.Store(new(func(r *http.Request) {
		if r.Method == method && r.URL.Path == api.PathPrefix+path {
			f.beforeRequest.Store(nil)
			_, _, stderr := runCommand(t, "", "cluster", "rolling-restart", "--server", f.url, "--state-file", statePath, "--force", "--exec", "false")
			secondOutput <- stderr
		}
	}))
	exitCode, stderr := f.restart(t, "--force", "--exec", recordRestart)
	require.Len(t, secondOutput, 1)
	require.Contains(t, <-secondOutput, "--exec failed")
	if exitCode == 0 {
		return errors.New("both runs restarted nodes")
	}
	require.Contains(t, stderr, "maintenance is on")
	require.NoFileExists(t, filepath.Join(f.directory, "1"))
	return nil
}

func TestRunThatBeginsDuringThePlanningIsNoticedUnderAnOldLeader(t *testing.T) {
	require.NoError(t, checkOverlappingRuns(t, http.MethodPost, "/nodes/safe-to-stop"))
}

func TestSimultaneousRunsExcludeEachOtherUnderAnOldLeader(t *testing.T) {
	expectedtest.RequireFailure(t, checkOverlappingRuns(t, http.MethodPatch, "/cluster/config"), "both runs restarted nodes")
}
