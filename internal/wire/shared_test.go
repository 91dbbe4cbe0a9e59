package wire

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSharingWriterHasTheContentOfACopyingOne(t *testing.T) {
	sharing, copying := Writer{SharesValues: true}, Writer{}
	marks, sizes := []Mark{{}}, []int{0}
	large := bytes.Repeat([]byte("large"), MinSharedBytes)
	for _, value := range [][]byte{large, large[:MinSharedBytes], []byte("small"), large[:MinSharedBytes-1], large} {
		sharing.PutImmutableBytes(value)
		copying.PutImmutableBytes(value)
		require.Equal(t, copying.GetPosition(), sharing.GetPosition())
		marks, sizes = append(marks, sharing.GetMark()), append(sizes, len(copying.Buffer))
	}
	require.Same(t, &large[0], &sharing.AppendParts(nil)[1][0], "a large value is not copied")
	require.Len(t, sharing.AppendParts(nil), 7)

	for start := range marks {
		for end := start; end < len(marks); end++ {
			target := Writer{Buffer: []byte("prefix")}
			target.PutRange(&sharing, marks[start], marks[end])
			expected := append([]byte("prefix"), copying.Buffer[sizes[start]:sizes[end]]...)
			require.Equal(t, expected, bytes.Join(target.AppendParts(nil), nil), "values %d to %d", start, end)
			require.Len(t, expected, target.GetSize())
		}
	}
	sharing.Reset()
	require.Zero(t, sharing.GetSize())
	require.Empty(t, bytes.Join(sharing.AppendParts(nil), nil))
}
