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
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
)

const (
	codecNone = iota
	codecGzip
	codecSnappy
	codecLZ4
	codecZstd
)

const (
	maxPooledBufferBytes = 2 << 20 // a rare large batch must not pin its buffer in the pool
	xerialMagic          = "\x82SNAPPY\x00"
	xerialHeaderBytes    = 16 // the magic and two version numbers
	maxSnappyExpansion   = 32 // a 3-byte copy element yields at most 64 bytes
)

var errDecompressedTooLarge = fmt.Errorf("%w: records exceed %d bytes when decompressed", ErrTooLarge, MaxDecompressedBytes)

// decompressor holds the reusable state of every codec.
type decompressor struct {
	input      bytes.Reader
	output     []byte
	gzipReader gzip.Reader
	lz4Reader  *lz4.Reader
	zstdReader *zstd.Decoder
}

var decompressorPool = sync.Pool{New: func() any {
	zstdReader, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1),
		zstd.WithDecoderMaxMemory(MaxDecompressedBytes))
	if err != nil {
		panic(fmt.Sprintf("invalid zstd decoder options: %v", err))
	}
	return &decompressor{lz4Reader: lz4.NewReader(nil), zstdReader: zstdReader}
}}

func (d *decompressor) release() {
	d.input.Reset(nil)
	if cap(d.output) > maxPooledBufferBytes {
		d.output = nil
	}
	decompressorPool.Put(d)
}

// decompress returns at most MaxDecompressedBytes, valid until release.
func (d *decompressor) decompress(codec uint16, compressed []byte) ([]byte, error) {
	d.input.Reset(compressed)
	d.output = d.output[:0]
	var err error
	switch codec {
	case codecGzip:
		if err = d.gzipReader.Reset(&d.input); err == nil {
			err = d.readStream(&d.gzipReader)
		}
	case codecSnappy:
		err = d.readSnappy(compressed)
	case codecLZ4:
		d.lz4Reader.Reset(&d.input)
		err = d.readStream(d.lz4Reader)
	case codecZstd:
		if d.output, err = d.zstdReader.DecodeAll(compressed, d.output); errors.Is(err, zstd.ErrDecoderSizeExceeded) {
			err = errDecompressedTooLarge
		}
	default:
		return nil, fmt.Errorf("%w: unknown compression codec %d", ErrUnsupported, codec)
	}
	if err != nil && !errors.Is(err, ErrTooLarge) {
		err = fmt.Errorf("%w: decompression with codec %d failed: %w", ErrInvalidRecord, codec, err)
	}
	return d.output, err
}

func (d *decompressor) readStream(reader io.Reader) error {
	buffer := bytes.NewBuffer(d.output)
	size, err := buffer.ReadFrom(io.LimitReader(reader, MaxDecompressedBytes+1))
	d.output = buffer.Bytes()
	if size > MaxDecompressedBytes {
		return errDecompressedTooLarge
	}
	return err
}

// readSnappy accepts one raw block (librdkafka, franz-go) or xerial framing (Java).
func (d *decompressor) readSnappy(compressed []byte) error {
	if len(compressed) < xerialHeaderBytes || string(compressed[:len(xerialMagic)]) != xerialMagic {
		return d.readSnappyBlock(compressed)
	}
	for frames := compressed[xerialHeaderBytes:]; len(frames) > 0; {
		if len(frames) < 4 || int(binary.BigEndian.Uint32(frames)) > len(frames)-4 {
			return fmt.Errorf("xerial frame is truncated at %d bytes", len(frames))
		}
		frameEnd := 4 + int(binary.BigEndian.Uint32(frames))
		if err := d.readSnappyBlock(frames[4:frameEnd]); err != nil {
			return err
		}
		frames = frames[frameEnd:]
	}
	return nil
}

func (d *decompressor) readSnappyBlock(block []byte) error {
	size, err := snappy.DecodedLen(block)
	start := len(d.output)
	switch {
	case err != nil:
		return err
	case size > MaxDecompressedBytes-start:
		return errDecompressedTooLarge
	case size > len(block)*maxSnappyExpansion:
		return fmt.Errorf("snappy block of %d bytes declares %d", len(block), size)
	}
	d.output = slices.Grow(d.output, size)[:start+size]
	_, err = snappy.DecodeStrict(d.output[start:], block)
	return err
}
