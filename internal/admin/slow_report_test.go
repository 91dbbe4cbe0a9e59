package admin

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/loop"
	"pacelog/internal/node"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/transport/transporttest"
)

// startSingleNodeService returns the service of an initialized cluster with one node.
func startSingleNodeService(t *testing.T) *Service {
	eventLoop, err := loop.NewRealtime()
	require.NoError(t, err)
	n, err := node.Open(node.Config{ID: 1, Rack: "rack", DataDirectory: "/", MemoryLimitBytes: 64 << 20}, node.Environment{
		Loop: eventLoop, FS: memfs.New(1), Network: transporttest.EmptyNetwork{}, Random: rand.New(rand.NewPCG(1, 0)), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		stopped := make(chan error)
		n.Stop(func(err error) { stopped <- err })
		require.NoError(t, <-stopped)
		eventLoop.Close()
	})
	initErr, err := node.Await(t.Context(), func(done func(error)) { n.InitCluster(time.Minute, done) })
	require.NoError(t, err)
	require.NoError(t, initErr)
	return New(n, nil)
}

func TestNodeListWaitsForASlowReport(t *testing.T) {
	t.Parallel()
	s := startSingleNodeService(t)
	briefReportMethod.register(s, func(ctx context.Context, request reportRequest) (*node.Report, error) {
		time.Sleep(statusTimeout + 100*time.Millisecond)
		return s.getLocalReport(ctx, request)
	})
	list, err := s.listNodes(httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), nil)
	require.NoError(t, err)
	require.True(t, list.Nodes[0].IsAlive)
}
