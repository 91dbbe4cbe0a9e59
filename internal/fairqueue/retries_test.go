package fairqueue

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetriesOfAGroupAreServedOldestFirst(t *testing.T) {
	var q Queue[time.Duration]
	var group Group[time.Duration]
	for _, attemptTime := range []time.Duration{5, 2, 9, 1, 7} {
		flow := &Flow[time.Duration]{Value: attemptTime, Group: &group}
		if q.PushRetry(flow, 1000*int(10-attemptTime), attemptTime); attemptTime == 1 {
			q.Remove(flow)
		}
	}
	var order []time.Duration
	for first := q.GetFirst(); first != nil; first = q.GetFirst() {
		order = append(order, first.Value)
		q.Serve(first)
	}
	require.Equal(t, []time.Duration{2, 5, 7, 9}, order)
	require.Zero(t, q.GetGroupCount())
}

func TestRetriesGetOnlyTheSharesOfTheirFlows(t *testing.T) {
	var q Queue[*sender]
	var mixed Group[*sender]
	lone, fresh, retried := addSenders(&q, &Group[*sender]{}, 1, 1000)[0], addSenders(&q, &mixed, 1, 1000)[0], &sender{size: 5000}
	for range 3 {
		q.PushRetry(&Flow[*sender]{Value: retried, Group: &mixed}, retried.size, 1)
	}
	for lone.Value.servedBytes < 4e6 {
		if first := q.GetFirst(); first.Value == retried {
			q.Serve(first)
			retried.servedBytes += retried.size
			q.PushRetry(first, retried.size, 1)
		} else {
			serveNext(&q)
		}
	}
	require.InEpsilon(t, 1e6, fresh.Value.servedBytes, 0.02)
	require.InEpsilon(t, 3e6, retried.servedBytes, 0.02)
}
