package test

import (
	"bufio"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/localcluster"
	"pacelog/test/testcluster"
)

// startDev runs `pacelog dev` and returns its first node's URL, and a function that presses Ctrl-C.
func startDev(t *testing.T, arguments ...string) (url string, stop func()) {
	command := testcluster.NewCommand(t, append([]string{"dev"}, arguments...)...)
	command.Stderr = t.Output()
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	var urls []string
	var processIDs []int
	for lines := bufio.NewScanner(output); !strings.HasPrefix(lines.Text(), "Ctrl-C"); {
		require.True(t, lines.Scan(), "dev exited")
		if fields := strings.Fields(lines.Text()); len(fields) == 5 && strings.HasPrefix(fields[1], "rack-") {
			processID, err := strconv.Atoi(fields[2])
			require.NoError(t, err)
			urls, processIDs = append(urls, fields[4]), append(processIDs, processID)
		}
	}
	require.Len(t, urls, 3)
	return urls[0], func() {
		require.NoError(t, command.Process.Signal(os.Interrupt))
		require.NoError(t, command.Wait())
		for _, processID := range processIDs {
			require.NoDirExists(t, "/proc/"+strconv.Itoa(processID))
		}
	}
}

func TestDevKeepsItsDataDirectoryAcrossRuns(t *testing.T) {
	directory := t.TempDir()
	url, stop := startDev(t, "--data-dir", directory)
	run := func(stdin string, arguments ...string) string {
		result := testcluster.RunCommand(t, testcluster.NewCommand(t, append(arguments, "--server", url)...), stdin)
		require.Zero(t, result.ExitCode, result.Stderr)
		return result.Stdout
	}
	run("", "topic", "create", "events", "--policy", "delete")
	run("hello\n", "produce", "events")
	stop()
	url, stop = startDev(t, "--data-dir", directory)
	require.Equal(t, "hello\n", run("", "consume", "events"))
	stop()
}

func TestDevUsesTheGivenPortsOrFails(t *testing.T) {
	t.Parallel()
	address, reservation, err := localcluster.ReserveAddress(0)
	require.NoError(t, err)
	require.NoError(t, reservation.Close())
	_, port, _ := strings.Cut(address, ":")
	url, stop := startDev(t, "--http-port", port, "--kafka-port", "0", "--peer-port", "0")
	defer stop()
	require.Equal(t, "http://"+address, url)
	requireCommandError(t, testcluster.RunCommand(t, testcluster.NewCommand(t, "dev", "--kafka-port", port), ""), "address already in use")
}

func TestDevDemoVerifiesItsRunAndLeavesNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("runs for about a minute")
	}
	t.Parallel()
	directory := t.TempDir()
	command := testcluster.NewCommand(t, "dev", "--demo")
	command.Env = append(command.Env, "TMPDIR="+directory, "GOMAXPROCS=1")
	result := testcluster.RunCommand(t, command, "")
	require.Zero(t, result.ExitCode, "%s%s", result.Stdout, result.Stderr)
	require.Contains(t, result.Stdout, "none lost, duplicated or reordered")
	require.True(t, strings.HasSuffix(result.Stdout, "VERIFIED\n"), result.Stdout)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
