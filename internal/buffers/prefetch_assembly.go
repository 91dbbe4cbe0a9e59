//go:build amd64 || arm64

package buffers

import "unsafe"

//go:noescape
func prefetchBytes(start unsafe.Pointer, byteCount uintptr)
