//go:build !amd64 && !arm64

package buffers

import "unsafe"

func prefetchBytes(unsafe.Pointer, uintptr) {}
