package cli

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"pacelog/internal/api"
)

func readAllLines(input io.Reader) (map[int]string, error) {
	lines := map[int]string{}
	for reader := newLineReader(input); ; {
		line, err := reader.readLine()
		if err == io.EOF {
			return lines, nil
		} else if err != nil {
			return lines, err
		}
		lines[reader.lineNumber] = string(line)
	}
}

func TestLineReaderAcceptsSavedForms(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("é 1\r\n\r\n b\r\n")
	require.NoError(t, err)
	for name, content := range map[string]string{
		"LF":               "é 1\n\n b\n",
		"CRLF":             "é 1\r\n\r\n b\r\n",
		"CR":               "é 1\r\r b\r",
		"no final newline": "é 1\n \t\n b",
		"byte order marks": "\ufeffé 1\n\n\ufeff b\n\n\n",
		"UTF-16":           utf16,
	} {
		for _, input := range []io.Reader{strings.NewReader(content), iotest.OneByteReader(strings.NewReader(content))} {
			lines, err := readAllLines(input)
			require.NoError(t, err, name)
			require.Equal(t, map[int]string{1: "é 1", 3: " b"}, lines, name)
		}
	}
}

func TestLineReaderRefusesBinaryAndOversizedLines(t *testing.T) {
	_, err := readAllLines(strings.NewReader("a\x00b\x00"))
	require.ErrorIs(t, err, errBinaryLine)
	lines, err := readAllLines(strings.NewReader("a\n" + strings.Repeat("x", maxLineBytes+10)))
	require.ErrorContains(t, err, "longer than")
	require.Equal(t, map[int]string{1: "a"}, lines)
}

func TestLineReaderDropsALineThatAReadErrorCutShort(t *testing.T) {
	lines, err := readAllLines(io.MultiReader(strings.NewReader("whole\nhal"), iotest.ErrReader(io.ErrClosedPipe)))
	require.ErrorIs(t, err, io.ErrClosedPipe)
	require.Equal(t, map[int]string{1: "whole"}, lines)
}

func TestExtractKey(t *testing.T) {
	for _, test := range []struct{ field, line, key, err string }{
		{field: "id", line: `{"id":"caf\u00e9"}`, key: "café"},
		{field: "id", line: `{"id":12345678901234567890}`, key: "12345678901234567890"},
		{field: "truck.id", line: `{"id":1,"truck":{"id":2}}`, key: "2"},
		{field: "i*", line: `{"id":1}`, err: `has no field "i*"`},
		{field: "id", line: `{"id":null}`, err: `has null in field "id"`},
		{field: "id", line: `{"id":""}`, err: `has "" in field "id"`},
		{field: "id", line: `[{"id":1}]`, err: `has no field "id"`},
	} {
		key, err := newKeyField(test.field).extractKey([]byte(test.line))
		if test.err == "" {
			require.NoError(t, err)
			require.Equal(t, test.key, string(key))
		} else {
			require.ErrorContains(t, err, test.err)
		}
	}
}

func TestReadLogins(t *testing.T) {
	expected := []api.Login{{Name: "a", Password: "x,1"}, {Name: "b", Password: "y;2"}}
	for _, content := range []string{
		"name,password\na,\"x,1\"\nb,y;2\n",
		"\ufeffName;Password\r\na;x,1\r\n;\r\nb;\"y;2\"",
		"user\tpassword\t\na\tx,1\t\nb\ty;2\t\n",
		`{"name":"a","password":"x,1"}` + "\n" + `{"password":"y;2","name":"b"}`,
	} {
		logins, err := readLogins(strings.NewReader(content))
		require.NoError(t, err, content)
		require.Equal(t, expected, logins, content)
	}
	for content, message := range map[string]string{
		"":                         "lists no user",
		"a,secret1\n\na,secret1":   "line 4 repeats the user of line 2",
		"a,secret,admin":           "line 2 does not have exactly two",
		"a secret":                 "line 2 does not have exactly two",
		"a, secret":                "line 2 has spaces around the password",
		"password,id\nsecret,a":    "line 2 is a header with other columns",
		"a,secret1\nsecret!,b":     "line 3 has an invalid name",
		"a,secret1\nb,":            "line 3 needs a password",
		`{"name":"a","secret":"x"`: "line 2 is not a JSON object",
	} {
		_, err := readLogins(strings.NewReader("name,password\n" + content))
		require.ErrorContains(t, err, message)
		require.NotContains(t, err.Error(), "secret")
	}
}

func FuzzReadInput(f *testing.F) {
	f.Add([]byte("\ufeffname,password\r\na,b\r{\"id\":1}\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		lines, err := readAllLines(bytes.NewReader(content))
		sameLines, sameErr := readAllLines(iotest.OneByteReader(bytes.NewReader(content)))
		require.Equal(t, lines, sameLines)
		require.Equal(t, err, sameErr)
		for _, line := range lines {
			require.False(t, strings.ContainsAny(line, "\r\n"))
		}
		logins, err := readLogins(bytes.NewReader(content))
		require.Equal(t, err == nil, len(logins) > 0)
	})
}
