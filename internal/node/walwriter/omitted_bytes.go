package walwriter

import "pacelog/internal/load"

// maxExpansion bounds the bytes that a replay decodes per byte of the log's position, and so its processor time.
const maxExpansion = 5

// omittedBytes is what the leaders' compression has removed from entries.
type omittedBytes struct {
	open, writing int
	uncounted     int64 // the total that the position does not include
	uncountedRate load.RateMeter
}

// AddOmittedBytes reports by how much compression has shortened an open record.
func (w *Writer) AddOmittedBytes(byteCount int) { w.omitted.open += byteCount }

// saveOmittedBytes ends the open payload, and returns what it adds to the position beyond its size. A replay
// computes the same.
func (w *Writer) saveOmittedBytes() (countedBytes int) {
	o, payloadBytes := &w.omitted, len(w.open.Buffer)
	countedBytes = max(0, (payloadBytes+o.open)/maxExpansion-payloadBytes)
	w.Counters.CompressionSavedBytes += int64(o.open)
	o.uncounted += int64(o.open - countedBytes)
	o.open, o.writing = 0, o.open
	if countedBytes > 0 {
		w.BeginRecord(recordOmittedBytes, uint64(countedBytes))
		w.EndRecord(true)
	}
	return countedBytes
}
