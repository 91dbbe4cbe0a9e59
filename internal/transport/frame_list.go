package transport

import "pacelog/internal/wire"

// frameList holds frames that have no header yet. Adding one reads none of its shared values, so the loop leaves their copy
// and checksum to the goroutine that encodes the list.
type frameList struct {
	payloads wire.Writer
	frames   []listedFrame
}

// listedFrame is the content of frameList.payloads from the end of its predecessor to end.
type listedFrame struct {
	kind frameKind
	end  wire.Mark
}

// addFrame copies parts and then body, which may be nil, except for the values that body shares.
func (l *frameList) addFrame(kind frameKind, parts [][]byte, body *wire.Writer) {
	for _, part := range parts {
		l.payloads.Buffer = append(l.payloads.Buffer, part...)
	}
	if body != nil {
		l.payloads.PutRange(body, wire.Mark{}, body.GetMark())
	}
	l.frames = append(l.frames, listedFrame{kind, l.payloads.GetMark()})
}

// getSize returns the size of the encoded frames.
func (l *frameList) getSize() int { return l.payloads.GetSize() + len(l.frames)*frameHeaderBytes }

// encodeFrames replaces the content of w, which is then valid until l changes.
func (l *frameList) encodeFrames(w *wire.Writer) {
	w.Reset()
	var start wire.Mark
	for _, frame := range l.frames {
		putFrame(w, frame.kind, l.payloads.GetParts(start, frame.end))
		start = frame.end
	}
}

func (l *frameList) reset() {
	l.payloads.Reset()
	l.frames = l.frames[:0]
}
