package batch

import "encoding/binary"

// A transaction's batches have the transactional attribute. It ends in each partition with a marker: a control batch
// with one record, whose key is a version and a type, and whose value is a version and the coordinator's epoch.

const (
	markerKeyBytes   = 4
	markerTypeCommit = 1 // 0 is an abort
	// markerHeader names the record header with Marker.OffsetCount, as a varint, and Marker.Page. Clients skip the
	// headers of a control record.
	markerHeader = "pacelog"
	// abortHeader follows it with Marker.AbortDistance, as a varint, unless that is 0.
	abortHeader = "a"
)

// IsTransactional reports whether the batch belongs to a transaction. That includes its marker.
func (b Batch) IsTransactional() bool { return b.getAttributes()&attributeTransactional != 0 }

// IsControl reports whether the batch is a marker, which has no record for applications.
func (b Batch) IsControl() bool { return b.getAttributes()&attributeControl != 0 }

// IsCommitMarker reports whether the batch is the marker of a committed transaction.
func (b Batch) IsCommitMarker() bool { return b.IsControl() && b.DecodeMarker().IsCommit }

// Marker is the content of a control batch.
type Marker struct {
	ProducerID       int64
	ProducerEpoch    int16
	CoordinatorEpoch int32
	IsCommit         bool
	// OffsetCount is the distance from the transaction's first record in the group to the marker, or 0 if it has none.
	OffsetCount int64
	Page        []byte // of the index of aborted transactions; usually empty
	// AbortDistance is at most the distance from the producer's previous abort in the group, or from offset -1, to the marker.
	// It is 0 if unknown.
	AbortDistance int64
}

// HasNoAbortSince reports whether the marker at markerOffset proves that each marker of its producer between startOffset and
// itself was a commit, even if a recovery has lost some.
func (m *Marker) HasNoAbortSince(startOffset, markerOffset int64) bool {
	return m.AbortDistance > 0 && markerOffset-m.AbortDistance < startOffset
}

// BuildTransactional is Build for a batch that the server writes in a client's transaction. It has no sequence.
func BuildTransactional(records []Record, producerID int64, producerEpoch int16) Batch {
	b := Build(records)
	b.setTransactionFields(attributeTransactional, producerID, producerEpoch)
	return b
}

// BuildMarker encodes marker with a timestamp in Unix milliseconds.
func BuildMarker(marker Marker, timestamp int64) Batch {
	record := Record{
		Timestamp: timestamp, Key: make([]byte, markerKeyBytes),
		Value: binary.BigEndian.AppendUint32(make([]byte, 2, 6), uint32(marker.CoordinatorEpoch)),
	}
	if marker.IsCommit {
		record.Key[markerKeyBytes-1] = markerTypeCommit
	}
	record.Headers = []Header{{Key: markerHeader, Value: append(binary.AppendVarint(nil, marker.OffsetCount), marker.Page...)}}
	if marker.AbortDistance > 0 {
		record.Headers = append(record.Headers, Header{Key: abortHeader, Value: binary.AppendVarint(nil, marker.AbortDistance)})
	}
	b := Build([]Record{record})
	b.setTransactionFields(attributeTransactional|attributeControl, marker.ProducerID, marker.ProducerEpoch)
	return b
}

// DecodeMarker requires IsControl. A marker is never compressed, and Page aliases b. A malformed marker is an abort.
func (b Batch) DecodeMarker() Marker {
	marker := Marker{ProducerID: b.GetProducerID(), ProducerEpoch: b.GetProducerEpoch()}
	var record parsedRecord
	if b.IsCompressed() || !record.parse(b[HeaderBytes:]) || len(record.key) != markerKeyBytes || len(record.value) < 6 {
		return marker
	}
	marker.IsCommit = binary.BigEndian.Uint16(record.key[2:]) == markerTypeCommit
	marker.CoordinatorEpoch = int32(binary.BigEndian.Uint32(record.value[2:]))
	if headers := (fieldReader{remaining: record.encodedHeaders}); record.headerCount > 0 && string(headers.readBytes()) == markerHeader {
		value := fieldReader{remaining: headers.readBytes()}
		marker.OffsetCount = value.readVarlong()
		marker.Page = value.remaining
		if record.headerCount > 1 && string(headers.readBytes()) == abortHeader {
			marker.AbortDistance, _ = binary.Varint(headers.readBytes())
		}
	}
	return marker
}

func (b Batch) setTransactionFields(attributes uint16, producerID int64, producerEpoch int16) {
	binary.BigEndian.PutUint16(b[attributesPosition:], b.getAttributes()|attributes)
	binary.BigEndian.PutUint64(b[producerFieldStart:], uint64(producerID))
	binary.BigEndian.PutUint16(b[producerFieldStart+8:], uint16(producerEpoch))
	b.finishHeader(b.GetRecordCount(), b.GetMaxTimestamp())
}
