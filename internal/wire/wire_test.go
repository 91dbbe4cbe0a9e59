package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzRoundTrip(f *testing.F) {
	f.Add(uint64(1)<<63, int64(-1)<<63, []byte("value"), true)
	f.Fuzz(func(t *testing.T, unsigned uint64, signed int64, data []byte, flag bool) {
		var w Writer
		w.PutUint(unsigned)
		w.PutInt(signed)
		w.PutBytes(data)
		w.PutBool(flag)
		r := Reader{Buffer: w.Buffer}
		require.Equal(t, []any{unsigned, signed, string(data), flag}, []any{r.GetUint(), r.GetInt(), r.GetString(), r.GetBool()})
		require.NoError(t, r.Err)

		truncated := Reader{Buffer: w.Buffer[:len(w.Buffer)-1]}
		_, _, _, _ = truncated.GetUint(), truncated.GetInt(), truncated.GetBytes(), truncated.GetBool()
		require.ErrorIs(t, truncated.Err, ErrMalformed)
	})
}

func TestCountCannotExceedTheInput(t *testing.T) {
	var w Writer
	w.PutUint(1 << 40)
	r := Reader{Buffer: w.Buffer}
	require.Zero(t, r.GetCount())
	require.ErrorIs(t, r.Err, ErrMalformed)
}
