package kafka

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const backlogMetadataBytes = 1 << 10

// queueCommits leaves commitCount commits of offset 2 unread on an open connection, as a proxy does for a client that
// is gone. finishCommits returns their codes.
func queueCommits(t *testing.T, commitCount int) (queued, successor *consumer, finishCommits func() []int16) {
	gates, gate := make(chan chan struct{}, 1), make(chan struct{})
	h := startHarness(t, func(n *fakeNode, config *Config) { config.Node = delayedConfirmationNode{n, gates} })
	queued, successor = h.newConsumer(), h.newConsumer()
	requireCode(t, nil, successor.commit(1))
	gates <- gate
	delimiter := queued.newCommit(1)
	delimiter.Topics[0].Partitions[0].Partition = 1
	queued.send(delimiter)
	require.Eventually(t, func() bool { return len(gates) == 0 }, testTimeout, pollInterval)
	request := queued.newCommit(2)
	request.Topics[0].Partitions[0].Metadata = new(strings.Repeat("m", backlogMetadataBytes))
	for range commitCount {
		queued.send(request)
	}
	delimiter.Topics[0].Partitions[0].Metadata = new("last commit")
	queued.send(delimiter)
	require.Eventually(t, func() bool { return hasKernelInput(h.server, "last commit") }, testTimeout, pollInterval)
	return queued, successor, func() (codes []int16) {
		close(gate)
		require.Zero(t, queued.finishCommit())
		for range commitCount {
			codes = append(codes, queued.finishCommit())
		}
		require.Zero(t, queued.finishCommit())
		return codes
	}
}

func hasKernelInput(server *Server, text string) (isFound bool) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	buffer := make([]byte, readBufferBytes)
	for c := range server.connections {
		_ = c.socket.Control(func(descriptor uintptr) { // a closed socket has no input
			byteCount, _, _ := unix.Recvfrom(int(descriptor), buffer, unix.MSG_PEEK|unix.MSG_DONTWAIT)
			isFound = isFound || strings.Contains(string(buffer[:max(byteCount, 0)]), text)
		})
	}
	return isFound
}

func TestCommitBacklogReplacesAnEarlierCommit(t *testing.T) {
	_, successor, finishCommits := queueCommits(t, 16)
	for _, code := range finishCommits() {
		requireCode(t, nil, code)
	}
	successor.requireOffset(2)
}

// The node receives the same bytes as from a live client that rewinds, which it must obey.
func TestCommitsDelayedByAProxyAreStoredWhenTheyArrive(t *testing.T) {
	_, successor, finishCommits := queueCommits(t, 1)
	requireCode(t, nil, successor.commit(4))
	finishCommits()
	successor.requireOffset(2)
}
