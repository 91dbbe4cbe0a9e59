package batch

import (
	"encoding/binary"
	"fmt"
	"math"
	"sync"
)

// Header is a record header.
type Header struct {
	Key   string
	Value []byte
}

// Record is one record. A nil Key or Value is null; a null Value is a tombstone.
type Record struct {
	Offset    int64
	Timestamp int64
	Key       []byte
	Value     []byte
	Headers   []Header
}

// fieldReader consumes the varint-based fields of a record. A malformed field sets hasFailed.
type fieldReader struct {
	remaining []byte
	hasFailed bool
}

func (r *fieldReader) readVarlong() int64 {
	value, size := binary.Varint(r.remaining)
	if size <= 0 {
		r.hasFailed = true
		return 0
	}
	r.remaining = r.remaining[size:]
	return value
}

// readVarint accepts only what clients decode as a 32-bit varint.
func (r *fieldReader) readVarint() int64 {
	sizeBefore := len(r.remaining)
	value := r.readVarlong()
	if sizeBefore-len(r.remaining) > binary.MaxVarintLen32 || value < math.MinInt32 || value > math.MaxInt32 {
		r.hasFailed = true
		return 0
	}
	return value
}

// readBytes returns nil for a null field.
func (r *fieldReader) readBytes() []byte {
	length := r.readVarint()
	if length == -1 {
		return nil
	}
	if length < 0 || length > int64(len(r.remaining)) {
		r.hasFailed = true
		return nil
	}
	field := r.remaining[:length:length]
	r.remaining = r.remaining[length:]
	return field
}

// parsedRecord aliases the encoded records of a batch.
type parsedRecord struct {
	encoded        []byte // the whole record, with its length prefix
	content        []byte // the key, the value and the headers
	offsetDelta    int64
	timestampDelta int64
	key, value     []byte
	headerCount    int64
	encodedHeaders []byte
	streamed       *streamedRecord // set if the record was too large to hold
}

func (p *parsedRecord) getSize() int {
	if p.streamed != nil {
		return p.streamed.size
	}
	return len(p.encoded)
}

// parse decodes the first record of data and reports whether it is well formed.
func (p *parsedRecord) parse(data []byte) bool {
	outer := fieldReader{remaining: data}
	body := outer.readBytes()
	if outer.hasFailed || len(body) == 0 {
		return false
	}
	p.encoded = data[:len(data)-len(outer.remaining)]
	fields := fieldReader{remaining: body[1:]} // body[0] is the unused attributes byte
	p.timestampDelta = fields.readVarlong()
	p.offsetDelta = fields.readVarint()
	p.content = fields.remaining
	p.key = fields.readBytes()
	p.value = fields.readBytes()
	p.headerCount = fields.readVarint()
	p.encodedHeaders = fields.remaining
	for range p.headerCount {
		if fields.readBytes() == nil || fields.hasFailed {
			return false
		}
		fields.readBytes()
	}
	return !fields.hasFailed && p.headerCount >= 0 && len(fields.remaining) == 0
}

// scanRecords decompresses b if necessary and calls visit for each record until it returns false.
func (b Batch) scanRecords(visit func(parsedRecord) bool) error {
	data := b[HeaderBytes:]
	if codec := b.getAttributes() & attributeCodec; codec != codecNone {
		decoder, err := decompressRecords(codec, data)
		if err != nil {
			return err
		}
		defer decoder.release()
		data = decoder.output
	}
	return b.scanData(data, visit)
}

// scanData is scanRecords for the uncompressed records of b.
func (b Batch) scanData(data []byte, visit func(parsedRecord) bool) error {
	recordCount := b.GetRecordCount()
	var record parsedRecord
	for index := range recordCount {
		if !record.parse(data) {
			return fmt.Errorf("%w: record %d of %d is malformed or missing", ErrInvalidRecord, index, recordCount)
		}
		if !visit(record) {
			return nil
		}
		data = data[len(record.encoded):]
	}
	if len(data) > 0 {
		return fmt.Errorf("%w: %d bytes follow the last of %d records", ErrInvalidRecord, len(data), recordCount)
	}
	return nil
}

var recordPool = sync.Pool{New: func() any { return new(Record) }}

// VisitRecords calls visit for each record until it returns false. The record's slices are valid
// during the call only. visit must not block or read another batch: it holds memory that others wait for.
func (b Batch) VisitRecords(visit func(*Record) bool) error {
	record := recordPool.Get().(*Record)
	err := b.scanRecords(func(parsed parsedRecord) bool {
		*record = Record{
			Offset:    b.GetBaseOffset() + parsed.offsetDelta,
			Timestamp: b.getTimestamp(&parsed),
			Key:       parsed.key,
			Value:     parsed.value,
		}
		fields := fieldReader{remaining: parsed.encodedHeaders}
		for range parsed.headerCount {
			record.Headers = append(record.Headers, Header{Key: string(fields.readBytes()), Value: fields.readBytes()})
		}
		return visit(record)
	})
	*record = Record{}
	recordPool.Put(record)
	return err
}

// KeyedRecord is what compaction needs to know of a record. Key is nil for a null key.
type KeyedRecord struct {
	Offset      int64
	Key         []byte
	IsTombstone bool // or a marker, which is purged like one
	IsMarker    bool
	Bytes       int // of the whole record, uncompressed
}

func (b Batch) getKeyedRecord(parsed *parsedRecord) KeyedRecord {
	return KeyedRecord{
		Offset: b.GetBaseOffset() + parsed.offsetDelta, Key: parsed.key, Bytes: len(parsed.encoded),
		IsTombstone: parsed.value == nil || b.IsControl(), IsMarker: b.IsControl(),
	}
}

// VisitKeys calls visit for each record. The key is valid during the call only.
func (b Batch) VisitKeys(visit func(KeyedRecord)) error {
	return b.scanRecords(func(parsed parsedRecord) bool {
		visit(b.getKeyedRecord(&parsed))
		return true
	})
}
