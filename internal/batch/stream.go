package batch

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	"github.com/zeebo/xxh3"

	"pacelog/internal/memory"
)

const (
	// streamBufferBytes is the largest record that a recordStream parses in memory.
	streamBufferBytes = 64 << 10
	// maxStreamWindowBytes is the zstd window of libzstd's levels up to 19.
	maxStreamWindowBytes = 8 << 20
	// zstdHistorySlackBytes is what the decoder's history has beyond its window.
	zstdHistorySlackBytes = 1 << 20
)

// errNotStreamed leaves the verdict on a batch to the decompression of all its records.
var errNotStreamed = errors.New("the records cannot be read as a stream")

// streamedRecord replaces the slices of a parsedRecord. hash and checksum continue those of a fingerprinter.
type streamedRecord struct {
	size     int
	hash     uint64
	checksum uint32
}

// inspectRecords is scanRecords for a visit that needs no bytes of a record: key only tells whether it is null. A batch
// that expands past commonOutputBytes is read as a stream if possible. Only visit may add records to previous.
func (b Batch) inspectRecords(previous *fingerprinter, visit func(parsedRecord) bool) error {
	codec, compressed := b.getAttributes()&attributeCodec, b[HeaderBytes:]
	if codec == codecNone {
		return b.scanData(compressed, visit)
	}
	decoder, err := decompressorPools[0].decompressRecords(codec, compressed)
	visitedCount := 0
	if errors.Is(err, ErrTooLarge) {
		if visitedCount, err = b.streamRecords(previous, visit); !errors.Is(err, errNotStreamed) {
			return err
		}
		decoder, err = decompressorPools[1].decompressRecords(codec, compressed)
	}
	if err != nil {
		return err
	}
	defer decoder.release()
	return b.scanData(decoder.output, func(record parsedRecord) bool {
		visitedCount--
		return visitedCount >= 0 || visit(record)
	})
}

// streamRecords returns nil, errDecompressedTooLarge or errNotStreamed.
func (b Batch) streamRecords(previous *fingerprinter, visit func(parsedRecord) bool) (visitedCount int, err error) {
	reader, release, err := openStream(b.getAttributes()&attributeCodec, b[HeaderBytes:])
	if err != nil {
		return 0, errNotStreamed
	}
	defer release()
	limited := &io.LimitedReader{R: &stickyReader{reader: reader}, N: MaxDecompressedBytes + 1}
	s := recordStream{reader: bufio.NewReaderSize(limited, streamBufferBytes)}
	isStopped := false
	for ; visitedCount < b.GetRecordCount() && !isStopped; visitedCount++ {
		record, isValid := s.readRecord(previous)
		if !isValid {
			break
		}
		isStopped = !visit(record)
	}
	trailingBytes, err := io.Copy(io.Discard, s.reader)
	switch {
	case limited.N == 0:
		return visitedCount, errDecompressedTooLarge
	case err != nil || s.hasFailed || trailingBytes > 0 && !isStopped:
		if isStopped {
			visitedCount = b.GetRecordCount()
		}
		return visitedCount, errNotStreamed
	}
	return visitedCount, nil
}

// openStream reserves the decoder's memory in the pool of large batches. A snappy block may refer to all of its output.
func openStream(codec uint16, compressed []byte) (reader io.Reader, release func(), err error) {
	var header zstd.Header
	windowBytes := 0
	if codec == codecZstd {
		if err := header.Decode(compressed); err != nil {
			return nil, nil, err
		}
		if header.SingleSegment {
			header.WindowSize = header.FrameContentSize
		}
		windowBytes = int(min(max(header.WindowSize, zstd.MinWindowSize), MaxDecompressedBytes))
	}
	if codec == codecSnappy || windowBytes > maxStreamWindowBytes {
		return nil, nil, errNotStreamed
	}
	size := streamBufferBytes + getDecoderBytes(codec, compressed) + windowBytes + min(windowBytes, zstdHistorySlackBytes)
	reservation := decompressorPools[1].budget.Load().NewReservation(nil)
	if err := reservation.Resize(size); err != nil {
		reservation.Release()
		return nil, nil, err
	}
	memory.WaitForCollector(size)
	input, closeDecoder := bytes.NewReader(compressed), func() {}
	switch codec {
	case codecGzip:
		reader, err = gzip.NewReader(input)
	case codecLZ4:
		decoder := lz4.NewReader(input)
		reader, closeDecoder = decoder, func() { decoder.Reset(nil) }
	default:
		var decoder *zstd.Decoder
		if decoder, err = zstd.NewReader(input, zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(true),
			zstd.WithDecoderMaxWindow(uint64(windowBytes))); err == nil {
			reader, closeDecoder = decoder, decoder.Close
		}
	}
	if err != nil {
		reservation.Release()
		return nil, nil, err
	}
	return reader, func() { closeDecoder(); reservation.Release() }, nil
}

