package fairqueue

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// sender always has another item of size bytes.
type sender struct{ size, servedBytes int }

func addSenders(q *Queue[*sender], group *Group[*sender], count, size int) (flows []*Flow[*sender]) {
	for range count {
		flow := &Flow[*sender]{Value: &sender{size: size}, Group: group}
		q.Push(flow, size)
		flows = append(flows, flow)
	}
	return flows
}

func serveNext(q *Queue[*sender]) *Flow[*sender] {
	flow := q.GetFirst()
	q.Serve(flow)
	flow.Value.servedBytes += flow.Value.size
	q.Push(flow, flow.Value.size)
	return flow
}

func countBytesBefore(q *Queue[*sender], flow *Flow[*sender]) (byteCount int) {
	for q.GetFirst() != flow {
		byteCount += serveNext(q).Value.size
	}
	return byteCount
}

func TestGroupsAndThenTheirFlowsGetEqualBytes(t *testing.T) {
	var q Queue[*sender]
	var mixed Group[*sender]
	lone, crowd := addSenders(&q, &Group[*sender]{}, 1, 100_000), addSenders(&q, &Group[*sender]{}, 50, 1000)
	pair := append(addSenders(&q, &mixed, 1, 200), addSenders(&q, &mixed, 1, 50_000)...)
	for lone[0].Value.servedBytes < 10e6 {
		serveNext(&q)
	}
	for _, flows := range [][]*Flow[*sender]{crowd, pair} {
		for _, flow := range flows {
			require.InEpsilon(t, 10e6/len(flows), flow.Value.servedBytes, 0.02)
		}
	}
}

func TestSmallItemPassesLargeOnesThatArrivedTogether(t *testing.T) {
	var q Queue[*sender]
	for range 30 {
		addSenders(&q, &Group[*sender]{}, 1, 1<<20)
	}
	var quiet Group[*sender]
	for range 100 {
		serveNext(&q)
		require.True(t, q.CanOvertake(&quiet, 10_000))
		q.RecordOvertaking(&quiet, 10_000)
	}
}

func TestOvertakingStarvesNoFlow(t *testing.T) {
	var q Queue[*sender]
	addSenders(&q, &Group[*sender]{}, 1, 100_000)
	var group Group[*sender]
	for byteCount := 0; q.CanOvertake(&group, 100); byteCount += 100 {
		require.Less(t, byteCount, creditBytes+100_000)
		q.RecordOvertaking(&group, 100)
	}
}

func TestRemovedFlowKeepsItsProgress(t *testing.T) {
	var q Queue[*sender]
	large := addSenders(&q, &Group[*sender]{}, 1, 100_000)[0]
	serveNext(&q)
	addSenders(&q, &Group[*sender]{}, 1, 1000)
	for range 90 {
		serveNext(&q)
	}
	q.Remove(large)
	require.Equal(t, 1, q.GetGroupCount())
	for range 500 {
		serveNext(&q)
	}
	q.Push(large, 100_000)
	require.InDelta(t, 10_000, countBytesBefore(&q, large), 1000)
}
