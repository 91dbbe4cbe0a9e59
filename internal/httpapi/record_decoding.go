package httpapi

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"pacelog/internal/batch"
)

var errTooManyRecords = fmt.Errorf("a batch holds at most %d records", maxBatchRecords)

// recordDecoder reads the body of a batch token by token, so that it stops at the first invalid record
// instead of allocating for all of them. jsontext refuses duplicate names and invalid Unicode, which
// encoding/json would silently alter.
type recordDecoder struct {
	*jsontext.Decoder
}

// decodeRecords decodes {"records": [...]}. Records without a key member get defaultKey.
func decodeRecords(body, defaultKey []byte) ([]batch.Record, *apiError) {
	decoder := recordDecoder{jsontext.NewDecoder(bytes.NewBuffer(bytes.TrimPrefix(body, []byte("\uFEFF"))))}
	var records []batch.Record
	err := decoder.visitMembers(func(name string) error {
		if name != "records" {
			return errors.New(`unknown member; expected "records"`)
		}
		return decoder.visitElements(func() error {
			if len(records) == maxBatchRecords {
				return errTooManyRecords
			}
			record, err := decoder.decodeRecord(defaultKey)
			records = append(records, record)
			return err
		})
	})
	switch {
	case errors.Is(err, errTooManyRecords):
		return nil, newError(errTooLarge, "%v", err)
	case err != nil:
		return nil, newError(errInvalid, "invalid batch at %s: %.256v", quoteInput(string(decoder.StackPointer())), err)
	case len(records) == 0:
		return nil, newError(errInvalid, `the batch is empty; expected {"records": [{"value": "..."}]}`)
	}
	if _, err := decoder.ReadToken(); err != io.EOF {
		return nil, newError(errInvalid, "the body continues after the batch")
	}
	return records, nil
}

func (d recordDecoder) decodeRecord(defaultKey []byte) (batch.Record, error) {
	record := batch.Record{Key: defaultKey, Timestamp: noTimestamp}
	var hasKey, hasValue bool
	err := d.visitMembers(func(name string) error {
		switch name {
		case "key", "key_base64":
			return d.decodeBytes(name, &record.Key, &hasKey)
		case "value", "value_base64":
			return d.decodeBytes(name, &record.Value, &hasValue)
		case "timestamp_ms":
			return d.decodeTimestamp(&record.Timestamp)
		case "headers":
			return d.visitElements(func() error {
				if len(record.Headers) == batch.MaxHeaderCount {
					return fmt.Errorf("a record holds at most %d headers", batch.MaxHeaderCount)
				}
				header, err := d.decodeHeader()
				record.Headers = append(record.Headers, header)
				return err
			})
		}
		return errors.New("unknown member; expected key, key_base64, value, value_base64, timestamp_ms or headers")
	})
	if err == nil && !hasValue {
		err = errors.New(`the record needs value or value_base64; a tombstone is "value": null`)
	}
	return record, err
}

func (d recordDecoder) decodeHeader() (batch.Header, error) {
	var key, value []byte
	var hasKey, hasValue bool
	err := d.visitMembers(func(name string) error {
		switch name {
		case "key", "key_base64":
			return d.decodeBytes(name, &key, &hasKey)
		case "value", "value_base64":
			return d.decodeBytes(name, &value, &hasValue)
		}
		return errors.New("unknown member; expected key, key_base64, value or value_base64")
	})
	if err == nil && (key == nil || !hasValue) {
		err = errors.New("the header needs a key and a value")
	}
	return batch.Header{Key: string(key), Value: value}, err
}

// decodeBytes reads a field in its text or base64 form. null gives nil, and "" an empty slice.
func (d recordDecoder) decodeBytes(name string, field *[]byte, isSet *bool) error {
	if *isSet {
		return errors.New("the field is given both as text and as base64")
	}
	*isSet = true
	value, err := d.ReadValue()
	switch {
	case err != nil:
		return err
	case value.Kind() == 'n':
		*field = nil
		return nil
	case value.Kind() != '"':
		return errors.New("expected a string or null; send a JSON document as a string")
	}
	text, isBase64 := []byte(value[1:len(value)-1]), strings.HasSuffix(name, "_base64") // ReadValue has validated it
	if bytes.IndexByte(text, '\\') >= 0 {
		text, err = jsontext.AppendUnquote(make([]byte, 0, len(value)), value)
	} else if !isBase64 {
		text = append([]byte{}, text...)
	}
	if *field = text; err == nil && isBase64 {
		*field, err = base64.StdEncoding.AppendDecode([]byte{}, text)
	}
	return err
}

func (d recordDecoder) decodeTimestamp(timestamp *int64) error {
	value, err := d.ReadValue()
	if err != nil {
		return err
	}
	if *timestamp, err = strconv.ParseInt(string(value), 10, 64); err != nil || *timestamp < 0 {
		return fmt.Errorf("expected Unix milliseconds as a non-negative integer, not %s", quoteInput(string(value)))
	}
	return nil
}

func (d recordDecoder) visitMembers(decodeValue func(name string) error) error {
	return d.visitContainer('{', '}', func() error {
		name, err := d.ReadToken()
		if err != nil {
			return err
		}
		return decodeValue(name.String())
	})
}

func (d recordDecoder) visitElements(decodeElement func() error) error {
	return d.visitContainer('[', ']', decodeElement)
}

func (d recordDecoder) visitContainer(opening, closing jsontext.Kind, decodeEntry func() error) error {
	token, err := d.ReadToken()
	if err == nil && token.Kind() != opening {
		err = fmt.Errorf("expected %v, not %v", opening, token.Kind())
	}
	for err == nil && d.PeekKind() != closing {
		err = decodeEntry()
	}
	if err == nil {
		_, err = d.ReadToken()
	}
	return err
}
