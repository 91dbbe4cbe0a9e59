package httpapi

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/segmentio/asm/base64"

	"pacelog/internal/batch"
)

// getMaxJSONBytes bounds the output of appendRecordJSON, with the separator or event fields around it.
func getMaxJSONBytes(record *batch.Record) int {
	const recordSyntaxBytes, headerSyntaxBytes = 192, 48
	size := recordSyntaxBytes + getMaxFieldBytes(record.Key) + getMaxFieldBytes(record.Value)
	for _, header := range record.Headers {
		size += headerSyntaxBytes + getMaxFieldBytes([]byte(header.Key)) + getMaxFieldBytes(header.Value)
	}
	return size
}

// getMaxFieldBytes bounds a field as text or base64, except for padding. Only a large one is worth a scan.
func getMaxFieldBytes(field []byte) int {
	const minScannedBytes = 64 << 10
	if len(field) < minScannedBytes {
		return 2 * len(field)
	}
	textBytes := len(field)
	for _, character := range []byte(escapedCharacters) {
		textBytes += bytes.Count(field, []byte{character})
	}
	return max(textBytes, base64.StdEncoding.EncodedLen(len(field)))
}

// appendRecordJSON appends record as a JSON object on one line.
func appendRecordJSON(buffer []byte, record *batch.Record, forceBase64 bool) []byte {
	buffer = strconv.AppendInt(append(buffer, `{"offset":`...), record.Offset, 10)
	buffer = strconv.AppendInt(append(buffer, `,"timestamp_ms":`...), record.Timestamp, 10)
	buffer = appendField(append(buffer, `,"key`...), record.Key, forceBase64)
	buffer = appendField(append(buffer, `,"value`...), record.Value, forceBase64)
	if len(record.Headers) > 0 {
		buffer = append(buffer, `,"headers":[`...)
		for _, header := range record.Headers {
			buffer = appendField(append(buffer, `{"key`...), []byte(header.Key), forceBase64)
			buffer = appendField(append(buffer, `,"value`...), header.Value, forceBase64)
			buffer = append(buffer, "},"...)
		}
		buffer[len(buffer)-1] = ']'
	}
	return append(buffer, '}')
}

// appendField completes a member whose name is still open: with text if field is UTF-8, and otherwise
// with the suffix _base64 and that encoding.
func appendField(buffer, field []byte, forceBase64 bool) []byte {
	if !forceBase64 {
		if field == nil {
			return append(buffer, `":null`...)
		}
		if quoted, isText := appendText(append(buffer, `":`...), field); isText {
			return quoted
		}
	}
	if field == nil {
		return append(buffer, `_base64":null`...)
	}
	buffer = append(buffer, `_base64":"`...)
	start, size := len(buffer), base64.StdEncoding.EncodedLen(len(field))
	buffer = slices.Grow(buffer, size)[:start+size]
	base64.StdEncoding.Encode(buffer[start:], field)
	return append(buffer, '"')
}
