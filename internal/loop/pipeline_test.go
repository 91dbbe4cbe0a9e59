package loop

import (
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPipelineNeedsLastingLoad(t *testing.T) {
	var p pipeline
	runCycles := func(cycleCount, readerCount int) bool {
		for range cycleCount {
			p.readerCount = readerCount
			p.finishCycle(2)
		}
		return p.isActive.Load()
	}
	require.False(t, runCycles(3, maxEventCount))
	require.False(t, runCycles(1000, pipelineStartReaderCount-1))
	require.True(t, runCycles(10, 2*pipelineStartReaderCount))
	require.True(t, runCycles(1000, pipelineEndReaderCount+1))
	require.False(t, runCycles(20, 0))
}

func TestPipelineNeedsASecondProcessor(t *testing.T) {
	var p pipeline
	for _, processorCount := range []int{1, 2, 1} {
		for range 100 {
			p.readerCount = maxEventCount
			p.finishCycle(processorCount)
		}
		require.Equal(t, processorCount > 1, p.isActive.Load(), "processorCount %d", processorCount)
	}
}

// startPipelinedLoop returns a loop that is pipelined until isBusy is cleared.
func startPipelinedLoop(t *testing.T, isBusy *atomic.Bool) *Realtime {
	if runtime.GOMAXPROCS(0) == 1 {
		runtime.GOMAXPROCS(2)
		t.Cleanup(func() { runtime.GOMAXPROCS(1) })
	}
	l := startLoop(t)
	isBusy.Store(true)
	l.SetFlush(func() {
		if isBusy.Load() {
			l.pipeline.meanReaderCount = 2 * pipelineStartReaderCount
			l.DeferInput(200 * time.Microsecond)
		}
	})
	l.Post(func() {})
	require.Eventually(t, l.IsPipelined, testTimeout, time.Millisecond)
	return l
}

func TestPipelinedLoopServesReadersAndJobsAndThenEnds(t *testing.T) {
	var isBusy atomic.Bool
	l := startPipelinedLoop(t, &isBusy)
	var clients []*net.TCPConn
	for index := range 2 * readersPerHelper {
		socket, client := connectSocket(t, l)
		if index%8 == 0 {
			socket.ReadWithoutDelay()
		}
		socket.StartReader(func() {
			buffer := make([]byte, 1)
			for _, err := socket.Read(buffer); err == nil; _, err = socket.Read(buffer) {
				l.Post(func() { l.Go(func() { buffer[0]++ }, socket.SignalReader) })
				socket.WaitForSignal()
				_, _ = socket.Write(buffer)
			}
		})
		clients = append(clients, client)
	}
	for round := range byte(20) {
		isBusy.Store(round < 10)
		for _, client := range clients {
			_, err := client.Write([]byte{round})
			require.NoError(t, err)
		}
		for _, client := range clients {
			reply := make([]byte, 1)
			_, err := io.ReadFull(client, reply)
			require.NoError(t, err)
			require.Equal(t, round+1, reply[0])
		}
	}
	require.Eventually(t, func() bool { return !l.IsPipelined() }, testTimeout, time.Millisecond)
}

func TestPipelinedLoopRunsTasksDuringARead(t *testing.T) {
	var isBusy atomic.Bool
	l := startPipelinedLoop(t, &isBusy)
	socket, client := connectSocket(t, l)
	result := startSuspendedReader(t, socket, func() error {
		_, err := socket.Read(make([]byte, 1))
		done := make(chan struct{})
		l.Post(func() { close(done) })
		<-done // on the loop, this would deadlock
		return err
	})
	_, err := client.Write([]byte{1})
	require.NoError(t, err)
	require.NoError(t, <-result)
}

func TestLongPipelinedBatchIsFlushedInPartsAndInOrder(t *testing.T) {
	var isBusy atomic.Bool
	l := startPipelinedLoop(t, &isBusy)
	events := make(chan int, 6)
	l.Post(func() {
		for index := 0; index < cap(events); index += 2 {
			l.Post(func() {
				events <- index
				l.PostOutput(func() { events <- index + 1 })
				time.Sleep(maxPipelinedBatchTime)
			})
		}
	})
	for expected := range cap(events) {
		require.Equal(t, expected, <-events)
	}
}

func TestUrgentReaderHasALongerTurnOnAPipelinedLoop(t *testing.T) {
	var isBusy atomic.Bool
	socket, client := connectSocket(t, startPipelinedLoop(t, &isBusy))
	socket.ReadWithoutDelay()
	var isOnLoop []bool
	result := startSuspendedReader(t, socket, func() error {
		_, err := socket.Read(make([]byte, 1))
		for _, byteCount := range []int{maxTurnBytes, maxUrgentTurnBytes} {
			socket.ChargeTurn(byteCount)
			isOnLoop = append(isOnLoop, socket.input.isOnLoop)
		}
		return err
	})
	_, err := client.Write([]byte{1})
	require.NoError(t, err)
	require.NoError(t, <-result)
	require.Equal(t, []bool{true, false}, isOnLoop)
}
