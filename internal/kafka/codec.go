package kafka

import (
	"encoding/binary"
	"net"
	"slices"
	"sync"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// kmsg encodes and decodes most messages. The types here serve those where it would copy records or
// allocate per request: Produce, and the responses of Fetch and Metadata.

// decoder reads fields in the classic or the flexible encoding. Its results alias the input.
type decoder struct {
	kbin.Reader
	isFlexible bool
}

// readNullableString returns "" for null.
func (d *decoder) readNullableString() string {
	var length int
	if d.isFlexible {
		length = int(d.Uvarint()) - 1
	} else {
		length = int(d.Int16())
	}
	if length < 0 {
		return ""
	}
	return kbin.UnsafeString(d.Span(length))
}

func (d *decoder) readNullableBytes() []byte {
	if d.isFlexible {
		return d.CompactNullableBytes()
	}
	return d.NullableBytes()
}

func (d *decoder) readArrayLength() int {
	if d.isFlexible {
		return int(d.CompactArrayLen())
	}
	return int(d.ArrayLen())
}

// readUncheckedLength reads the length of an array or of bytes, whose content may lie beyond d.Src.
func (d *decoder) readUncheckedLength() int {
	if d.isFlexible {
		return int(d.Uvarint()) - 1
	}
	return int(d.Int32())
}

func (d *decoder) skipTags() {
	if !d.isFlexible {
		return
	}
	for tagCount := d.Uvarint(); tagCount > 0 && d.Ok(); tagCount-- {
		d.Uvarint()
		d.Span(int(d.Uvarint()))
	}
}

// encoder builds responses in the classic or the flexible encoding.
type encoder struct {
	isFlexible bool
	data       []byte
	// shared holds slices that are written from where they are, each before data[position:].
	shared      []sharedSlice
	sharedBytes int
	// retainedBytes is the memory besides data that only this response keeps alive.
	retainedBytes int
	// borrowed holds the encoder's own buffer while data is one of recordBuffers.
	borrowed *[]byte
	// The sizes of data and shared where the current response began.
	responseStart, responseSharedBytes int
}

type sharedSlice struct {
	position int
	data     []byte
}

var encoders = sync.Pool{New: func() any { return new(encoder) }}

func acquireEncoder() *encoder { return encoders.Get().(*encoder) }

// recordBuffers is separate from encoders so that a long poll holds no large buffer.
var recordBuffers = sync.Pool{New: func() any { return new([]byte) }}

// borrowBuffer makes room for byteCount more bytes. It is called at most once before release.
func (e *encoder) borrowBuffer(byteCount int) {
	size := len(e.data) + byteCount
	if size <= cap(e.data) {
		return
	}
	e.borrowed = recordBuffers.Get().(*[]byte)
	buffer := (*e.borrowed)[:0]
	if cap(buffer) > max(2*size, maxLoopResponseBytes) {
		buffer = nil // it would exceed the response's reservation
	}
	e.data, *e.borrowed = append(slices.Grow(buffer, size), e.data...), e.data
}

func (e *encoder) release() {
	const maxPooledBytes, maxRecordBufferBytes = 8 << 10, 2 << 20
	if e.borrowed != nil && cap(e.data) <= maxRecordBufferBytes {
		e.data, *e.borrowed = *e.borrowed, e.data
		recordBuffers.Put(e.borrowed)
	}
	if cap(e.data) <= maxPooledBytes {
		clear(e.shared)
		*e = encoder{data: e.data[:0], shared: e.shared[:0]}
		encoders.Put(e)
	}
}

func (e *encoder) beginResponse(correlationID int32, isFlexible bool) {
	e.isFlexible, e.responseStart, e.responseSharedBytes = isFlexible, len(e.data), e.sharedBytes
	e.writeInt32(0)
	e.writeInt32(correlationID)
	e.writeNoTags()
}

func (e *encoder) endResponse() {
	size := len(e.data) - e.responseStart - 4 + e.sharedBytes - e.responseSharedBytes
	binary.BigEndian.PutUint32(e.data[e.responseStart:], uint32(size))
}

func (e *encoder) getBuffers() net.Buffers {
	buffers := make(net.Buffers, 0, 2*len(e.shared)+1)
	position := 0
	for _, shared := range e.shared {
		if shared.position > position {
			buffers = append(buffers, e.data[position:shared.position])
		}
		buffers, position = append(buffers, shared.data), shared.position
	}
	return append(buffers, e.data[position:])
}

const minSharedBytes = 16 << 10

// writeShared appends immutable data. Only small slices are copied: each slice that is written by itself
// costs an I/O vector entry, or a TLS record and a system call.
func (e *encoder) writeShared(data []byte) {
	if len(data) < minSharedBytes {
		e.data = append(e.data, data...)
		return
	}
	e.shared = append(e.shared, sharedSlice{position: len(e.data), data: data})
	e.sharedBytes += len(data)
}

func (e *encoder) writeBool(value bool)     { e.data = kbin.AppendBool(e.data, value) }
func (e *encoder) writeInt16(value int16)   { e.data = kbin.AppendInt16(e.data, value) }
func (e *encoder) writeInt32(value int32)   { e.data = kbin.AppendInt32(e.data, value) }
func (e *encoder) writeInt64(value int64)   { e.data = kbin.AppendInt64(e.data, value) }
func (e *encoder) writeUUID(value [16]byte) { e.data = append(e.data, value[:]...) }

// writeLength writes the length of an array or of bytes.
func (e *encoder) writeLength(length int) {
	if e.isFlexible {
		e.data = kbin.AppendCompactArrayLen(e.data, length)
	} else {
		e.data = kbin.AppendArrayLen(e.data, length)
	}
}

func (e *encoder) writeString(value string) { e.writeNullableString(&value) }

func (e *encoder) writeNullableString(value *string) {
	if e.isFlexible {
		e.data = kbin.AppendCompactNullableString(e.data, value)
	} else {
		e.data = kbin.AppendNullableString(e.data, value)
	}
}

func (e *encoder) writeNoTags() {
	if e.isFlexible {
		e.data = append(e.data, 0)
	}
}

// writeOneTag ends a flexible structure with one tagged field, whose content writeField writes.
func (e *encoder) writeOneTag(tag byte, writeField func(*encoder)) {
	field := &encoder{isFlexible: true}
	writeField(field)
	e.data = kbin.AppendUvarint(append(e.data, 1, tag), uint32(len(field.data)))
	e.data = append(e.data, field.data...)
}

// writeMessage appends the body of response.
func (e *encoder) writeMessage(response kmsg.Response, version int16) {
	response.SetVersion(version)
	e.data = response.AppendTo(e.data)
}
