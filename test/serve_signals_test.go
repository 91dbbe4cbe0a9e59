package test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/localcluster"
	"pacelog/test/testcluster"
)

func TestServeSurvivesItsLogPipeAndSIGHUP(t *testing.T) {
	t.Parallel()
	for name, breakPipe := range map[string]func(t *testing.T, reader, writer *os.File){
		"closed": func(t *testing.T, reader, _ *os.File) { require.NoError(t, reader.Close()) },
		"full": func(t *testing.T, _, writer *os.File) {
			for writtenBytes := 0; writtenBytes == 0; {
				require.NoError(t, writer.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
				var err error
				writtenBytes, err = writer.Write(make([]byte, 4<<20))
				require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reader, writer, err := os.Pipe()
			require.NoError(t, err)
			defer reader.Close()
			defer writer.Close()
			breakPipe(t, reader, writer)
			reserveAddress := func() string {
				address, reservation, err := localcluster.ReserveAddress(0)
				require.NoError(t, err)
				t.Cleanup(func() { _ = reservation.Close() })
				return address
			}
			httpAddress := reserveAddress()
			serve := testcluster.NewCommand(t, "serve", "--node-id", "1", "--data-dir", t.TempDir(), "--memory-limit", "64MiB",
				"--http-addr", httpAddress, "--kafka-addr", reserveAddress(), "--peer-addr", reserveAddress())
			serve.Stderr = writer
			require.NoError(t, serve.Start())
			runCommand := func(stdin string, arguments ...string) {
				command := testcluster.NewCommand(t, append(arguments, "--server", "http://"+httpAddress)...)
				result := testcluster.RunCommand(t, command, stdin)
				require.Zero(t, result.ExitCode, result.Stderr)
			}
			runCommand("", "cluster", "init")
			require.NoError(t, serve.Process.Signal(syscall.SIGHUP))
			runCommand("", "topic", "create", "t", "--policy", "delete", "--replicas", "1")
			runCommand("value\n", "produce", "t")
			require.NoError(t, serve.Process.Signal(syscall.SIGTERM))
			require.NoError(t, serve.Wait())
		})
	}
}
