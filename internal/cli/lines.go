package cli

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"github.com/tidwall/gjson"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxLineBytes bounds the memory of one line. A topic's max.message.bytes is usually lower.
const maxLineBytes = 16 << 20

var (
	errBinaryLine = errors.New("contains a NUL byte; the input must be text, and UTF-16 needs a byte order mark")
	errNotUTF8    = errors.New("is not valid UTF-8; save the file as UTF-8")
)

// openInput opens a file, or standard input for "-".
func openInput(command *cobra.Command, path string) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(command.InOrStdin()), nil
	}
	return os.Open(path)
}

// lineReader reads the non-blank lines of a text file, whichever system saved it.
type lineReader struct {
	scanner       *bufio.Scanner
	lineNumber    int // of the line that readLine last returned or failed on
	maxBytes      int // of one line
	isAfterCR     bool
	searchedBytes int // of an unfinished line; searching them again would take quadratic time
}

func newLineReader(input io.Reader) *lineReader {
	r := &lineReader{scanner: bufio.NewScanner(transform.NewReader(bufio.NewReaderSize(input, 256<<10), unicode.BOMOverride(transform.Nop)))}
	r.setMaxBytes(maxLineBytes)
	r.scanner.Split(r.splitLine)
	return r
}

// setMaxBytes must precede the first readLine.
func (r *lineReader) setMaxBytes(maxBytes int) {
	r.maxBytes = maxBytes
	r.scanner.Buffer(make([]byte, 256<<10), maxBytes+2)
}

// splitLine ends a line at LF, CRLF or CR.
func (r *lineReader) splitLine(data []byte, isAtEOF bool) (int, []byte, error) {
	start := 0
	if r.isAfterCR && len(data) > 0 && data[0] == '\n' {
		start = 1
	}
	searchStart := max(start, r.searchedBytes)
	rest, _, isTerminated := bytes.Cut(data[searchStart:], []byte{'\n'})
	rest, _, hasCR := bytes.Cut(rest, []byte{'\r'})
	line := data[start : searchStart+len(rest)]
	r.searchedBytes = 0
	switch {
	case isTerminated || hasCR:
		r.isAfterCR = hasCR
		return start + len(line) + 1, line, nil
	case isAtEOF && len(line) > 0 && r.scanner.Err() == nil: // a read error may have cut the line short
		return len(data), line, nil
	}
	r.searchedBytes = len(data)
	return 0, nil, nil
}

// readLine returns a copy of the next non-blank line without its terminator, or io.EOF.
func (r *lineReader) readLine() ([]byte, error) {
	for r.scanner.Scan() {
		r.lineNumber++
		// Concatenated files have a byte order mark at the start of each.
		line := bytes.TrimPrefix(r.scanner.Bytes(), []byte("\ufeff"))
		if bytes.IndexByte(line, 0) >= 0 {
			return nil, errBinaryLine
		}
		if len(bytes.TrimSpace(line)) > 0 {
			return bytes.Clone(line), nil
		}
	}
	err := r.scanner.Err()
	if err == nil {
		return nil, io.EOF
	}
	r.lineNumber++
	if errors.Is(err, bufio.ErrTooLong) {
		return nil, fmt.Errorf("is longer than %d bytes", r.maxBytes)
	}
	return nil, fmt.Errorf("cannot be read: %w", err)
}

// isTextLine reports whether readLine would return value unchanged.
func isTextLine(value []byte) bool {
	for _, byteOrderMark := range []string{"\ufeff", "\xff\xfe", "\xfe\xff"} {
		if bytes.HasPrefix(value, []byte(byteOrderMark)) {
			return false
		}
	}
	return len(bytes.TrimSpace(value)) > 0 && bytes.IndexByte(value, '\n') < 0 && bytes.IndexByte(value, '\r') < 0 && bytes.IndexByte(value, 0) < 0
}

// validateJSON returns the reason why line is not one JSON value.
func validateJSON(line []byte) error {
	if !utf8.Valid(line) {
		return errNotUTF8
	}
	if json.Valid(line) {
		return nil
	}
	return fmt.Errorf("is not one JSON value (%w); each line must hold a whole one, as in JSON Lines", json.Unmarshal(line, new(json.RawMessage)))
}

// keyField selects the key of a JSON object. Dots in its name separate the names of nested objects.
type keyField struct{ name, path string }

func newKeyField(name string) keyField {
	parts := strings.Split(name, ".")
	for index, part := range parts {
		parts[index] = gjson.Escape(part)
	}
	return keyField{name: name, path: strings.Join(parts, ".")}
}

// extractKey returns a string field's text, or a number as it is spelled. line must be valid JSON.
func (f keyField) extractKey(line []byte) ([]byte, error) {
	switch field := gjson.GetBytes(line, f.path); {
	case !field.Exists():
		return nil, fmt.Errorf("has no field %q", f.name)
	case field.Type == gjson.Number:
		return []byte(field.Raw), nil
	case field.Type == gjson.String && field.Str != "":
		return []byte(field.Str), nil
	default:
		return nil, fmt.Errorf("has %.40s in field %q; a key is a non-empty string or a number", field.Raw, f.name)
	}
}
