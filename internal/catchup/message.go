package catchup

import (
	"math"

	"pacelog/internal/ids"
	"pacelog/internal/storage/segment"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

type messageKind byte

// A receiver queries the sources, chooses among their offers, and pipelines requests on a stream. The
// source keeps the stream's position, because only it knows where its blocks end.
const (
	kindQuery    messageKind = iota + 1 // receiver: what can you send of offsets?
	kindOffer                           // source: estimate for offsets, and streamCount
	kindRequest                         // receiver: send the next blocks of stream, at most byteCount
	kindChunk                           // source: blocks, in answer to all requests through sequence
	kindReceipt                         // receiver: the chunks through sequence have left the network
	kindRefusal                         // source: the next offset of stream is not available here
	kindClose                           // receiver: forget stream
	kindLateness                        // source, to other members: its commits per second as stream, and their lateness as sequence
	kindLimit
)

// message is the union of all kinds. Unused fields are zero and take one byte each.
type message struct {
	kind     messageKind
	group    ids.Group
	stream   uint64 // grows with each stream that a receiver opens
	sequence uint64 // of a request, from 1 in each stream
	offsets  segment.Range
	// byteCount is the size limit in a request. In a chunk, it is the size of the next block if known.
	byteCount   int64
	estimate    segment.Estimate
	streamCount int64
	// replicaID is the source's replica. It takes the place of blocks, which only a chunk has.
	replicaID uint64
	blocks    []byte
	// splitOffset, in an offer, is the result of segment.Store.FindSplitOffset.
	splitOffset int64
}

// splitOffsetTag is a field that may follow replicaID. Earlier releases ignore it.
const splitOffsetTag = 1

// encodeHeader returns everything but blocks, which follow it to the end of the payload.
func (m *message) encodeHeader() []byte {
	writer := wire.Writer{Buffer: make([]byte, 0, 48)}
	writer.PutByte(byte(m.kind))
	writer.PutUint(uint64(m.group))
	writer.PutUint(m.stream)
	writer.PutUint(m.sequence)
	for _, field := range m.getIntegerFields() {
		writer.PutInt(*field)
	}
	if m.replicaID != 0 {
		writer.PutUint(m.replicaID)
		if m.splitOffset != 0 {
			writer.PutField(splitOffsetTag, func(field *wire.Writer) { field.PutInt(m.splitOffset) })
		}
	}
	return writer.Buffer
}

func (m *message) getIntegerFields() [8]*int64 {
	return [...]*int64{
		&m.offsets.Start, &m.offsets.End, &m.byteCount, &m.estimate.End, &m.estimate.StoredBytes,
		&m.estimate.RawBytes, &m.estimate.CompactedEnd, &m.streamCount,
	}
}

func decodeMessage(payload []byte) (message, error) {
	reader := wire.Reader{Buffer: payload}
	m := message{kind: messageKind(reader.GetByte()), group: ids.Group(reader.GetUint()), stream: reader.GetUint(), sequence: reader.GetUint()}
	for _, field := range m.getIntegerFields() {
		if *field = reader.GetInt(); *field < 0 {
			reader.Fail()
		}
	}
	const maxStoredBytes = math.MaxInt64 >> 16 // keeps sums over all groups from overflowing
	if m.kind == 0 || m.kind >= kindLimit || m.offsets.Start > m.offsets.End ||
		m.byteCount > transport.MaxFrameBytes || m.estimate.StoredBytes > maxStoredBytes {
		reader.Fail()
	}
	if m.kind == kindChunk {
		m.blocks = reader.Buffer
	} else if len(reader.Buffer) > 0 {
		m.replicaID = reader.GetUint()
		for tag, field := range (&wire.Reader{Buffer: reader.Buffer}).GetFields() { // a malformed field is only a lost hint
			if tag == splitOffsetTag && m.replicaID != 0 { // as in encodeHeader
				m.splitOffset = field.GetInt()
			}
		}
	}
	return m, reader.Err
}
