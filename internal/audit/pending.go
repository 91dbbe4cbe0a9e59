package audit

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"path"
	"slices"
	"sync/atomic"
	"time"

	"pacelog/internal/storage/vfs"
)

// A change commits before its event is written, so a crash in between would leave no trace of it. Each change therefore
// has a durable slot in a file from before its start until its event is durable in the destination. The next process
// reports the slots that it finds.

const (
	slotBytes = vfs.Alignment
	// slotCount bounds the changes that are protected at once, and the writes that a stalled disk can block.
	slotCount = 256
	// slotWriteTimeout bounds by how much a stalled disk delays a change, or the end of the process.
	slotWriteTimeout = time.Second
	// maxSlotTextBytes lets the texts of an event fit its slot, unless most of their characters need escaping.
	maxSlotTextBytes = 400
)

// Destination is where the handler of a Log writes.
type Destination struct {
	// NotifyAfterWrite calls its argument once the destination has taken the events that were recorded before. It must not block.
	NotifyAfterWrite func(func())
	// Sync makes those events durable. It is called concurrently.
	Sync func() error
}

// pendingChanges is the file of slots.
type pendingChanges struct {
	files         vfs.FS
	path          string
	isNameDurable atomic.Bool
	destination   Destination
	freeSlots     chan int
}

// pendingEvent is the content of a slot, which is padded with zeros.
type pendingEvent struct {
	Event
	StartTime time.Time
}

// TrackChanges makes BeginChange use the file at filePath, after recording each change that a previous process has left
// there as Unknown. It must precede the first change.
func (l *Log) TrackChanges(files vfs.FS, filePath string, destination Destination) error {
	pending := &pendingChanges{files: files, path: filePath, destination: destination, freeSlots: make(chan int, slotCount)}
	content, err := pending.readSlots()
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
		destination.NotifyAfterWrite(func() { go pending.releaseSlot(index) })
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
		pending.writeSlot(index, encoded)
	}()
	select {
	case <-written:
	case <-time.After(slotWriteTimeout):
	}
	return func() {
		pending.destination.NotifyAfterWrite(func() {
			go func() {
				<-written
				pending.releaseSlot(index)
			}()
		})
	}
}

// AwaitSlotReleases precedes the end of the process, whose successor would otherwise repeat the last events as Unknown.
func (l *Log) AwaitSlotReleases() {
	for deadline := time.Now().Add(slotWriteTimeout); len(l.pending.freeSlots) < slotCount && time.Now().Before(deadline); {
		time.Sleep(slotWriteTimeout / 200)
	}
}

func (p *pendingChanges) readSlots() ([]byte, error) {
	file, err := p.files.Open(p.path, vfs.Existing)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.GetSize()
	content := vfs.NewBuffer(int(min(size, slotCount*slotBytes)) / slotBytes * slotBytes)
	if err == nil && len(content) > 0 {
		_, err = file.ReadAt(content, 0)
	}
	return content, err
}

// writeSlot ignores errors, because the node reports a full or failed disk by itself.
func (p *pendingChanges) writeSlot(index int, content []byte) {
	file, err := p.files.Open(p.path, vfs.Create|vfs.SyncWrites)
	if err != nil {
		return
	}
	defer file.Close()
	slot := vfs.NewBuffer(slotBytes)
	copy(slot, content)
	_, _ = file.WriteAt(slot, int64(index)*slotBytes)
	if !p.isNameDurable.Load() && p.files.SyncDirectory(path.Dir(p.path)) == nil {
		p.isNameDurable.Store(true)
	}
}

// releaseSlot leaves the content to a later change, or to the next process, if the event may not be durable.
func (p *pendingChanges) releaseSlot(index int) {
	if p.destination.Sync() == nil {
		p.writeSlot(index, nil)
	}
	p.freeSlots <- index
}
