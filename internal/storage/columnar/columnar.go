// Package columnar compresses concatenated Kafka record batches without loss, by splitting them into columns.
//
// Batch and record headers become columns of differences from a prediction (batch_encoder.go). Values are parsed
// with a schema that is inferred from the block itself (schema.go), as JSON, as protobuf or as opaque bytes. Each
// column selects a predictor (column_encoder.go), and its residuals are bit-packed or entropy-coded (sequence.go).
// The schema and the strings that have no structure form the text, which goes through zstd.
//
// An encoding depends on nothing outside itself. docs/contributing/formats.md has the layout, and
// journal/columnar-blocks.md the measurements.
package columnar

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"pacelog/internal/buffers"
)

const (
	// MaxRawBytes is the largest input. The decoder's memory is proportional to the raw size.
	MaxRawBytes = 2 << 20
	// SlackBytes is the capacity beyond its result that AppendDecoded may overwrite.
	SlackBytes = 192

	checksumBytes = 8
	// inputPaddingBytes beyond its input are loaded and ignored by the encoder, which copies input without that capacity.
	inputPaddingBytes = 64
	// maxPooledCount bounds the samples and strings for which a pooled encoder or decoder keeps capacity.
	maxPooledCount = 1 << 19
)

var (
	// ErrUnsupported reports input that is not a sequence of complete batches of at most MaxRawBytes in all.
	ErrUnsupported = errors.New("input is not supported by the columnar codec")
	// ErrVerification reports an encoding that does not reproduce its input: either a batch has a wrong
	// CRC, or the codec has a defect.
	ErrVerification = errors.New("columnar encoding does not reproduce its input")
	// ErrMalformed reports input that AppendEncoded did not produce.
	ErrMalformed = errors.New("malformed columnar encoding")
)

var (
	encoderPool = sync.Pool{New: func() any { return newEncoder() }}
	decoderPool = sync.Pool{New: func() any { return new(decoder) }}
)

// Limit lets an encoding cover only a prefix of its input. The zero Limit covers all of it.
type Limit struct {
	Ends         []int // ascending batch boundaries inside the input at which the encoding may end
	EncodedBytes int   // it ends if the batches up to the next boundary would probably take it beyond this size
}

// AppendEncoded appends the encoding of the concatenated batches raw[:rawBytes] to destination. It succeeds only
// after it has decoded the result and compared it with them. Equal inputs have equal encodings.
func AppendEncoded(destination, raw []byte, limit Limit) (result []byte, rawBytes int, err error) {
	err = useEncoder(raw, func(e *encoder) (err error) {
		if rawBytes, err = e.addBatches(raw, limit); err == nil {
			result, err = e.appendBody(destination, rawBytes)
		}
		if err != nil {
			return err
		}
		return e.verifyEncoding(result[len(destination):], raw[:rawBytes])
	})
	if err != nil {
		return nil, 0, err
	}
	return binary.LittleEndian.AppendUint64(result, xxh3.Hash(raw[:rawBytes])), rawBytes, nil
}

// useEncoder calls encode with an empty encoder, unless raw is too large for one.
func useEncoder(raw []byte, encode func(*encoder) error) (err error) {
	if len(raw) > MaxRawBytes {
		return fmt.Errorf("%w: size is %d bytes, limit %d", ErrUnsupported, len(raw), MaxRawBytes)
	}
	// Every replica encodes the same committed batches, again after each restart, so a panic would stop them all.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: panic: %v", ErrVerification, cause)
		}
	}()
	e := encoderPool.Get().(*encoder)
	err = encode(e)
	if e.reset() <= maxPooledCount {
		encoderPool.Put(e)
	}
	return err
}

func (e *encoder) verifyEncoding(body, raw []byte) (err error) {
	if e.decoded, err = appendDecodedBody(e.decoded[:0], body, len(raw)); err != nil {
		return fmt.Errorf("%w: %w", ErrVerification, err)
	}
	if !bytes.Equal(e.decoded, raw) {
		return ErrVerification
	}
	return nil
}

// AppendDecoded appends the rawBytes bytes that encoded was made from to destination.
func AppendDecoded(destination, encoded []byte, rawBytes int) ([]byte, error) {
	bodyBytes := len(encoded) - checksumBytes
	if bodyBytes < 0 || rawBytes < 0 || rawBytes > MaxRawBytes {
		return nil, fmt.Errorf("%w: %d encoded bytes for %d raw bytes", ErrMalformed, len(encoded), rawBytes)
	}
	result, err := appendDecodedBody(destination, encoded[:bodyBytes], rawBytes)
	if err != nil {
		return nil, err
	}
	// The decoder computes each batch's CRC from its own output, so only this checksum can reveal a wrong output.
	actual, expected := xxh3.Hash(result[len(destination):]), binary.LittleEndian.Uint64(encoded[bodyBytes:])
	if actual != expected {
		return nil, fmt.Errorf("%w: checksum of the output is %#016x, expected %#016x", ErrMalformed, actual, expected)
	}
	return result, nil
}

func appendDecodedBody(destination, body []byte, rawBytes int) ([]byte, error) {
	start := len(destination)
	destination = buffers.Grow(destination, rawBytes+SlackBytes)
	d := decoderPool.Get().(*decoder)
	err := d.decode(destination[start:start+rawBytes+SlackBytes], body)
	if d.reset() <= maxPooledCount {
		decoderPool.Put(d)
	}
	if err != nil {
		return nil, err
	}
	return destination[:start+rawBytes], nil
}

// getValueLimit bounds the column values, and separately the edges visited and the text bytes, of one encoding.
func getValueLimit(rawBytes int) int { return 2*rawBytes + 1024 }

// resize returns a slice of count elements with arbitrary content, in the array of buffer if they fit.
func resize[T any](buffer []T, count int) []T { return slices.Grow(buffer[:0], count)[:count] }
