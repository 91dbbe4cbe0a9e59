package segment

import (
	"sync"

	"pacelog/internal/storage/vfs"
)

const (
	pooledBufferBytes = 1 << 20
	minPooledBytes    = 32 << 10 // a smaller buffer costs less to allocate than a pool miss does
)

type pooledBuffer struct{ bytes []byte }

var bufferPool = sync.Pool{New: func() any { return &pooledBuffer{vfs.NewUninitializedBuffer(pooledBufferBytes)} }}

// acquireBuffer returns an aligned buffer of at least size bytes, with arbitrary content.
func acquireBuffer(size int) *pooledBuffer {
	if size < minPooledBytes || size > pooledBufferBytes {
		return &pooledBuffer{vfs.NewUninitializedBuffer(size)}
	}
	return bufferPool.Get().(*pooledBuffer)
}

func (b *pooledBuffer) release() {
	if len(b.bytes) == pooledBufferBytes {
		bufferPool.Put(b)
	}
}
