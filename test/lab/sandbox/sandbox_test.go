package sandbox

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKernelEnforcesLimitsAndEverythingIsRemoved(t *testing.T) {
	if os.Getenv("PACELOG_TEST_KERNEL") == "" {
		t.Skip("creates network namespaces and cgroups; run it as root with PACELOG_TEST_KERNEL=1")
	}
	directory := t.TempDir()
	hosts, err := Create(2, directory)
	require.NoError(t, err)
	other, err := Create(1, directory)
	require.NoError(t, err)
	require.NotEqual(t, hosts.GetAddress(1), other.GetAddress(1))
	require.NoError(t, other.Close())
	defer func() {
		require.NoError(t, hosts.Close())
		for _, parent := range []string{"/sys/class/net", namespaceDirectory, hosts.cgroups.root} {
			require.NoFileExists(t, filepath.Join(parent, hosts.getName(1)))
			require.NoDirExists(t, filepath.Join(parent, hosts.getName(1)))
		}
	}()
	measure := func(script string) (time.Duration, error) {
		arguments, start := append(hosts.GetCommandPrefix(1), "bash", "-c", script), time.Now()
		err := exec.Command(arguments[0], arguments[1:]...).Run()
		t.Logf("%s: %v", script, time.Since(start))
		return time.Since(start), err
	}
	require.NoError(t, hosts.SetLimits(1, Limits{DiskBytesPerSecond: 10 << 20, NetworkBytesPerSecond: 10 << 20}))

	const size = 10 << 20
	listener, err := net.Listen("tcp", hosts.GetAddress(0)+":0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_, _ = io.CopyN(io.Discard, connection, size)
			_, _ = connection.Write(make([]byte, size))
			connection.Close()
		}
	}()
	connect := fmt.Sprintf("exec 3<>/dev/tcp/%s/%d", hosts.GetAddress(0), listener.Addr().(*net.TCPAddr).Port)
	elapsed, err := measure(fmt.Sprintf("%s; head -c %d /dev/zero >&3; cat <&3 >/dev/null", connect, size))
	require.NoError(t, err)
	require.Greater(t, elapsed, 1900*time.Millisecond, "one second in each direction")

	elapsed, err = measure("dd if=/dev/zero bs=256K count=40 oflag=direct of=" + filepath.Join(directory, "file"))
	require.NoError(t, err)
	require.Greater(t, elapsed, 800*time.Millisecond)
	_, writtenBytes, err := hosts.GetDiskBytes(1)
	require.NoError(t, err)
	require.GreaterOrEqual(t, writtenBytes, int64(size))

	require.NoError(t, hosts.SetBlocked(1, []int{0}, true))
	_, err = measure("timeout 1 bash -c '" + connect + "'")
	require.ErrorContains(t, err, "exit status 124", "the connection must time out rather than fail")
	require.NoError(t, hosts.SetBlocked(1, []int{0}, false))
	require.NoError(t, hosts.SetLimits(1, Limits{}))
	_, err = measure(connect)
	require.NoError(t, err)
}
