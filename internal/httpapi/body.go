package httpapi

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"

	"github.com/klauspost/compress/gzip"

	"pacelog/internal/batch"
	"pacelog/internal/memory"
)

// gzipDecoderBytes covers the window and the tables of a gzip reader.
const gzipDecoderBytes = 48 << 10

// bodyFormat is how an append's body holds its records.
type bodyFormat struct {
	maxBytes      int // applies before and after decompression
	decodeRecords func(body, defaultKey []byte) ([]batch.Record, *apiError)
	// estimateBytes bounds a body, its decoded records, and the batch that is built from them and forwarded.
	estimateBytes func(bodyBytes int) int
}

var (
	valueFormat = bodyFormat{
		maxBytes: batch.MaxBytes,
		decodeRecords: func(body, key []byte) ([]batch.Record, *apiError) {
			return []batch.Record{{Key: key, Value: body, Timestamp: noTimestamp}}, nil
		},
		estimateBytes: func(bodyBytes int) int { return 3 * bodyBytes },
	}
	jsonFormat = bodyFormat{
		maxBytes:      maxBatchBodyBytes,
		decodeRecords: decodeRecords,
		estimateBytes: func(bodyBytes int) int {
			const minRecordBytes, decodedRecordBytes = len(`{"value":""},`), 160
			return 4*bodyBytes + decodedRecordBytes*min(bodyBytes/minRecordBytes, maxBatchRecords)
		},
	}
)

// bodyReader limits the silence within a body, not its duration.
type bodyReader struct {
	body     io.Reader
	exchange *exchange
}

func (r bodyReader) Read(buffer []byte) (int, error) {
	if err := r.exchange.extendDeadline(false); err != nil {
		return 0, err
	}
	return r.body.Read(buffer)
}

// readBody returns the decompressed body. The reservation then covers format.estimateBytes of it.
func (e *exchange) readBody(r *http.Request, format *bodyFormat) ([]byte, *apiError) {
	upload := memory.Upload{Size: int(r.ContentLength), OverheadBytes: requestOverheadBytes}
	if r.ContentLength < 0 {
		upload.Size, upload.IsSizeLimit = format.maxBytes, true
	} else if r.ContentLength > int64(format.maxBytes) {
		return nil, newError(errTooLarge, "the body has %d bytes; the limit is %d", r.ContentLength, format.maxBytes)
	}
	maxBodyBytes, isCompressed := upload.Size, false
	switch encoding := strings.Join(r.Header.Values("Content-Encoding"), ", "); strings.ToLower(encoding) {
	case "", "identity":
	case "gzip", "x-gzip":
		maxBodyBytes, isCompressed = format.maxBytes, true
		upload.OverheadBytes += gzipDecoderBytes
	default:
		return nil, newError(errContentEncoding, "Content-Encoding %s is not supported; expected gzip or identity", quoteInput(encoding))
	}
	upload.ClaimBytes = format.estimateBytes(maxBodyBytes) + requestOverheadBytes

	e.BeginUpload(upload.Size)
	body, err := e.Receive(bodyReader{r.Body, e}, upload)
	switch {
	case errors.Is(err, memory.ErrTooLarge):
		return nil, newError(errTooLarge, "the body exceeds the limit of %d bytes", format.maxBytes)
	case errors.Is(err, memory.ErrExhausted) || errors.Is(err, memory.ErrRevoked):
		return nil, convertMemoryError(err)
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil, newError(errRequestTimeout, "the body stalled after %d bytes", len(body))
	case err != nil:
		return nil, newError(errInvalid, "the body ended after %d bytes: %v", len(body), err)
	case isCompressed:
		return e.decompressBody(body, format)
	}
	return body, e.reserveBytes(format.estimateBytes(len(body)))
}

// decompressBody makes two passes. The first stores nothing, and finds the size to reserve: the one in a gzip
// trailer is the client's claim, and covers only the last member.
func (e *exchange) decompressBody(compressed []byte, format *bodyFormat) ([]byte, *apiError) {
	var size int64
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err == nil {
		size, err = io.Copy(io.Discard, io.LimitReader(reader, int64(format.maxBytes)+1))
	}
	if err != nil {
		return nil, newError(errInvalid, "Content-Encoding is gzip, but the body cannot be decompressed: %v", err)
	}
	if size > int64(format.maxBytes) {
		return nil, newError(errTooLarge, "the decompressed body exceeds the limit of %d bytes", format.maxBytes)
	}
	if failure := e.reserveBytes(max(format.estimateBytes(int(size)), cap(compressed)+gzipDecoderBytes+int(size))); failure != nil {
		return nil, failure
	}
	body := make([]byte, size)
	if err = reader.Reset(bytes.NewReader(compressed)); err == nil {
		_, err = io.ReadFull(reader, body)
	}
	if err != nil {
		return nil, newError(errInternal, "decompress the body again: %v", err)
	}
	return body, nil
}
