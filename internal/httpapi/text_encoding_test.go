package httpapi

import (
	"bytes"
	"slices"
	"testing"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/require"
)

func FuzzAppendTextEqualsJSONQuoting(f *testing.F) {
	for value := range 256 {
		f.Add([]byte{byte(value)}, uint8(1))
	}
	f.Add([]byte(`"`), uint8(255))
	f.Add([]byte("{\"a\":\"\u00e9\u2028\\\"}\r\n"), uint8(40))
	f.Add([]byte{}, uint8(0))
	f.Fuzz(func(t *testing.T, part []byte, repeatCount uint8) {
		field := append(bytes.Repeat([]byte("x"), int(repeatCount)), bytes.Repeat(part, int(repeatCount))...)
		hasControlByte := slices.ContainsFunc(field, func(value byte) bool { return value < ' ' && !bytes.ContainsRune([]byte("\n\r\t"), rune(value)) })
		actual, isText := appendText([]byte("prefix"), field)
		require.Equal(t, utf8.Valid(field) && !hasControlByte, isText)
		if isText {
			expected, err := jsontext.AppendQuote([]byte("prefix"), field)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}
