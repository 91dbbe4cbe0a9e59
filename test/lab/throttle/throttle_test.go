package throttle

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

// The tests assert only lower bounds of time, which a loaded machine cannot break. The benchmarks show
// how closely the limits are met.

func openHardware(t testing.TB) *Hardware {
	hardware, err := Open(filepath.Join(t.TempDir(), "state"))
	require.NoError(t, err)
	return hardware
}

func openFile(t testing.TB, hardware *Hardware, mode vfs.Mode) vfs.File {
	file, err := hardware.NewFS(1, memfs.New(1)).Open("/file", vfs.Create|mode)
	require.NoError(t, err)
	return file
}

// dialEcho connects the clients' machine to an echo server on machine 1.
func dialEcho(t testing.TB, hardware *Hardware) func(context.Context) (net.Conn, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			go func() {
				_, _ = io.Copy(accepted, accepted)
				accepted.Close()
			}()
		}
	}()
	address := listener.Addr().String()
	return func(ctx context.Context) (net.Conn, error) {
		return hardware.NewDialer(Clients, map[string]int{address: 1})(ctx, address)
	}
}

func checkEcho(t testing.TB, connection net.Conn, message []byte) {
	go func() { _, _ = connection.Write(message) }()
	received := make([]byte, len(message))
	_, err := io.ReadFull(connection, received)
	assert.NoError(t, err)
	assert.True(t, bytes.Equal(message, received))
}

func TestReadsWritesAndSyncsShareOneQueue(t *testing.T) {
	hardware := openHardware(t)
	file := openFile(t, hardware, 0)
	require.NoError(t, file.Allocate(1<<20))
	hardware.SetLimits(1, Limits{DiskBytesPerSecond: 10 << 20, SyncLatency: 100 * time.Millisecond})
	start := time.Now()
	var operations sync.WaitGroup
	operations.Go(func() { _, _ = file.WriteAt(vfs.NewBuffer(1<<20), 0) })
	operations.Go(func() { _, _ = file.ReadAt(vfs.NewBuffer(1<<20), 0) })
	operations.Go(func() { _ = file.Sync() })
	operations.Wait()
	require.Greater(t, time.Since(start), 298*time.Millisecond)
	usage := hardware.GetUsage(1)
	require.Equal(t, [3]int64{1 << 20, 1 << 20, 1}, [3]int64{usage.ReadBytes, usage.WrittenBytes, usage.SyncCount})
}

func TestDiskFaultsReachAnotherMapping(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	controller, err := Open(path)
	require.NoError(t, err)
	hardware, err := Open(path)
	require.NoError(t, err)
	file, buffer := openFile(t, hardware, 0), vfs.NewBuffer(1)
	require.NoError(t, file.Allocate(vfs.Alignment))

	controller.SetDiskFault(1, DiskFails)
	require.ErrorIs(t, file.Sync(), syscall.EIO)

	controller.SetDiskFault(1, DiskFull)
	_, err = file.WriteAt(buffer, 0)
	require.NoError(t, err, "an overwrite needs no space")
	_, err = file.WriteAt(buffer, vfs.Alignment)
	require.ErrorIs(t, err, syscall.ENOSPC)

	controller.SetDiskFault(1, DiskHangs)
	start := time.Now()
	time.AfterFunc(100*time.Millisecond, func() { controller.SetDiskFault(1, DiskHealthy) })
	require.NoError(t, file.Sync())
	require.GreaterOrEqual(t, time.Since(start), 100*time.Millisecond)
}

func TestConnectionsShareTheMachinesRate(t *testing.T) {
	hardware := openHardware(t)
	hardware.SetLimits(1, Limits{NetworkBytesPerSecond: 20 << 20, Delay: 25 * time.Millisecond})
	dial := dialEcho(t, hardware)
	var connections []net.Conn
	for range 4 {
		connection, err := dial(t.Context())
		require.NoError(t, err)
		defer connection.Close()
		connections = append(connections, connection)
	}
	message := make([]byte, 1<<20)
	_, _ = rand.Read(message)
	start := time.Now()
	var transfers sync.WaitGroup
	for _, connection := range connections {
		transfers.Go(func() { checkEcho(t, connection, message) })
	}
	transfers.Wait()
	require.Greater(t, time.Since(start), 248*time.Millisecond, "200 ms for the bytes and 50 ms for the round trip")
}

func TestPartitionHoldsDataAndConnects(t *testing.T) {
	hardware := openHardware(t)
	dial := dialEcho(t, hardware)
	connection, err := dial(t.Context())
	require.NoError(t, err)
	defer connection.Close()

	hardware.SetBlocked(1, Clients, true)
	_, err = connection.Write([]byte("x"))
	require.NoError(t, err)
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
	_, err = connection.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err = dial(ctx)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	hardware.SetBlocked(1, Clients, false)
	require.NoError(t, connection.SetReadDeadline(time.Time{}))
	_, err = connection.Read(make([]byte, 1))
	require.NoError(t, err)
}

// The emulated times are 1,039 µs per small synced write, 2,500 µs per large write, 1,016 µs per round trip
// and 125 MB/s.
func BenchmarkLabProfile(b *testing.B) {
	hardware := openHardware(b)
	hardware.SetLimits(1, Limits{DiskBytesPerSecond: 100 << 20, SyncLatency: time.Millisecond, NetworkBytesPerSecond: 125e6, Delay: 500 * time.Microsecond})
	for name, write := range map[string]struct {
		mode vfs.Mode
		size int
	}{"synced 4 KiB write": {vfs.SyncWrites, 4 << 10}, "256 KiB write": {0, 256 << 10}} {
		b.Run(name, func(b *testing.B) {
			file, buffer := openFile(b, hardware, write.mode), vfs.NewBuffer(write.size)
			for b.Loop() {
				_, _ = file.WriteAt(buffer, 0)
			}
		})
	}
	for name, size := range map[string]int{"round trip": 1000, "stream": 32 << 20} {
		b.Run(name, func(b *testing.B) {
			connection, err := dialEcho(b, hardware)(b.Context())
			require.NoError(b, err)
			defer connection.Close()
			message := make([]byte, size)
			b.SetBytes(int64(size))
			for b.Loop() {
				checkEcho(b, connection, message)
			}
		})
	}
}
