package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTaggedFields(t *testing.T) {
	var w Writer
	w.PutField(1, func(field *Writer) { field.PutInt(-7) })
	w.PutField(2, func(*Writer) {})
	w.PutField(300, func(field *Writer) { field.PutString("unknown") })
	w.PutField(4, func(field *Writer) { field.PutInt(9) })
	decode := func(encoded []byte, refusesUnknownTags bool) (map[uint64]int64, error) {
		r, values := Reader{Buffer: encoded}, map[uint64]int64{}
		for tag, field := range r.GetFields() {
			if tag < 300 {
				values[tag] = field.GetInt()
			} else if refusesUnknownTags {
				field.Fail()
			}
		}
		return values, r.Err
	}
	values, err := decode(w.Buffer, false)
	require.NoError(t, err)
	require.Equal(t, map[uint64]int64{1: -7, 4: 9}, values)

	_, err = decode(w.Buffer, true)
	require.ErrorIs(t, err, ErrMalformed)
	_, err = decode(w.Buffer[:len(w.Buffer)-1], false)
	require.ErrorIs(t, err, ErrMalformed)
}
