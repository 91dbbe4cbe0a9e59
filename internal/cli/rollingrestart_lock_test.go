package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

// catalogFleet is a fakeFleet whose settings and drains obey the controller's rules.
type catalogFleet struct {
	*fakeFleet
	catalog *controller.Catalog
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
	switch {
	case refusal != nil:
		w.WriteHeader(http.StatusConflict)
		_ = json.NewEncoder(w).Encode(refusal)
		return
	case command.AlterSettings != nil:
		f.catalog, _ = f.catalog.Apply(records)
	default:
		next, _ := f.catalog.Apply(records)
		for _, id := range command.SetNodeState.Nodes {
			f.nodes[id-1].State, f.nodes[id-1].WasDrained = next.Nodes[id].State, next.Nodes[id].WasDrained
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
	f := startCatalogFleet(t, 1, "a", "b", "c")
	f.requireFailure(t, "--exec failed", "--force", "--exec", "false")

	secondRun := []string{"--force", "--exec", recordRestart, "--state-file", filepath.Join(t.TempDir(), "state")}
	f.requireFailure(t, "is unfinished", secondRun...)
	require.NoFileExists(t, filepath.Join(f.directory, "1"))

	f.requireCompletion(t, "--abort")
	f.requireCompletion(t, secondRun...)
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
	f.requireCompletion(t, "--force", "--exec", recordRestart)
}

func TestEarlierMaintenanceOutlastsRollingRestarts(t *testing.T) {
	f := startCatalogFleet(t, 1, "a", "b", "c")
	f.catalog.SettingOverrides = map[string]string{controller.MaintenanceSetting: "true"}
	for range 2 {
		exitCode, stderr := f.restart(t, "--force", "--exec", recordRestart)
		require.Zero(t, exitCode, stderr)
		require.True(t, f.catalog.Settings.Maintenance)
	}
	require.Equal(t, map[string]string{controller.MaintenanceSetting: "true"}, f.catalog.SettingOverrides)
}
