package batch

import (
	"cmp"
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
	ErrUnsupported   = errors.New("unsupported record batch") // old magic, transactional or control
)

// Validate checks that data is exactly one well-formed batch from a client, in any codec. It returns the
// batch's fingerprints. Some clients leave the header's maximum timestamp unset; time lookups depend on it, so
// Validate corrects it in place.
func Validate(data []byte, requireKeys bool) (Fingerprints, error) {
	b := Batch(data)
	if err := b.validateHeader(); err != nil {
		return Fingerprints{}, err
	}
	var recordErr error
	var content fingerprinter
	index, maxTimestamp := int64(0), int64(math.MinInt64)
	err := b.inspectRecords(&content, func(record parsedRecord) bool {
		switch {
		case record.offsetDelta != index:
			recordErr = fmt.Errorf("%w: record %d has offset delta %d", ErrInvalidRecord, index, record.offsetDelta)
		case record.headerCount > MaxHeaderCount:
			recordErr = fmt.Errorf("%w: record %d has %d headers, above the limit of %d", ErrInvalidRecord, index, record.headerCount, MaxHeaderCount)
		case requireKeys && record.key == nil:
			recordErr = fmt.Errorf("%w: record %d has no key, which a compacted topic requires", ErrInvalidRecord, index)
		}
		index++
		timestamp := b.getTimestamp(&record)
		content.addRecord(&record, timestamp)
		maxTimestamp = max(maxTimestamp, timestamp)
		return recordErr == nil
	})
	if err != nil {
		return Fingerprints{}, err
	}
	if recordErr != nil {
		return Fingerprints{}, recordErr
	}
	if maxTimestamp != b.GetMaxTimestamp() {
		b.finishHeader(b.GetRecordCount(), maxTimestamp)
	}
	return content.getFingerprints(), nil
}

// CheckRecordSizes requires each record to have at most maxBytes when decompressed.
func (b Batch) CheckRecordSizes(maxBytes int) error {
	var recordErr error
	err := b.inspectRecords(&fingerprinter{}, func(record parsedRecord) bool {
		if record.getSize() > maxBytes {
			recordErr = fmt.Errorf("%w: record %d has %d bytes, and max.decompressed.message.bytes is %d",
				ErrInvalidRecord, record.offsetDelta, record.getSize(), maxBytes)
		}
		return recordErr == nil
	})
	return cmp.Or(err, recordErr)
}

func (b Batch) validateHeader() error {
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
	case b.getAttributes()&(attributeTransactional|attributeControl) != 0:
		return fmt.Errorf("%w: attributes %#04x mark a transactional or control batch", ErrUnsupported, b.getAttributes())
	case b.GetRecordCount() < 1 || int64(b.GetRecordCount()) != b.GetOffsetCount():
		return fmt.Errorf("%w: record count is %d, but the last offset delta is %d", ErrInvalidRecord, b.GetRecordCount(), b.GetOffsetCount()-1)
	case b.GetProducerID() >= 0 && (b.GetProducerEpoch() < 0 || b.GetBaseSequence() < 0):
		return fmt.Errorf("%w: producer %d has epoch %d and base sequence %d, expected neither to be negative",
			ErrInvalidRecord, b.GetProducerID(), b.GetProducerEpoch(), b.GetBaseSequence())
	}
	return nil
}
