package buffers

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBuffersAreDistinctAndWritable(t *testing.T) {
	t.Parallel()
	var allocated [][]byte
	for index, size := range []int{0, 1, minUninitializedBytes - 1, minUninitializedBytes, minUninitializedBytes, 1<<20 + 1} {
		buffer := NewUninitialized(size)
		require.Len(t, buffer, size)
		require.Equal(t, size, cap(buffer))
		for position := range buffer {
			buffer[position] = byte(index)
		}
		allocated = append(allocated, buffer)
		runtime.GC()
	}
	for index, buffer := range allocated {
		for _, value := range buffer {
			if value != byte(index) {
				t.Fatalf("buffer %d has the value %d", index, value)
			}
		}
	}
}

func TestGrowKeepsTheContent(t *testing.T) {
	t.Parallel()
	grown := Grow([]byte("abc"), minUninitializedBytes)
	require.Equal(t, "abc", string(grown))
	require.GreaterOrEqual(t, cap(grown), 3+minUninitializedBytes)
	require.Same(t, &grown[0], &Grow(grown, minUninitializedBytes)[0])
}
