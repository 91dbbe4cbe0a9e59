package memory

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	mebibyte = 1 << 20
	fastRate = 1 << 30
	slowRate = 50_000
)

func newTestBudget() *Budget {
	return NewBudget(Limits{SmallPoolBytes: 4 * mebibyte, LargePoolBytes: 16 * mebibyte, SlowDuration: 500 * time.Millisecond})
}

// pacedClient transfers bytesPerSecond in virtual time, and stalls at stallPosition if that is positive.
type pacedClient struct {
	Reservation
	bytesPerSecond, position, stallPosition int
	aborted                                 chan struct{}
}

func newPacedClient(budget *Budget, bytesPerSecond int) *pacedClient {
	c := &pacedClient{bytesPerSecond: bytesPerSecond, aborted: make(chan struct{})}
	c.Reservation = budget.NewReservation(c)
	return c
}

func (c *pacedClient) PrepareToWait() (context.Context, func()) {
	return context.WithTimeout(context.Background(), time.Hour)
}

func (c *pacedClient) AbortTransfer() { close(c.aborted) }

func (c *pacedClient) transferBytes(byteCount int) error {
	delay := time.Duration(byteCount) * time.Second / time.Duration(c.bytesPerSecond)
	var err error
	if c.position += byteCount; c.stallPosition > 0 && c.position > c.stallPosition {
		delay, err = 30*time.Second, context.DeadlineExceeded
	}
	timer, cancel := context.WithTimeout(context.Background(), delay)
	defer cancel()
	select {
	case <-timer.Done():
		return err
	case <-c.aborted:
		return io.ErrClosedPipe
	}
}

func (c *pacedClient) Read(buffer []byte) (int, error) {
	byteCount := min(len(buffer), 8<<10)
	if err := c.transferBytes(byteCount); err != nil {
		return 0, err
	}
	return byteCount, nil
}

func (c *pacedClient) uploadBytes(size int) error {
	defer c.Release()
	c.BeginUpload(size)
	_, err := c.Receive(c, Upload{Size: size})
	return err
}

func runWithBudget(t *testing.T, test func(*testing.T, *Budget, *sync.WaitGroup)) {
	synctest.Test(t, func(t *testing.T) {
		budget := newTestBudget()
		var clients sync.WaitGroup
		test(t, budget, &clients)
		clients.Wait()
		require.Zero(t, budget.GetUsage().UsedBytes)
		require.Zero(t, budget.GetUsage().WaiterCount)
	})
}

func TestSlowUploadsAllFinishAndDelayNoFastOne(t *testing.T) {
	runWithBudget(t, func(t *testing.T, budget *Budget, clients *sync.WaitGroup) {
		for range 70 {
			clients.Go(func() { assert.NoError(t, newPacedClient(budget, slowRate).uploadBytes(mebibyte)) })
		}
		for _, size := range []int{1000, 20_000, mebibyte} {
			time.Sleep(time.Second)
			require.Positive(t, budget.GetUsage().WaiterCount)
			startTime := time.Now()
			require.NoError(t, newPacedClient(budget, fastRate).uploadBytes(size))
			require.Less(t, time.Since(startTime), 2*time.Millisecond)
		}
	})
}

func TestFastUploadRevokesOnlyTheSlowestThatItNeeds(t *testing.T) {
	runWithBudget(t, func(t *testing.T, budget *Budget, clients *sync.WaitGroup) {
		for range 13 {
			clients.Go(func() { assert.NoError(t, newPacedClient(budget, slowRate).uploadBytes(mebibyte)) })
		}
		clients.Go(func() { assert.ErrorIs(t, newPacedClient(budget, slowRate/2).uploadBytes(mebibyte), ErrRevoked) })
		time.Sleep(time.Second)
		require.NoError(t, newPacedClient(budget, fastRate).uploadBytes(3*mebibyte))
	})
}

func TestStalledUploadsYieldToSlowOnes(t *testing.T) {
	runWithBudget(t, func(t *testing.T, budget *Budget, clients *sync.WaitGroup) {
		stalled := newPacedClient(budget, fastRate)
		stalled.stallPosition = 15 * mebibyte
		clients.Go(func() { assert.ErrorIs(t, stalled.uploadBytes(16*mebibyte), ErrRevoked) })
		time.Sleep(time.Second)
		require.NoError(t, newPacedClient(budget, slowRate).uploadBytes(mebibyte))
	})
}