// stickyReader repeats the first error, at which decompressor.readStream stops. A decoder might continue after it.
type stickyReader struct {
	reader io.Reader
	err    error
}

func (r *stickyReader) Read(buffer []byte) (byteCount int, _ error) {
	if r.err == nil {
		byteCount, r.err = r.reader.Read(buffer)
	}
	return byteCount, r.err
}

// recordStream accepts the records that parsedRecord.parse does. An error or a malformed field sets hasFailed.
type recordStream struct {
	reader    *bufio.Reader
	hasFailed bool
	// The other fields describe a record above streamBufferBytes.
	remainingBytes int64
	hasher         *xxh3.Hasher // nil before its content
	checksum       uint32
}

// peekFields returns the next byteCount bytes, or fewer at the end of the stream.
func (s *recordStream) peekFields(byteCount int) fieldReader {
	data, err := s.reader.Peek(byteCount)
	s.hasFailed = s.hasFailed || err != nil && !errors.Is(err, io.EOF)
	return fieldReader{remaining: data}
}

// readRecord returns slices that are valid until its next call.
func (s *recordStream) readRecord(previous *fingerprinter) (record parsedRecord, isValid bool) {
	prefix := s.peekFields(binary.MaxVarintLen32)
	peekedBytes := len(prefix.remaining)
	bodyBytes := prefix.readVarint()
	size := peekedBytes - len(prefix.remaining) + int(bodyBytes)
	s.remainingBytes, s.hasher = int64(size), nil
	if s.hasFailed = s.hasFailed || prefix.hasFailed || bodyBytes <= 0; s.hasFailed {
		return record, false
	}
	if size <= streamBufferBytes {
		isParsed := record.parse(s.peekFields(size).remaining)
		s.skipBytes(int64(size))
		s.hasFailed = s.hasFailed || !isParsed
		return record, !s.hasFailed
	}
	s.skipBytes(int64(size) - bodyBytes + 1) // with the unused attributes byte
	record.timestampDelta = s.readNumber((*fieldReader).readVarlong)
	record.offsetDelta = s.readNumber((*fieldReader).readVarint)
	s.hasher, s.checksum = xxh3.NewSeed(previous.hash), previous.checksum
	if s.skipField() {
		record.key = []byte{}
	}
	s.skipField()
	record.headerCount = s.readNumber((*fieldReader).readVarint)
	for index := int64(0); index < record.headerCount && !s.hasFailed; index++ {
		if hasKey := s.skipField(); !hasKey {
			s.hasFailed = true
		}
		s.skipField()
	}
	s.hasFailed = s.hasFailed || record.headerCount < 0 || s.remainingBytes != 0
	record.streamed = &streamedRecord{size: size, hash: s.hasher.Sum64(), checksum: s.checksum}
	return record, !s.hasFailed
}

func (s *recordStream) readNumber(read func(*fieldReader) int64) int64 {
	fields := s.peekFields(binary.MaxVarintLen64)
	peekedBytes := len(fields.remaining)
	value := read(&fields)
	s.hasFailed = s.hasFailed || fields.hasFailed
	s.skipBytes(int64(peekedBytes - len(fields.remaining)))
	return value
}

// skipField returns false for a null field.
func (s *recordStream) skipField() bool {
	length := s.readNumber((*fieldReader).readVarint)
	if length != -1 {
		s.skipBytes(length)
	}
	return length != -1
}

func (s *recordStream) skipBytes(byteCount int64) {
	s.hasFailed = s.hasFailed || byteCount < 0 || byteCount > s.remainingBytes
	for byteCount > 0 && !s.hasFailed {
		data, err := s.reader.Peek(int(min(byteCount, streamBufferBytes)))
		if s.hasher != nil {
			_, _ = s.hasher.Write(data) // a hash returns no error
			s.checksum = crc32.Update(s.checksum, castagnoliTable, data)
		}
		_, _ = s.reader.Discard(len(data)) // they are buffered
		byteCount, s.remainingBytes, s.hasFailed = byteCount-int64(len(data)), s.remainingBytes-int64(len(data)), err != nil
	}
}
