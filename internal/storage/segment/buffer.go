package segment

import (
	"sync"

	"pacelog/internal/storage/vfs"
)

const (
	pooledBufferBytes = 1 << 20
	// smallBufferBytes has a pool of its own, because a miss in the other costs more than such a request. The sync of a quiet
	// replica needs five of them.
	smallBufferBytes = 32 << 10
)

type pooledBuffer struct{ bytes []byte }

var (
	bufferPool      = sync.Pool{New: func() any { return &pooledBuffer{vfs.NewUninitializedBuffer(pooledBufferBytes)} }}
	smallBufferPool = sync.Pool{New: func() any { return &pooledBuffer{vfs.NewUninitializedBuffer(smallBufferBytes)} }}
)

// acquireBuffer returns an aligned buffer of at least size bytes, with arbitrary content.
func acquireBuffer(size int) *pooledBuffer {
	if size <= smallBufferBytes {
		return smallBufferPool.Get().(*pooledBuffer)
	}
	if size > pooledBufferBytes {
		return &pooledBuffer{vfs.NewUninitializedBuffer(size)}
	}
	return bufferPool.Get().(*pooledBuffer)
}

func (b *pooledBuffer) release() {
	switch len(b.bytes) {
	case smallBufferBytes:
		smallBufferPool.Put(b)
	case pooledBufferBytes:
		bufferPool.Put(b)
	}
}