func TestStalledResponseIsRevokedOnlyForAWaiter(t *testing.T) {
	runWithBudget(t, func(t *testing.T, budget *Budget, clients *sync.WaitGroup) {
		stalled := newPacedClient(budget, fastRate)
		stalled.stallPosition = mebibyte
		require.True(t, stalled.TryGrow(32*mebibyte), "a reservation that is alone may exceed its pool")
		clients.Go(func() {
			defer stalled.Release()
			write := func(part ...[]byte) error { return stalled.transferBytes(len(part[0])) }
			assert.ErrorIs(t, stalled.Send(write, make([]byte, 2*mebibyte)), ErrRevoked)
		})
		time.Sleep(10 * time.Second)
		next := budget.NewReservation(nil)
		defer next.Release()
		require.True(t, next.TryGrow(SmallBytes))
		require.False(t, next.TryGrow(mebibyte))
		require.Zero(t, budget.GetUsage().RevocationCount)
		size, err := next.RetryRefused()
		require.NoError(t, err)
		require.Equal(t, mebibyte, size)
		require.Equal(t, mebibyte, budget.GetUsage().UsedBytes)
	})
}

func TestGrowingUploadsNeitherDeadlockNorExceedTheBudget(t *testing.T) {
	runWithBudget(t, func(t *testing.T, budget *Budget, clients *sync.WaitGroup) {
		random := rand.New(rand.NewPCG(1, 2))
		for range 300 {
			size := 1 + random.IntN(1<<random.IntN(23))
			clients.Go(func() {
				c := newPacedClient(budget, fastRate)
				defer c.Release()
				_, err := c.Receive(c, Upload{Size: size, ClaimBytes: 3 * size})
				assert.NoError(t, err)
				assert.NoError(t, c.Resize(3*size))
				assert.LessOrEqual(t, budget.GetUsage().UsedBytes, 20*mebibyte)
				time.Sleep(time.Millisecond)
			})
		}
	})
}

func TestWaiterIsNotOvertakenUntilItTimesOut(t *testing.T) {
	runWithBudget(t, func(t *testing.T, budget *Budget, clients *sync.WaitGroup) {
		holder, later := budget.NewReservation(nil), budget.NewReservation(nil)
		defer holder.Release()
		defer later.Release()
		require.NoError(t, holder.Resize(8*mebibyte))
		clients.Go(func() { assert.ErrorIs(t, newPacedClient(budget, fastRate).Resize(12*mebibyte), ErrExhausted) })
		synctest.Wait()
		require.False(t, later.TryGrow(mebibyte))
		require.NoError(t, later.Resize(mebibyte))
	})
}

func TestForcedReservationsReportAnOverdraft(t *testing.T) {
	budget, acceptedCount := newTestBudget(), 0
	for range 100 {
		if reservation := budget.NewReservation(nil); reservation.ForceResize(mebibyte) {
			acceptedCount++
		}
	}
	require.Equal(t, 25, acceptedCount)
}

func TestTransfersPreserveTheirBytes(t *testing.T) {
	data := make([]byte, 2*mebibyte)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	c := newPacedClient(newTestBudget(), fastRate)
	empty, err := c.Receive(bytes.NewReader(nil), Upload{})
	require.NoError(t, err)
	require.Equal(t, []byte{}, empty)
	for _, size := range []int{5, probeBytes, probeBytes + 1, writeBytes, len(data)} {
		expected := data[:size]
		received, err := c.Receive(iotest.DataErrReader(bytes.NewReader(expected[4:])), Upload{Size: size, Prefix: expected[:4]})
		require.NoError(t, err)
		require.Equal(t, expected, received)
		received, err = c.Receive(iotest.HalfReader(bytes.NewReader(expected)), Upload{Size: size, IsSizeLimit: true})
		require.NoError(t, err)
		require.Equal(t, expected, received)
		_, err = c.Receive(bytes.NewReader(expected), Upload{Size: size - 1, IsSizeLimit: true})
		require.ErrorIs(t, err, ErrTooLarge)
		_, err = c.Receive(bytes.NewReader(expected), Upload{Size: size + 1})
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)

		var sent []byte
		require.NoError(t, c.Send(func(part ...[]byte) error {
			sent = append(sent, bytes.Join(part, nil)...)
			return nil
		}, expected[:3], nil, expected[3:size-1], expected[size-1:]))
		require.Equal(t, expected, sent)
	}
}

func TestSmallUploadAllocatesOnlyItsBuffer(t *testing.T) {
	reservation, data, reader := newTestBudget().NewReservation(nil), make([]byte, 1000), bytes.NewReader(nil)
	var err error
	allocationCount := testing.AllocsPerRun(100, func() {
		reader.Reset(data)
		_, err = reservation.Receive(reader, Upload{Size: len(data)})
		reservation.Release()
	})
	require.NoError(t, err)
	require.Equal(t, 1, int(allocationCount))
}
