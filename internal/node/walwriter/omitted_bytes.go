package walwriter

// omittedBytes is what the leaders' compression has removed from entries. The position includes it, because that
// bounds the memory of those entries.
type omittedBytes struct {
	open, writing int
	total         int64
}

// AddOmittedBytes reports by how much compression has shortened an open record.
func (w *Writer) AddOmittedBytes(byteCount int) { w.omitted.open += byteCount }

// GetOmittedBytes returns the total of AddOmittedBytes over the writes that this process has started.
func (w *Writer) GetOmittedBytes() int64 { return w.omitted.total }

// saveOmittedBytes ends the open payload, so that a replay computes the same positions.
func (w *Writer) saveOmittedBytes() {
	byteCount := w.omitted.open
	w.omitted = omittedBytes{writing: byteCount, total: w.omitted.total + int64(byteCount)}
	if byteCount > 0 {
		w.BeginRecord(recordOmittedBytes, uint64(byteCount))
		w.EndRecord(true)
	}
}
