package testcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/auth"
	"pacelog/internal/localcluster"
)

// buildBinary builds cmd/pacelog, with the race detector if the test has it. `go run` leaves the program
// in the build cache, so concurrent test binaries share it and nothing has to be deleted.
var buildBinary = sync.OnceValues(func() (string, error) {
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "pacelog").Output()
	if err != nil {
		return "", fmt.Errorf("find the module: %w", err)
	}
	directory := strings.TrimSpace(string(root))
	// `go test` reuses a result unless a file that the test looked at has changed.
	for _, tree := range []string{"cmd/pacelog", "internal"} {
		if err := filepath.Walk(filepath.Join(directory, tree), func(_ string, _ os.FileInfo, err error) error { return err }); err != nil {
			return "", err
		}
	}
	// The cached program cannot be executed while the build of another test binary has it open for writing.
	lock, err := os.Open(filepath.Join(directory, "cmd/pacelog"))
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	arguments := []string{"run", "-exec", "echo"}
	if info, _ := debug.ReadBuildInfo(); info != nil && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		arguments = append(arguments, "-race")
	}
	command := exec.Command("go", append(arguments, "./cmd/pacelog")...)
	var stderr bytes.Buffer
	command.Dir, command.Stderr = directory, &stderr
	// The first run may name a temporary copy; the second names the cached program.
	if err := command.Run(); err != nil {
		return "", fmt.Errorf("build pacelog: %w\n%s", err, &stderr)
	}
	command = exec.Command(command.Path, command.Args[1:]...)
	command.Dir = directory
	path, err := command.Output()
	return strings.TrimSpace(string(path)), err
})

// GetBinary returns the path of the pacelog binary, which is built once per test run.
func GetBinary(t testing.TB) string {
	t.Helper()
	path, err := buildBinary()
	require.NoError(t, err)
	return path
}

// Result is the outcome of a pacelog command.
type Result struct {
	Stdout, Stderr string
	ExitCode       int
}

// NewCommand returns a pacelog command without the caller's PACELOG_ settings. It is killed after twice Timeout.
func NewCommand(t testing.TB, arguments ...string) *exec.Cmd {
	t.Helper()
	binary := GetBinary(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*Timeout)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, binary, arguments...)
	command.Env = localcluster.GetCleanEnvironment()
	return command
}

// RunCommand runs command to its end with stdin as its input.
func RunCommand(t testing.TB, command *exec.Cmd, stdin string) Result {
	t.Helper()
	var stdout, stderr strings.Builder
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(stdin), &stdout, &stderr
	if err := command.Run(); !errors.As(err, new(*exec.ExitError)) {
		require.NoError(t, err)
	}
	return Result{Stdout: stdout.String(), Stderr: stderr.String(), ExitCode: command.ProcessState.ExitCode()}
}

// NewCommand returns a pacelog command that addresses the running nodes, as the administrator.
func (c *Cluster) NewCommand(arguments ...string) *exec.Cmd {
	c.t.Helper()
	var servers []string
	for _, id := range c.getActiveNodes() {
		servers = append(servers, c.GetURL(id))
	}
	command := NewCommand(c.t, arguments...)
	command.Env = append(command.Env, "PACELOG_SERVER="+strings.Join(servers, ","), "PACELOG_BROKERS="+strings.Join(c.GetKafkaAddresses(), ","))
	if c.CertificateDirectory != "" {
		command.Env = append(command.Env, "PACELOG_TLS_DIR="+auth.GetAdminDirectory(c.CertificateDirectory))
	}
	return command
}

// Run runs a pacelog command against the cluster, whatever its exit code.
func (c *Cluster) Run(stdin string, arguments ...string) Result {
	c.t.Helper()
	return RunCommand(c.t, c.NewCommand(arguments...), stdin)
}

// MustRun runs a pacelog command against the cluster, requires exit code 0 and returns its standard output.
func (c *Cluster) MustRun(stdin string, arguments ...string) string {
	c.t.Helper()
	result := c.Run(stdin, arguments...)
	require.Zero(c.t, result.ExitCode, "pacelog %s\n%s%s", strings.Join(arguments, " "), result.Stdout, result.Stderr)
	return result.Stdout
}
