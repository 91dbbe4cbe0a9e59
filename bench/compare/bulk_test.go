package main

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/loadgen"
)

// storedRecordsDriver serves recordCounts values of 10 bytes per group, and then fails unless its context has ended.
type storedRecordsDriver struct {
	loadgen.Driver
	recordCounts []int64
}

func (d storedRecordsDriver) Read(ctx context.Context, positions map[int]int64, visit loadgen.Visitor) error {
	for group, offset := range positions {
		for ; offset < d.recordCounts[group]; offset++ {
			visit(group, offset, loadgen.Record{Value: make([]byte, 10)})
		}
	}
	if ctx.Err() == nil {
		return errors.New("no more records")
	}
	return nil
}

func TestReplayEndsAtTheEndOffsets(t *testing.T) {
	t.Parallel()
	driver := storedRecordsDriver{recordCounts: []int64{3, 0, 2}}
	valueBytes, err := replayTopic(t.Context(), driver, []int64{3, 0, 2})
	require.NoError(t, err)
	require.EqualValues(t, 50, valueBytes)

	_, err = replayTopic(t.Context(), driver, []int64{3, 0, 4})
	require.ErrorContains(t, err, "1 unfinished groups")
}
