package batch

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy/xerial"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
)

// CodecCount is the number of Kafka's codecs, which are numbered from 0: none, gzip, snappy, LZ4 and zstd.
const CodecCount = codecZstd + 1

const zstdWindowBytes = 2 << 20 // that of libzstd's default level

type streamWriter interface {
	io.WriteCloser
	Reset(io.Writer)
}

var gzipWriterPool = sync.Pool{New: func() any { return gzip.NewWriter(nil) }}

var lz4WriterPool = sync.Pool{New: func() any {
	writer := lz4.NewWriter(nil)
	if err := writer.Apply(lz4.BlockSizeOption(lz4.Block64Kb), lz4.ChecksumOption(false)); err != nil {
		panic(fmt.Sprintf("invalid LZ4 writer options: %v", err))
	}
	return writer
}}

var zstdWriterPool = sync.Pool{New: func() any {
	writer, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false),
		zstd.WithWindowSize(zstdWindowBytes), zstd.WithLowerEncoderMem(true))
	if err != nil {
		panic(fmt.Sprintf("invalid zstd encoder options: %v", err))
	}
	return writer
}}

// Compress returns the uncompressed batch b in a codec below CodecCount.
func (b Batch) Compress(codec uint16) (Batch, error) {
	compressed, err := appendCompressed(slices.Clone(b[:HeaderBytes]), b[HeaderBytes:], codec)
	if err != nil {
		return nil, err
	}
	Batch(compressed).setCodec(codec)
	Batch(compressed).finishHeader(b.GetRecordCount(), b.GetMaxTimestamp())
	return compressed, nil
}

// Decompress returns an uncompressed copy of a client's compressed batch, or b itself if the copy would exceed
// commonOutputBytes or mayAllocate refuses its size. It checks the header and the checksum of b, so that Validate need only see the result.
func (b Batch) Decompress(mayAllocate func(size int) bool) (Batch, error) {
	if err := b.validateHeader(b.IsTransactional()); err != nil {
		return nil, err
	}
	decoder, err := decompressorPools[0].decompressRecords(b.getAttributes()&attributeCodec, b[HeaderBytes:])
	if errors.Is(err, ErrTooLarge) {
		return b, nil
	}
	if err != nil {
		return nil, err
	}
	defer decoder.release()
	if !mayAllocate(HeaderBytes + len(decoder.output)) {
		return b, nil
	}
	plain := slices.Concat(b[:HeaderBytes], decoder.output)
	plain.setCodec(codecNone)
	plain.finishHeader(b.GetRecordCount(), b.GetMaxTimestamp())
	return plain, nil
}

func (b Batch) setCodec(codec uint16) {
	binary.BigEndian.PutUint16(b[attributesPosition:], b.getAttributes()&^attributeCodec|codec)
}

// appendCompressed appends records in the framing that Kafka's brokers write, which every client reads.
func appendCompressed(destination, records []byte, codec uint16) ([]byte, error) {
	switch codec {
	case codecNone:
		return append(destination, records...), nil
	case codecGzip:
		return appendStream(destination, records, &gzipWriterPool)
	case codecSnappy:
		return append(destination, xerial.EncodeBetter(nil, records)...), nil
	case codecLZ4:
		return appendStream(destination, records, &lz4WriterPool)
	case codecZstd:
		writer := zstdWriterPool.Get().(*zstd.Encoder)
		defer zstdWriterPool.Put(writer)
		return writer.EncodeAll(records, destination), nil
	}
	return nil, fmt.Errorf("%w: unknown compression codec %d", ErrUnsupported, codec)
}

func appendStream(destination, records []byte, pool *sync.Pool) ([]byte, error) {
	writer, output := pool.Get().(streamWriter), bytes.NewBuffer(destination)
	writer.Reset(output)
	_, err := writer.Write(records)
	err = errors.Join(err, writer.Close())
	writer.Reset(io.Discard) // the pool must not retain output
	pool.Put(writer)
	return output.Bytes(), err
}
