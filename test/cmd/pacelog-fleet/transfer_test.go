package main

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func listenOnLoopback(t *testing.T) net.Listener {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func TestTransferCountsAllSourcesAndReportsOneThatEnds(t *testing.T) {
	t.Parallel()
	var sources []string
	for _, byteCount := range []int{1000, 234} {
		listener := listenOnLoopback(t)
		go serveConnections(listener, func(conn net.Conn) { _, _ = conn.Write(make([]byte, byteCount)) })
		sources = append(sources, listener.Addr().String())
	}
	result, err := measureTransfer(t.Context(), sources, time.Minute)
	require.ErrorContains(t, err, "receive from "+sources[1])
	require.EqualValues(t, 1234, result.ByteCount)
}

func TestTransferRatesAreListedByMachine(t *testing.T) {
	t.Parallel()
	machines := []machineRecord{
		{name: "first", transfers: []transfer{{StartTime: 120, Seconds: 3, ByteCount: 600e6}}},
		{name: "source"},
		{name: "last", transfers: []transfer{{StartTime: 120.1, Seconds: 2, ByteCount: 100e6}}},
	}
	require.Equal(t, "plain TCP transfer at 20 s, MB/s: first 200, last 50\n", formatTransfers(machines, time.Unix(100, 0)))
	require.Empty(t, formatTransfers(machines[1:2], time.Unix(100, 0)))
}
