package walwriter

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/process"
	"pacelog/internal/wire"
)

func newUnstartedWriter() *Writer {
	return &Writer{Context: &process.Context{Limits: process.NewLimits(64 << 20)}}
}

func TestPositionsOfMergedPartsNameTheirBytes(t *testing.T) {
	t.Parallel()
	w, ends := newUnstartedWriter(), map[string]int{}
	addRecord := func(target interface {
		BeginRecord(byte, uint64) *wire.Writer
		EndRecord(bool) int
	}, text string,
	) {
		record := target.BeginRecord(RecordRaft, 1)
		record.PutString(text)
		ends[text] = record.GetPosition()
		target.EndRecord(false)
	}
	w.open.Buffer = make([]byte, 0, 32) // holds the first part, but not the second
	var first, second Part
	for _, round := range []string{"a", "b"} {
		addRecord(w, round+" before")
		w.OpenPart(&first)
		w.OpenPart(&second)
		addRecord(&second, round+" second")
		addRecord(&first, round+" first")
		first.Finish()
		second.Finish()
		w.MergePart(&second)
		w.MergePart(&first)
	}
	layout := writeLayout{partOffsets: w.openPartOffsets}
	for text, position := range ends {
		end := layout.getPayloadOffset(position)
		require.Equal(t, text, string(w.open.Buffer[end-len(text):end]))
	}
	var texts []string
	require.NoError(t, new(Decoder).VisitRecords(1, w.open.Buffer, func(record Record) error {
		texts = append(texts, record.Body.GetString())
		return nil
	}))
	require.Equal(t, []string{"a before", "a first", "a second", "b before", "b first", "b second"}, texts)
}

func TestUnmergedPartCountsAgainstTheQueue(t *testing.T) {
	t.Parallel()
	w := newUnstartedWriter()
	var part Part
	w.OpenPart(&part)
	part.BeginRecord(RecordRaft, 1).PutString(strings.Repeat("x", w.Limits.WALQueueBytes))
	size := part.EndRecord(false)
	require.False(t, w.CanSaveEntries())
	part.Finish()
	w.MergePart(&part)
	require.Equal(t, size, w.GetQueuedBytes())
}
