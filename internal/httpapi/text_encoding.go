package httpapi

import (
	"encoding/binary"
	"slices"
	"unicode/utf8"
)

// An element of textEscapes has the one or two bytes that stand for a byte in a JSON string, then their count, and
// then these flags.
const (
	escapeCountShift = 16
	isNonASCIIFlag   = 1 << 24
	isControlFlag    = 1 << 25 // JSON would escape the byte to six times its size
)

var textEscapes = func() (table [256]uint32) {
	for value := range uint32(len(table)) {
		table[value] = value | 1<<escapeCountShift
		if value < ' ' {
			table[value] |= isControlFlag
		} else if value >= utf8.RuneSelf {
			table[value] |= isNonASCIIFlag
		}
	}
	for index, value := range []byte(escapedCharacters) {
		table[value] = '\\' | uint32(`"\nrt`[index])<<8 | 2<<escapeCountShift
	}
	return table
}()

// escapedCharacters take two bytes in a JSON string.
const escapedCharacters = "\"\\\n\r\t"

// appendText appends field as a JSON string, unless it is not UTF-8 or has a control byte beyond escapedCharacters.
// It has no branch on a byte, because in a value that is itself JSON about every eighth is a quote.
func appendText(buffer, field []byte) (_ []byte, isText bool) {
	buffer = append(buffer, '"')
	var flags uint32
	rest := field
	for ; len(rest) >= 8 && flags&isControlFlag == 0; rest = rest[8:] {
		buffer = slices.Grow(buffer, len(textWindow{}))
		output := (*textWindow)(buffer[len(buffer):cap(buffer)])
		// All loads precede the stores. Some hosts let no load pass a store whose address is not yet known.
		e0, e1, e2, e3 := textEscapes[rest[0]], textEscapes[rest[1]], textEscapes[rest[2]], textEscapes[rest[3]]
		e4, e5, e6, e7 := textEscapes[rest[4]], textEscapes[rest[5]], textEscapes[rest[6]], textEscapes[rest[7]]
		flags |= e0 | e1 | e2 | e3 | e4 | e5 | e6 | e7
		size := output.putEscape(output.putEscape(output.putEscape(output.putEscape(0, e0), e1), e2), e3)
		size = output.putEscape(output.putEscape(output.putEscape(output.putEscape(size, e4), e5), e6), e7)
		buffer = buffer[:len(buffer)+int(size)]
	}
	for _, value := range rest[:len(rest)%8] {
		escape := textEscapes[value]
		buffer, flags = binary.LittleEndian.AppendUint16(buffer, uint16(escape))[:len(buffer)+int(uint8(escape>>escapeCountShift))], flags|escape
	}
	return append(buffer, '"'), flags&isControlFlag == 0 && (flags&isNonASCIIFlag == 0 || utf8.Valid(field))
}

// textWindow can be indexed by a uint8 without a bounds check.
type textWindow [256 + 1]byte

// putEscape writes an element of textEscapes at position, and returns the position after it.
func (w *textWindow) putEscape(position uint8, escape uint32) uint8 {
	binary.LittleEndian.PutUint16(w[position:], uint16(escape))
	return position + uint8(escape>>escapeCountShift)
}
