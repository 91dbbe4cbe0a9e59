package buffers

import "unsafe"

// Prefetch asks the processor to load elements into its caches, and does not wait for that. Cache misses that are
// requested together overlap, whereas a loop whose branches depend on the data takes them one after another.
func Prefetch[T any](elements []T) {
	prefetchBytes(unsafe.Pointer(unsafe.SliceData(elements)), uintptr(len(elements))*unsafe.Sizeof(elements[0]))
}

// PrefetchValue is Prefetch for what pointer points to. It accepts nil.
func PrefetchValue[T any](pointer *T) {
	prefetchBytes(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer))
}
