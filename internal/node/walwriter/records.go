package walwriter

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"pacelog/internal/storage/vfs"
	"pacelog/internal/wire"
)

// A WAL payload is a run of records: a 32-bit length, a kind, a group or node ID, and a body. The values
// are part of the WAL format.
const (
	RecordNodeState byte = iota + 1 // boot history; followed by all peer positions and tombstones
	RecordPeerPosition
	RecordTombstone
	RecordBase // a replica's whole state; supersedes its earlier records
	RecordRaft
	// RecordSyncBase is a base without batches, written before a segment sync. Replay starts from it only
	// if the earlier base was released, which happens once the store holds those batches.
	RecordSyncBase
	RecordPeerSequences // the peers' sequences that have changed since the previous write
	recordCompressed    // a whole payload of other records; its ID is their size
	// The ID of recordOmittedBytes is what the compression of entries has removed from this payload, as far as it counts. With
	// ID 0 it has a body, which earlier releases skip; see savePendingErasure.
	recordOmittedBytes
	// RecordSyncedOffset tells that a replica's store durably holds its batches below an offset, so that a replay
	// need not keep them in memory.
	RecordSyncedOffset
)

func (w *Writer) BeginRecord(kind byte, id uint64) *wire.Writer {
	w.recordStart = beginRecord(&w.open, kind, id)
	return &w.open
}

func (w *Writer) EndRecord(isLazy bool) (size int) {
	w.isNeeded = w.isNeeded || !isLazy
	return endRecord(&w.open, w.recordStart)
}

func beginRecord(records *wire.Writer, kind byte, id uint64) (start int) {
	start = len(records.Buffer)
	records.Buffer = append(records.Buffer, 0, 0, 0, 0, kind)
	records.PutUint(id)
	return start
}

func endRecord(records *wire.Writer, start int) (size int) {
	size = len(records.Buffer) - start
	binary.LittleEndian.PutUint32(records.Buffer[start:], uint32(size-4))
	return size
}

// ErrUndecodable is a failure to replay records whose checksums are correct. That is a software error, which
// other nodes are likely to have too, so it must not quarantine the data as vfs.ErrDamaged does.
var ErrUndecodable = errors.New("this build cannot replay an intact WAL; keep the data directory for a corrected build")

// Record is one replayed record.
type Record struct {
	Kind byte
	ID   uint64 // of a group or a node
	Body *wire.Reader
	Pin  Pin // of its write
}

// Decoder splits the payloads of one log, in order, into records.
type Decoder struct {
	position     int64
	erasureDelay time.Duration // of the round that was pending at the last payload, or 0
}

// VisitRecords calls visit for each record of a stored payload. Every error wraps ErrUndecodable.
func (d *Decoder) VisitRecords(sequence uint64, stored []byte, visit func(Record) error) error {
	payload, err := expandPayload(stored)
	if err != nil {
		return fmt.Errorf("%w: compressed WAL payload %d: %w", ErrUndecodable, sequence, err)
	}
	pin := Pin{sequence, d.position}
	d.erasureDelay = 0
	d.position += vfs.AlignUp(int64(len(payload)) + 1)
	for len(payload) > 0 {
		if len(payload) < 4 || uint64(binary.LittleEndian.Uint32(payload)) > uint64(len(payload)-4) {
			return fmt.Errorf("%w: WAL payload %d ends inside a record", ErrUndecodable, sequence)
		}
		end := 4 + int(binary.LittleEndian.Uint32(payload))
		body := &wire.Reader{Buffer: payload[4:end]}
		record := Record{Kind: body.GetByte(), ID: body.GetUint(), Body: body, Pin: pin}
		payload = payload[end:]
		if record.Kind == recordOmittedBytes {
			if d.position += int64(uint32(record.ID)); record.ID == 0 {
				d.erasureDelay = time.Duration(uint32(body.GetUint())) * time.Millisecond
			}
			continue
		}
		if record.Kind < RecordNodeState || record.Kind > RecordSyncedOffset || record.Kind == recordCompressed {
			return fmt.Errorf("%w: WAL payload %d: unknown record kind %d", ErrUndecodable, sequence, record.Kind)
		}
		if err := visit(record); err != nil {
			return fmt.Errorf("%w: WAL payload %d: %w", ErrUndecodable, sequence, err)
		}
	}
	return nil
}
