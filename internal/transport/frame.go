package transport

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"slices"

	"pacelog/internal/buffers"
	"pacelog/internal/wire"
)

// A frame is a header of three little-endian 32-bit words and a payload. The words are the kind in
// the top 4 bits with the payload length, the CRC-32C of the payload, and the CRC-32C of the first two
// words, so that a corrupt length is never waited for or allocated.
const (
	frameHeaderBytes = 12
	frameKindShift   = 28
)

// maxCopiedPartBytes is the longest part of a payload that is copied behind its header. A longer one is written from where it is.
const maxCopiedPartBytes = 64 << 10

type frameKind uint8

const (
	dataFrame    frameKind = iota // a payload for the Handler
	helloFrame                    // starts a handshake
	verdictFrame                  // ends a handshake; empty, or the reason for a refusal
	clusterFrame                  // the sender's cluster ID, after a change and as a keepalive
	closeFrame                    // asks the receiver, which has now read everything, to close
)

var (
	errMalformedFrame = errors.New("malformed frame")
	castagnoliTable   = crc32.MakeTable(crc32.Castagnoli)
)

func appendFrame(buffer []byte, kind frameKind, parts ...[]byte) []byte {
	var w wire.Writer
	putFrame(&w, kind, slices.Values(parts))
	return append(buffer, bytes.Join(w.AppendParts(nil), nil)...)
}

// putFrame writes a frame whose payload is parts. w shares those above maxCopiedPartBytes.
func putFrame(w *wire.Writer, kind frameKind, parts iter.Seq[[]byte]) {
	start := len(w.Buffer)
	w.Buffer = append(w.Buffer, make([]byte, frameHeaderBytes)...)
	payloadBytes, checksum := 0, uint32(0)
	checkedEnd := len(w.Buffer) // one checksum of many short parts is faster than one of each
	for part := range parts {
		if payloadBytes += len(part); len(part) <= maxCopiedPartBytes {
			w.Buffer = append(w.Buffer, part...)
			continue
		}
		checksum = crc32.Update(crc32.Update(checksum, castagnoliTable, w.Buffer[checkedEnd:]), castagnoliTable, part)
		checkedEnd = len(w.Buffer)
		w.ShareValue(part)
	}
	checksum = crc32.Update(checksum, castagnoliTable, w.Buffer[checkedEnd:])
	header := w.Buffer[start:]
	binary.LittleEndian.PutUint32(header, uint32(kind)<<frameKindShift|uint32(payloadBytes))
	binary.LittleEndian.PutUint32(header[4:], checksum)
	binary.LittleEndian.PutUint32(header[8:], crc32.Checksum(header[:8], castagnoliTable))
}

func decodePayloadLength(header []byte) int {
	return int(binary.LittleEndian.Uint32(header) & (1<<frameKindShift - 1))
}

// readFrame returns the next frame with its payload in a new allocation.
func readFrame(reader *bufio.Reader, maxPayloadBytes int) (frameKind, []byte, error) {
	header, err := reader.Peek(frameHeaderBytes)
	if err != nil {
		return 0, nil, err
	}
	if binary.LittleEndian.Uint32(header[8:]) != crc32.Checksum(header[:8], castagnoliTable) {
		return 0, nil, fmt.Errorf("%w: wrong header checksum", errMalformedFrame)
	}
	kind := frameKind(binary.LittleEndian.Uint32(header) >> frameKindShift)
	length, checksum := decodePayloadLength(header), binary.LittleEndian.Uint32(header[4:])
	if length > maxPayloadBytes {
		return 0, nil, fmt.Errorf("%w: length %d exceeds %d", errMalformedFrame, length, maxPayloadBytes)
	}
	_, _ = reader.Discard(frameHeaderBytes) // Cannot fail after Peek.
	payload := buffers.NewUninitialized(length)
	if _, err := io.ReadFull(reader, payload); err != nil {
		return 0, nil, err
	}
	if checksum != crc32.Checksum(payload, castagnoliTable) {
		return 0, nil, fmt.Errorf("%w: wrong checksum of %d payload bytes", errMalformedFrame, length)
	}
	return kind, payload, nil
}

// hasBufferedFrame reports whether readFrame would return without reading from the connection.
func hasBufferedFrame(reader *bufio.Reader) bool {
	buffered, _ := reader.Peek(reader.Buffered())
	return len(buffered) >= frameHeaderBytes && len(buffered) >= frameHeaderBytes+decodePayloadLength(buffered)
}
