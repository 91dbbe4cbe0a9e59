package logqueue

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestBlockedDestinationDropsLinesAndReportsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, destination := io.Pipe()
		var w *Writer
		w = New(destination, func(lineCount int64) { fmt.Fprintf(w, "dropped %d\n", lineCount) })
		var expected strings.Builder
		for index := range maxQueuedBytes/1024 + 7 {
			line := fmt.Sprintf("%1023d\n", index)
			fmt.Fprint(w, line)
			if expected.Len() < maxQueuedBytes {
				expected.WriteString(line)
			}
		}
		require.EqualValues(t, 7, w.GetDroppedCount())
		expected.WriteString("dropped 7\n")
		received := make([]byte, expected.Len())
		_, err := io.ReadFull(reader, received)
		require.NoError(t, err)
		require.Equal(t, expected.String(), string(received))
	})
}

func TestExitDoesNotWaitForABlockedOrClosedDestination(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, destination := io.Pipe()
		w := New(destination, func(int64) { t.Error("reportDrops was called for a destination that fails") })
		fmt.Fprintln(w, "first")
		w.PrepareForExit()
		fmt.Fprintln(w, "second")
		require.NoError(t, reader.Close())
		synctest.Wait()
		require.EqualValues(t, 2, w.GetDroppedCount())
	})
}

func TestExitWritesEveryLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var destination bytes.Buffer
		w := New(&destination, nil)
		fmt.Fprintln(w, "first")
		w.PrepareForExit()
		fmt.Fprintln(w, "second")
		require.Equal(t, "first\nsecond\n", destination.String())
	})
}
