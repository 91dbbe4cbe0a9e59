package reuse

import "pacelog/internal/wire"

// maxOffsetSetBytes bounds an answer. It holds about half a million runs.
const maxOffsetSetBytes = 1 << 20

// offsetSet has two varints for each run of consecutive offsets: its distance from the previous run, and its length.
type offsetSet struct {
	Runs []byte `json:"runs"`
}

// offsetSetWriter takes ascending offsets.
type offsetSetWriter struct {
	encoded                      wire.Writer
	encodedEnd, runStart, runEnd int64
}

func (w *offsetSetWriter) addOffset(offset int64) {
	if offset != w.runEnd {
		w.encodeRun()
		w.runStart = offset
	}
	w.runEnd = offset + 1
}

func (w *offsetSetWriter) encodeRun() {
	if w.runStart < w.runEnd && len(w.encoded.Buffer) <= maxOffsetSetBytes {
		w.encoded.PutUint(uint64(w.runStart - w.encodedEnd))
		w.encoded.PutUint(uint64(w.runEnd - w.runStart))
		w.encodedEnd, w.runStart = w.runEnd, w.runEnd
	}
}

// finishSet returns nil if the set exceeds maxOffsetSetBytes.
func (w *offsetSetWriter) finishSet() *offsetSet {
	if w.encodeRun(); len(w.encoded.Buffer) > maxOffsetSetBytes {
		return nil
	}
	return &offsetSet{Runs: w.encoded.Buffer}
}

// offsetSetReader answers for ascending offsets. A malformed set selects records whose hash is then refused.
type offsetSetReader struct {
	encoded          wire.Reader
	runStart, runEnd int64
}

func (r *offsetSetReader) seekOffset(offset int64) bool {
	for offset >= r.runEnd && len(r.encoded.Buffer) > 0 && r.encoded.Err == nil {
		r.runStart = r.runEnd + int64(r.encoded.GetUint())
		r.runEnd = r.runStart + int64(r.encoded.GetUint())
	}
	return offset >= r.runStart && offset < r.runEnd
}
