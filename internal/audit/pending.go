package audit

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"
)

// A change commits before its event is written, so a crash in between would leave no trace of it. Each change therefore
// has a slot in a file from before its start until the destination has taken its event. The next process reports the
// slots that it finds. The file is not synced, like the log itself.

const (
	slotBytes = 4096
	// slotCount bounds the changes that are protected at once, and the writes that a stalled disk can block.
	slotCount = 256
	// slotWriteTimeout bounds by how much a stalled disk delays a change.
	slotWriteTimeout = 100 * time.Millisecond
	// maxSlotTextBytes lets the texts of an event fit its slot, unless most of their characters need escaping.
	maxSlotTextBytes = 400
)

// pendingChanges is the file of slots.
type pendingChanges struct {
	path string
	// afterWrite calls its argument once the destination has taken the events that were recorded before.
	afterWrite func(func())
	freeSlots  chan int
}

// pendingEvent is the content of a slot, which is padded with zeros.
type pendingEvent struct {
	Event
	StartTime time.Time
}

// TrackChanges makes BeginChange use the file at path, after recording each change that a previous process has left
// there as Unknown. afterWrite must not block. TrackChanges must precede the first change.
func (l *Log) TrackChanges(path string, afterWrite func(func())) error {
	content, err := os.ReadFile(path)
	pending := &pendingChanges{path: path, afterWrite: afterWrite, freeSlots: make(chan int, slotCount)}
	slots := slices.Collect(slices.Chunk(content, slotBytes))
	for index := range slotCount {
		var interrupted pendingEvent
		if index >= len(slots) || json.Unmarshal(bytes.TrimRight(slots[index], "\x00"), &interrupted) != nil {
			pending.freeSlots <- index
			continue
		}
		interrupted.Outcome = Unknown
		interrupted.Error = "the node stopped before it had logged the outcome of this request from " + interrupted.StartTime.UTC().Format(time.RFC3339)
		l.Record(interrupted.Event)
		afterWrite(func() { go pending.releaseSlot(index) })
	}
	if l.pending = pending; errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// BeginChange precedes a change. The caller calls finish after it has recorded the outcome. A change never fails for
// its slot: with a full or stalled disk, or a destination that has been blocked for slotCount changes, it has none.
func (l *Log) BeginChange(event Event) (finish func()) {
	if l == nil || l.pending == nil {
		return func() {}
	}
	pending := l.pending
	var index int
	select {
	case index = <-pending.freeSlots:
	default:
		return func() {}
	}
	for _, text := range []*string{&event.Principal, &event.ClientID, &event.Operation, &event.Resource} {
		*text = truncateText(*text, maxSlotTextBytes)
	}
	event.Detail = truncateText(event.Detail, 2*maxSlotTextBytes)
	encoded, _ := json.Marshal(pendingEvent{event, time.Now()}) // only strings and a time
	if len(encoded) > slotBytes {
		event.ClientID, event.Detail = "", ""
		encoded, _ = json.Marshal(pendingEvent{event, time.Now()})
	}
	written := make(chan struct{})
	go func() {
		defer close(written)
		pending.writeSlot(index, encoded, os.O_CREATE)
	}()
	select {
	case <-written:
	case <-time.After(slotWriteTimeout):
	}
	return func() {
		pending.afterWrite(func() {
			go func() {
				<-written
				pending.releaseSlot(index)
			}()
		})
	}
}

func (p *pendingChanges) writeSlot(index int, content []byte, openFlags int) {
	if file, err := os.OpenFile(p.path, os.O_WRONLY|openFlags, 0o600); err == nil {
		defer file.Close()
		slot := make([]byte, slotBytes)
		copy(slot, content)
		_, _ = file.WriteAt(slot, int64(index)*slotBytes) // the node reports a full or failed disk by itself
	}
}

func (p *pendingChanges) releaseSlot(index int) {
	p.writeSlot(index, nil, 0)
	p.freeSlots <- index
}
