// Package blockzstd compresses one buffer at a time with zstd, unless a sample shows that it is incompressible.
package blockzstd

import (
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// journal/block-compression.md has the measurements behind these values.
const (
	zstdWindowBytes         = 256 << 10
	maxRawBytes             = 1 << 30 // callers apply lower limits
	decoderSlackBytes       = 64      // lets the decoder use its faster, overshooting copies
	minSavingDivisor        = 8       // compression must save an eighth to be worth decompressing on every read
	minCompressedInputBytes = 256     // below this, the saving is too small to repay the setup
	entropySampleCount      = 1024
	maxEntropyBits          = 7.2 // per sampled byte; random 1 KB values with their batch headers measure about 7.6
)

var encoderPool = sync.Pool{New: func() any {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithEncoderCRC(false), zstd.WithWindowSize(zstdWindowBytes))
	if err != nil {
		panic(fmt.Sprintf("invalid zstd encoder options: %v", err))
	}
	return encoder
}}

var decoderPool = sync.Pool{New: func() any {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxRawBytes),
		zstd.WithDecodeAllCapLimit(true))
	if err != nil {
		panic(fmt.Sprintf("invalid zstd decoder options: %v", err))
	}
	return decoder
}}

// IsHighEntropy estimates the byte entropy of raw from evenly spaced samples.
func IsHighEntropy(raw []byte) bool {
	var counts [256]uint16
	stride, sampleCount := len(raw)/entropySampleCount|1, 0
	for position := 0; position < len(raw); position += stride {
		counts[raw[position]]++
		sampleCount++
	}
	entropyBits := 0.0
	for _, count := range counts {
		if count > 0 {
			probability := float64(count) / float64(sampleCount)
			entropyBits -= probability * math.Log2(probability)
		}
	}
	return entropyBits > maxEntropyBits
}

// AppendCompressed appends the zstd form of raw to destination and reports whether that is worth storing.
func AppendCompressed(destination, raw []byte) ([]byte, bool) {
	if len(raw) < minCompressedInputBytes || IsHighEntropy(raw) {
		return destination, false
	}
	encoder := encoderPool.Get().(*zstd.Encoder)
	defer encoderPool.Put(encoder)
	result := encoder.EncodeAll(raw, destination)
	return result, len(result)-len(destination) <= len(raw)-len(raw)/minSavingDivisor
}

// AppendDecompressed appends exactly rawBytes to destination.
func AppendDecompressed(destination, compressed []byte, rawBytes int) ([]byte, error) {
	decoder := decoderPool.Get().(*zstd.Decoder)
	defer decoderPool.Put(decoder)
	start := len(destination)
	destination = slices.Grow(destination, rawBytes+decoderSlackBytes)
	raw, err := decoder.DecodeAll(compressed, destination[start:start:start+rawBytes+decoderSlackBytes])
	if err != nil {
		return nil, fmt.Errorf("zstd: %w", err)
	}
	if len(raw) != rawBytes {
		return nil, fmt.Errorf("payload has %d bytes, expected %d", len(raw), rawBytes)
	}
	if rawBytes > 0 && &raw[0] != &destination[:start+1][start] {
		return append(destination, raw...), nil // the decoder reallocated
	}
	return destination[:start+rawBytes], nil
}
