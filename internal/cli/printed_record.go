package cli

import (
	"errors"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/twmb/franz-go/pkg/kgo"
)

// printedRecord is a line of 'consume --json' and of 'produce --format records'.
type printedRecord struct {
	Group           *int32     `json:"group"`
	Offset          int64      `json:"offset"`
	Time            *time.Time `json:"time"` // nil if RFC 3339 cannot express it
	TimestampMillis *int64     `json:"timestamp_ms"`
	printedKeyValue
	Headers []printedKeyValue `json:"headers,omitempty"`
}

// printedKeyValue belongs to a record or a header. A missing key or a tombstone's value has neither of its fields.
type printedKeyValue struct {
	Key         *string `json:"key,omitempty"`
	KeyBase64   []byte  `json:"key_base64,omitempty"`
	Value       *string `json:"value,omitempty"`
	ValueBase64 []byte  `json:"value_base64,omitempty"`
}

func newPrintedRecord(record *kgo.Record) printedRecord {
	printed := printedRecord{
		Group: &record.Partition, Offset: record.Offset, TimestampMillis: new(record.Timestamp.UnixMilli()),
		printedKeyValue: newPrintedKeyValue(record.Key, record.Value),
	}
	if instant := record.Timestamp.UTC(); instant.Year() >= 0 && instant.Year() <= 9999 {
		printed.Time = &instant
	}
	for _, header := range record.Headers {
		printed.Headers = append(printed.Headers, newPrintedKeyValue([]byte(header.Key), header.Value))
	}
	return printed
}

func newPrintedKeyValue(key, value []byte) (printed printedKeyValue) {
	printed.Key, printed.KeyBase64 = splitText(key)
	printed.Value, printed.ValueBase64 = splitText(value)
	return printed
}

func splitText(content []byte) (text *string, binary []byte) {
	if content == nil || !utf8.Valid(content) {
		return nil, content
	}
	return new(string(content)), nil
}

// parsePrintedRecord refuses unknown fields, because a misspelled value would otherwise become a tombstone.
func parsePrintedRecord(line []byte) (*kgo.Record, error) {
	var printed printedRecord
	if err := json.Unmarshal(line, &printed, json.RejectUnknownMembers(true)); err != nil {
		return nil, err
	}
	if printed.Group == nil || printed.TimestampMillis == nil {
		return nil, errors.New("group or timestamp_ms is missing")
	}
	key, value, err := printed.decodeFields()
	if err != nil {
		return nil, err
	}
	record := &kgo.Record{Partition: *printed.Group, Timestamp: time.UnixMilli(*printed.TimestampMillis), Key: key, Value: value}
	if record.Timestamp.IsZero() { // franz-go replaces the zero time with the current one, and then truncates to milliseconds
		record.Timestamp = record.Timestamp.Add(time.Nanosecond)
	}
	for _, header := range printed.Headers {
		if key, value, err = header.decodeFields(); err != nil {
			return nil, err
		}
		record.Headers = append(record.Headers, kgo.RecordHeader{Key: string(key), Value: value})
	}
	return record, nil
}

func (p printedKeyValue) decodeFields() (key, value []byte, err error) {
	if p.Key != nil && p.KeyBase64 != nil || p.Value != nil && p.ValueBase64 != nil {
		return nil, nil, errors.New("a key or value is given both as text and as base64")
	}
	return joinText(p.Key, p.KeyBase64), joinText(p.Value, p.ValueBase64), nil
}

// joinText is the inverse of splitText.
func joinText(text *string, binary []byte) []byte {
	if text != nil {
		return []byte(*text)
	}
	return binary
}
