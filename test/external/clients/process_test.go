//go:build external

// Package clients_test runs unmodified Kafka clients and tools against clusters of real processes. Run the
// script `install` in this directory first.
package clients_test

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/localcluster"
	"pacelog/test/history"
	"pacelog/test/testcluster"
)

const cacheDirectory = "../../../.cache/clients"

func getBootstrap(cluster *testcluster.Cluster) string {
	return strings.Join(cluster.GetKafkaAddresses(), ",")
}

func newJavaCommand(class string, arguments ...string) *exec.Cmd {
	return exec.Command("java", append([]string{
		"-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
		"-cp", cacheDirectory + "/jars/*:" + cacheDirectory + "/classes", class,
	}, arguments...)...)
}

func writeFile(t testing.TB, lines ...string) string {
	path := filepath.Join(t.TempDir(), "settings")
	require.NoError(t, os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600))
	return path
}

// reserveAddress is for Java programs that must be told their port.
func reserveAddress(t testing.TB) string {
	address, reservation, err := localcluster.ReserveAddress(0)
	require.NoError(t, err)
	t.Cleanup(func() { reservation.Close() })
	return address
}

// runCommand runs command to its end.
func runCommand(t testing.TB, command *exec.Cmd, stdin string) testcluster.Result {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	return testcluster.RunCommand(t, exec.CommandContext(ctx, command.Path, command.Args[1:]...), stdin)
}

func mustRun(t testing.TB, command *exec.Cmd, stdin string) string {
	t.Helper()
	result := runCommand(t, command, stdin)
	require.Zero(t, result.ExitCode, "%v\n%s%s", command.Args, result.Stdout, result.Stderr)
	return result.Stdout
}

// process is a program that runs until it is stopped or the test ends.
type process struct {
	t       testing.TB
	command *exec.Cmd
	stdin   io.WriteCloser
	exited  chan struct{}
}

// startProcess passes the program's output to ledger, unless that is nil. A failed test shows its errors.
func startProcess(t testing.TB, command *exec.Cmd, ledger *history.Ledger) *process {
	return startProcessWithOutput(t, command, func(line []byte) {
		if ledger != nil {
			recordEvent(ledger, line)
		}
	})
}

func startProcessWithOutput(t testing.TB, command *exec.Cmd, handleLine func([]byte)) *process {
	p := &process{t: t, command: command, exited: make(chan struct{})}
	var stderr strings.Builder
	command.Stderr = &stderr
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	p.stdin, err = command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	go func() {
		defer close(p.exited)
		for lines := bufio.NewScanner(stdout); lines.Scan(); {
			handleLine(lines.Bytes())
		}
		_ = command.Wait() // callers that need the exit code read ProcessState
	}()
	t.Cleanup(func() {
		_ = command.Process.Kill()
		<-p.exited
		if t.Failed() {
			t.Logf("end of the standard error of %v:\n%s", command.Args, stderr.String()[max(0, stderr.Len()-3000):])
		}
	})
	return p
}

func (p *process) waitForExit() {
	select {
	case <-p.exited:
	case <-time.After(testcluster.Timeout):
		p.t.Fatalf("%v did not exit", p.command.Args)
	}
}

func (p *process) terminate() {
	require.NoError(p.t, p.command.Process.Signal(syscall.SIGTERM))
	p.waitForExit()
}

// shutdownPattern matches the error of a send that the Java tool begins while its shutdown hook closes the
// producer. That record never leaves the process, and the ledger still requires that it is not stored.
var shutdownPattern = regexp.MustCompile(`^(Producer closed while send in progress|Cannot perform operation after producer has been closed)`)

// recordEvent interprets one line in the format of Kafka's verifiable producer and consumer.
func recordEvent(ledger *history.Ledger, line []byte) {
	var event struct {
		Name, Value, Message string
		history.Position
	}
	if json.Unmarshal(line, &event) != nil {
		return
	}
	value, _ := strconv.Atoi(event.Value) // a wrong value differs from the log
	switch event.Name {
	case "producer_send_success":
		ledger.AddAcknowledged(value, &event.Position)
	case "record_data":
		ledger.AddConsumed(value, event.Position)
	case "producer_send_error":
		if !shutdownPattern.MatchString(event.Message) {
			ledger.AddFailedSend(value, string(line))
		}
	case "consumer_error":
		ledger.AddFailure("%s", line)
	}
}
