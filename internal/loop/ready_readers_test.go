package loop

import (
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// flushEvent stands for the end of a batch among the indexes of readers.
const flushEvent = -1

// runReadyReaders makes socketCount sockets readable during one task, the last of them urgent. It returns the order of
// their readers, each of which takes readTime, and of the flushes.
func runReadyReaders(t *testing.T, socketCount int, readTime time.Duration) []int {
	l := startLoop(t)
	var mutex sync.Mutex
	var events []int
	recordEvent := func(event int) {
		mutex.Lock()
		defer mutex.Unlock()
		events = append(events, event)
	}
	var clients []*net.TCPConn
	var results []<-chan error
	for index := range socketCount {
		socket, client := connectSocket(t, l)
		if index == socketCount-1 {
			socket.ReadWithoutDelay()
		}
		clients, results = append(clients, client), append(results, startSuspendedReader(t, socket, func() error {
			_, err := socket.Read(make([]byte, 1))
			recordEvent(index)
			time.Sleep(readTime)
			return err
		}))
	}
	l.Post(func() {
		for _, client := range clients {
			_, _ = client.Write([]byte{1}) // a failure fails the read
		}
		l.PostOutput(func() { l.SetFlush(func() { recordEvent(flushEvent) }) })
	})
	for _, result := range results {
		require.NoError(t, <-result)
	}
	mutex.Lock()
	defer mutex.Unlock()
	return slices.Clone(events)
}

func TestUrgentReaderDoesNotWaitBehindOtherSockets(t *testing.T) {
	const socketCount = maxEventCount + 8
	events := runReadyReaders(t, socketCount, 0)
	firstFlush := slices.Index(events, flushEvent)
	require.Positive(t, firstFlush)
	require.Less(t, slices.Index(events, socketCount-1), firstFlush)
}

func TestSlowReadersAreSpreadOverBatches(t *testing.T) {
	const socketCount = 2 * readersPerHelper
	events := runReadyReaders(t, socketCount, maxPipelinedBatchTime)
	firstFlush := slices.Index(events, flushEvent)
	require.Positive(t, firstFlush)
	require.Less(t, firstFlush, slices.Index(events, socketCount-2))
}

func TestInputDelayIsTheWaitOfTheReadersThatABatchLeaves(t *testing.T) {
	var readers readyReaders
	getDelay := func(now time.Duration, addedCount, removedCount int) time.Duration {
		readers.waiting = append(readers.waiting, make([]*Socket, addedCount)...)
		readers.removeWaiting(removedCount, func() time.Duration { return now })
		return time.Duration(readers.delay.Load())
	}
	require.Zero(t, getDelay(time.Second, 30, 10))
	require.Equal(t, time.Second, getDelay(2*time.Second, 10, 10))
	for now := 3 * time.Second; now < 10*time.Second; now += time.Second {
		require.Equal(t, 2*time.Second, getDelay(now, 10, 10))
	}
	require.Zero(t, getDelay(10*time.Second, 0, 20))
}
