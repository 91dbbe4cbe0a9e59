package memory

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

type ownedClient uint64

func (c ownedClient) GetOwner() uint64 { return uint64(c) }

func (ownedClient) AbortTransfer() {}

func (ownedClient) PrepareToWait() (context.Context, func()) { return context.Background(), func() {} }

func TestOwnersTakeTurnsWhileTheyWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(Limits{SmallPoolBytes: 1})
		holder := budget.NewReservation(nil)
		require.NoError(t, holder.Resize(1))
		arrivals := []ownedClient{1, 1, 1, 1, 1, 2, 2, 3, 1}
		grants := make(chan ownedClient, len(arrivals))
		for _, owner := range arrivals {
			go func() {
				r := budget.NewReservation(owner)
				defer r.Release()
				if r.Resize(1) == nil {
					grants <- owner
				}
			}()
			synctest.Wait()
		}
		holder.Release()
		for index, expected := range []ownedClient{1, 2, 3, 1, 2, 1, 1, 1, 1} {
			require.Equal(t, expected, <-grants, "grant %d", index)
		}
	})
}

func TestIdleBytesConvergeToEqualShares(t *testing.T) {
	budget := NewBudget(Limits{SmallPoolBytes: 100, IdlePercent: 80})
	marks := map[ownedClient][]*IdleMark{}
	addMarks := func(owner ownedClient) {
		for {
			r := budget.NewReservation(owner)
			require.True(t, r.TryGrow(1))
			mark, isMarked := r.TryMarkIdle()
			if !isMarked {
				r.Release()
				return
			}
			marks[owner] = append(marks[owner], mark)
		}
	}
	yieldMarks := func(owner ownedClient) {
		for len(marks[owner]) > 0 && marks[owner][0].ReleaseIfOverShare() {
			marks[owner][0].Release() // does nothing
			marks[owner][0].reservation.Release()
			marks[owner] = marks[owner][1:]
		}
	}
	addMarks(1)
	yieldMarks(1)
	require.Len(t, marks[1], 80, "a sole owner gets the whole limit")
	addMarks(2)
	require.Len(t, marks[2], 10, "half of the pool's rest")
	for range 10 {
		yieldMarks(2)
		yieldMarks(1)
		addMarks(1)
		addMarks(2)
	}
	require.Len(t, marks[1], 40)
	require.Len(t, marks[2], 40)
	require.Equal(t, 80, budget.small.idleBytes)
}
