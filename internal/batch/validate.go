package batch

import (
	"errors"
	"fmt"
	"math"
)

// MaxBytes is the largest batch that is accepted from a client, as encoded. MaxDecompressedBytes bounds
// the records of any batch.
const (
	MaxBytes             = 4 << 20
	MaxDecompressedBytes = 32 << 20
)

// MaxHeaderCount bounds the headers of one record. A header takes 2 bytes when encoded, and 40 when decoded.
const MaxHeaderCount = 1 << 16

// Validation errors. Each is wrapped with the offending value.
var (
	ErrCorrupt       = errors.New("corrupt record batch")
	ErrInvalidRecord = errors.New("invalid record")
	ErrTooLarge      = errors.New("record batch too large")
	ErrUnsupported   = errors.New("unsupported record batch") // old magic, control, or transactional where Rules forbid it
)

// Rules are a topic's requirements for each record. The zero value has none.
type Rules struct {
	RequiresKeys   bool
	MaxRecordBytes int // when decompressed; 0 means no limit
	// IsTransactional requires the transactional attribute, which is otherwise refused.
	IsTransactional bool
	// If LimitsTimestamps, a record that has a timestamp must have one from MinTimestamp to MaxTimestamp.
	LimitsTimestamps           bool
	MinTimestamp, MaxTimestamp int64
}

// Validate is Rules.Validate with no other rule than requireKeys.
func Validate(data []byte, requireKeys bool) (Fingerprints, error) {
	return Rules{RequiresKeys: requireKeys}.Validate(data)
}

// Validate checks that data is exactly one well-formed batch from a client, in any codec. It returns the batch's
// fingerprints. If single records break a rule, the error is an *InvalidRecordsError. Some clients leave the header's
// maximum timestamp unset; time lookups depend on it, so Validate corrects it in place.
func (r Rules) Validate(data []byte) (Fingerprints, error) {
	b := Batch(data)
	if err := b.validateHeader(r.IsTransactional); err != nil {
		return Fingerprints{}, err
	}
	var invalid InvalidRecordsError
	var content fingerprinter
	index, maxTimestamp := int64(0), int64(math.MinInt64)
	err := b.inspectRecords(&content, func(record parsedRecord) bool {
		timestamp := b.getTimestamp(&record)
		switch {
		case record.offsetDelta != index:
			invalid.addRecord(index, ErrInvalidRecord, "the record has offset delta %d", record.offsetDelta)
		case record.headerCount > MaxHeaderCount:
			invalid.addRecord(index, ErrInvalidRecord, "the record has %d headers, above the limit of %d", record.headerCount, MaxHeaderCount)
		case r.RequiresKeys && record.key == nil:
			invalid.addRecord(index, ErrInvalidRecord, "the record has no key; a compacted topic needs a key")
		case r.MaxRecordBytes > 0 && record.getSize() > r.MaxRecordBytes:
			invalid.addRecord(index, ErrInvalidRecord, "the record has %d bytes, and max.decompressed.message.bytes is %d", record.getSize(), r.MaxRecordBytes)
		case r.LimitsTimestamps && timestamp != noTimestamp && (timestamp < r.MinTimestamp || timestamp > r.MaxTimestamp):
			invalid.addRecord(index, ErrInvalidTimestamp, "the record has timestamp %d, and the message.timestamp settings allow %d to %d",
				timestamp, r.MinTimestamp, r.MaxTimestamp)
		}
		index++
		content.addRecord(&record, timestamp)
		maxTimestamp = max(maxTimestamp, timestamp)
		return true
	})
	if err != nil {
		return Fingerprints{}, err
	}
	if invalid.Count > 0 {
		return Fingerprints{}, new(invalid) // a copy, so that a valid batch allocates nothing
	}
	if maxTimestamp != b.GetMaxTimestamp() {
		b.finishHeader(b.GetRecordCount(), maxTimestamp)
	}
	return content.getFingerprints(), nil
}

func (b Batch) validateHeader(isTransactional bool) error {
	switch {
	case len(b) > MaxBytes:
		return fmt.Errorf("%w: %d bytes exceed the limit of %d", ErrTooLarge, len(b), MaxBytes)
	case len(b) > magicPosition && b[magicPosition] != supportedMagic:
		return fmt.Errorf("%w: magic is %d, expected %d", ErrUnsupported, b[magicPosition], supportedMagic)
	case len(b) < HeaderBytes:
		return fmt.Errorf("%w: %d bytes are less than the %d-byte header", ErrCorrupt, len(b), HeaderBytes)
	case b.GetSize() < HeaderBytes || b.GetSize() > len(b):
		return fmt.Errorf("%w: the header declares %d bytes, but %d are present", ErrCorrupt, b.GetSize(), len(b))
	case b.GetSize() < len(b):
		return fmt.Errorf("%w: %d bytes follow the batch, expected exactly one batch", ErrInvalidRecord, len(b)-b.GetSize())
	case b.GetChecksum() != b.computeChecksum():
		return fmt.Errorf("%w: checksum is %#08x, computed %#08x", ErrCorrupt, b.GetChecksum(), b.computeChecksum())
	case b.IsControl():
		return fmt.Errorf("%w: attributes %#04x mark a control batch, which only the server writes", ErrUnsupported, b.getAttributes())
	case b.IsTransactional() && !isTransactional:
		return fmt.Errorf("%w: attributes %#04x mark a transactional batch, but the request has no transactional ID", ErrUnsupported, b.getAttributes())
	case isTransactional && (!b.IsTransactional() || b.GetProducerID() < 0):
		return fmt.Errorf("%w: the request has a transactional ID, but the batch has attributes %#04x and producer ID %d",
			ErrInvalidRecord, b.getAttributes(), b.GetProducerID())
	case b.GetRecordCount() < 1 || int64(b.GetRecordCount()) != b.GetOffsetCount():
		return fmt.Errorf("%w: record count is %d, but the last offset delta is %d", ErrInvalidRecord, b.GetRecordCount(), b.GetOffsetCount()-1)
	case b.GetProducerID() >= 0 && (b.GetProducerEpoch() < 0 || b.GetBaseSequence() < 0):
		return fmt.Errorf("%w: producer %d has epoch %d and base sequence %d, expected neither to be negative",
			ErrInvalidRecord, b.GetProducerID(), b.GetProducerEpoch(), b.GetBaseSequence())
	}
	return nil
}
