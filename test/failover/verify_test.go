package main

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// evaluateHistory schedules three records for one partition. log lists the stored records by index, and each outcome
// is a record's index and offset.
func evaluateHistory(isProducer bool, log []int, outcomes ...[2]int) clientResult {
	producer := &client{name: "p", topic: topic{partitionCount: 1}, isIdempotent: true}
	producer.source = producer
	measured := producer
	if !isProducer {
		measured = &client{source: producer}
	}
	eventTime := time.Now()
	for range 3 {
		producer.addRecord(eventTime)
	}
	stored := storedOffsets{}
	for offset, index := range log {
		value := producer.records[index].value
		stored[value] = append(stored[value], int64(offset))
	}
	for _, o := range outcomes {
		measured.addOutcome(producer.records[o[0]].value, int64(o[1]))
	}
	return evaluateClient(measured, stored, eventTime, time.Now())
}

func TestVerifierFindsEachViolation(t *testing.T) {
	for index, test := range []struct {
		isProducer bool
		log        []int
		outcomes   [][2]int
		expected   string
	}{
		{true, []int{0, 1, 2}, [][2]int{{0, 0}, {1, unknownOffset}, {2, 2}}, "<nil>"},
		{true, []int{0, 1}, [][2]int{{0, 0}, {1, 1}, {2, 2}}, "lost"},
		{true, []int{0, 1}, [][2]int{{0, 0}, {1, 1}, {2, unknownOffset}}, "lost"},
		{true, []int{0, 1, 2}, [][2]int{{0, 0}, {1, 2}, {2, 2}}, "another offset"},
		{true, []int{0, 1, 1, 2}, [][2]int{{0, 0}, {1, 2}, {2, 3}}, "duplicated"},
		{true, []int{0, 2, 1}, [][2]int{{0, 0}, {1, 2}, {2, 1}}, "reordered"},
		{false, []int{0, 1, 2}, [][2]int{{0, 0}, {1, 1}, {1, 1}, {2, 2}}, "<nil>"},
		{false, []int{0, 1, 2}, [][2]int{{0, 0}, {2, 2}}, "skipped"},
		{false, []int{0, 1, 2}, [][2]int{{0, 0}, {2, 2}, {1, 1}}, "reordered"},
	} {
		result := evaluateHistory(test.isProducer, test.log, test.outcomes...)
		require.Contains(t, fmt.Sprint(result.findViolation(false)), test.expected, "case %d", index)
	}
}

func TestFailedAndUnfinishedRecordsWaitInfinitely(t *testing.T) {
	result := evaluateHistory(true, []int{0}, [2]int{0, 0}, [2]int{1, failedOffset})
	require.Equal(t, []int{1, 1}, []int{result.FailedCount, result.UnfinishedCount})
	require.Equal(t, []time.Duration{infiniteWait, infiniteWait}, []time.Duration{result.LongestWait, result.P99})
}
