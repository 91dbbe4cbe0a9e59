package fairqueue

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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

// countLongestWait lets one client of all groups come and go. Each visit serves a quarter of them, and the others time out. It
// returns the most consecutive visits without a service of one group.
func countLongestWait(isRetryKnown bool, extraFlowCount int) (longestWait int) {
	const groupCount, size = 20, 900_000
	var q Queue[int]
	groups, waits, hasExpired := make([]Group[int], groupCount), make([]int, groupCount), make([]bool, groupCount)
	random := rand.New(rand.NewPCG(1, 0))
	for range 200 {
		var flows []*Flow[int]
		for _, index := range random.Perm(groupCount) {
			flow := &Flow[int]{Value: index, Group: &groups[index]}
			if flows = append(flows, flow); hasExpired[index] && (isRetryKnown || index%2 == 0) {
				q.PushRetry(flow, size, 1)
			} else {
				q.Push(flow, size)
			}
			hasExpired[index], waits[index] = true, waits[index]+1
		}
		for range extraFlowCount {
			flows = append(flows, &Flow[int]{Group: &groups[0]})
			q.Push(flows[len(flows)-1], size)
		}
		for range groupCount / 4 {
			first := q.GetFirst()
			hasExpired[first.Value], waits[first.Value] = false, 0
			q.Serve(first)
		}
		for _, flow := range flows {
			if flow.IsQueued() {
				q.Remove(flow)
			}
		}
		longestWait = max(longestWait, slices.Max(waits))
	}
	return longestWait
}

func TestNoGroupStarvesWhileItsClientsTimeOut(t *testing.T) {
	const maxWait = 6 // a round takes four visits
	assert.LessOrEqual(t, countLongestWait(true, 0), maxWait, "groups that are due together")
	assert.LessOrEqual(t, countLongestWait(true, 4), maxWait, "a group whose first attempts time out")
	assert.LessOrEqual(t, countLongestWait(false, 0), maxWait, "retries on new connections")
}
