package lab

import (
	"bytes"
	"context"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestMain lets the lab start the test binary as a node.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != nodeCommandName {
		os.Exit(m.Run())
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	if err := NewCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runScenario(t *testing.T, scenario *Scenario) (*Report, string) {
	executable, err := os.Executable()
	require.NoError(t, err)
	options := Options{Executable: executable, DataDirectory: t.TempDir(), OutputDirectory: t.TempDir(), Progress: t.Output()}
	report, err := Run(t.Context(), scenario, options)
	require.NoError(t, err)
	t.Log(report.FormatSummary())
	left, err := os.ReadDir(options.DataDirectory)
	require.NoError(t, err)
	require.Empty(t, left)
	return report, options.OutputDirectory
}

func TestRackRestartWithCompaction(t *testing.T) {
	scenario, err := LoadScenario("../../bench/scenarios/rack-restart.yaml", []string{
		"groups=6", "workloads.0.rate=400", "window=1s", "append_timeout=1m",
		"steps.0.after=1s", "steps.1.after=4s", "steps.1.bytes=32KiB", "steps.2.after=2s", "steps.4.after=1s",
	})
	require.NoError(t, err)
	report, directory := runScenario(t, scenario)
	require.Empty(t, report.Failures)
	total := report.Load.Series[0].GetTotal()
	require.Equal(t, total.ScheduledCount, report.Load.Verification.AcknowledgedCount)
	require.True(t, report.Replicas.IsEqual && report.Replicas.IsComplete)

	require.Len(t, report.Recoveries, 1)
	recovery := report.Recoveries[0]
	require.Equal(t, 6, recovery.GroupCount)
	require.NotNil(t, recovery.Total.InStepSeconds)
	require.NotNil(t, recovery.Roofline)
	require.Less(t, recovery.Total.NeededBytes, recovery.Total.MissedBytes, "part of the missed range must be compacted")
	require.Positive(t, recovery.Total.ReceivedBytes)
	failover := report.Leadership.Failovers[0]
	require.Equal(t, failover.LedCount, failover.MovedCount)

	content, err := os.ReadFile(filepath.Join(directory, "report.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, new(Report)))
	content, err = os.ReadFile(filepath.Join(directory, "plot.svg"))
	require.NoError(t, err)
	require.NoError(t, xml.Unmarshal(content, new(struct{})))

	var image bytes.Buffer
	command := NewCommand()
	command.SetOut(&image)
	command.SetArgs([]string{"plot", filepath.Join(directory, "report.json"), "--from", "1s", "--series", "all"})
	require.NoError(t, command.Execute())
	require.Contains(t, image.String(), ">all p50<")
	require.Contains(t, image.String(), ">in step<")
	require.NotContains(t, image.String(), affectedSelection)
}

func TestEveryFaultKeepsThePromises(t *testing.T) {
	if testing.Short() {
		t.Skip("takes about half a minute")
	}
	scenario, err := LoadScenario("../../bench/scenarios/all-faults.yaml", []string{"groups=6", "load_scale=0.05", "window=1s"})
	require.NoError(t, err)
	report, _ := runScenario(t, scenario)
	require.Empty(t, report.Failures)
	require.Positive(t, report.Load.Verification.AcknowledgedCount)
	require.NotEmpty(t, report.Leadership.Changes)
	wiped := report.Recoveries[len(report.Recoveries)-1].Total
	require.NotNil(t, wiped.InStepSeconds)
	require.Positive(t, wiped.ReceivedBytes, "a wiped node cannot be in step without backfill")
}

func TestNodeThatCannotStartIsNamed(t *testing.T) {
	scenario, err := LoadScenario("../../bench/scenarios/steady.yaml", []string{"nodes=3", "node_flags=[--no-such-flag]"})
	require.NoError(t, err)
	executable, err := os.Executable()
	require.NoError(t, err)
	_, err = Run(t.Context(), scenario, Options{Executable: executable, DataDirectory: t.TempDir(), OutputDirectory: t.TempDir()})
	require.ErrorContains(t, err, "unknown flag: --no-such-flag")
}
