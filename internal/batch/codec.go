package batch

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"weak"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"

	"pacelog/internal/memory"
)

const (
	codecNone = iota
	codecGzip
	codecSnappy
	codecLZ4
	codecZstd
)

const (
	// maxZstdWindowBytes is the most that the reference encoder declares. No window is allocated.
	maxZstdWindowBytes = 1 << 31
	xerialMagic        = "\x82SNAPPY\x00"
	xerialHeaderBytes  = 16 // the magic and two version numbers
	maxSnappyExpansion = 32 // a 3-byte copy element yields at most 64 bytes
)

var codecNames = [...]string{codecGzip: "gzip", codecSnappy: "snappy", codecLZ4: "lz4", codecZstd: "zstd"}

var errDecompressedTooLarge = fmt.Errorf("%w: records exceed %d bytes when decompressed", ErrTooLarge, MaxDecompressedBytes)

// decompressor holds the reusable state of every codec.
type decompressor struct {
	input      bytes.Reader
	output     []byte // never reallocated
	gzipReader gzip.Reader
	lz4Reader  *lz4.Reader
	zstdReader *zstd.Decoder

	pool        *decompressorPool
	reservation memory.Reservation
	weakSelf    weak.Pointer[decompressor]
}

func newDecompressor(pool *decompressorPool) *decompressor {
	zstdReader, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true),
		zstd.WithDecoderMaxMemory(maxZstdWindowBytes), zstd.WithDecoderMaxWindow(maxZstdWindowBytes))
	if err != nil {
		panic(fmt.Sprintf("invalid zstd decoder options: %v", err))
	}
	d := &decompressor{output: make([]byte, 0, pool.outputBytes), lz4Reader: lz4.NewReader(nil), zstdReader: zstdReader, pool: pool}
	d.weakSelf = weak.Make(d)
	return d
}

// decompress sets d.output. It returns ErrTooLarge if the records exceed the capacity of d.output.
func (d *decompressor) decompress(codec uint16, compressed []byte) error {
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
		d.lz4Reader.Reset(nil) // releases its block buffers
	case codecZstd:
		var output []byte
		if output, err = d.zstdReader.DecodeAll(compressed, d.output); err == nil {
			d.output = output
		} else if errors.Is(err, zstd.ErrDecoderSizeExceeded) {
			err = errDecompressedTooLarge
		}
	default:
		return fmt.Errorf("%w: unknown compression codec %d", ErrUnsupported, codec)
	}
	if err != nil && !errors.Is(err, ErrTooLarge) {
		err = fmt.Errorf("%w: %s decompression failed: %w", ErrInvalidRecord, codecNames[codec], err)
	}
	return err
}

func (d *decompressor) readStream(reader io.Reader) error {
	var err error
	for err == nil && len(d.output) < cap(d.output) {
		var byteCount int
		byteCount, err = reader.Read(d.output[len(d.output):cap(d.output)])
		d.output = d.output[:len(d.output)+byteCount]
	}
	if err == nil {
		if _, err = io.ReadFull(reader, make([]byte, 1)); err == nil {
			return errDecompressedTooLarge
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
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
	case size > cap(d.output)-start:
		return errDecompressedTooLarge
	case size > len(block)*maxSnappyExpansion:
		return fmt.Errorf("snappy block of %d bytes declares %d", len(block), size)
	}
	d.output = d.output[:start+size]
	_, err = snappy.DecodeStrict(d.output[start:], block)
	return err
}
