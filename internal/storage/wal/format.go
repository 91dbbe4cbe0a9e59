package wal

import (
	"encoding/binary"
	"hash/crc32"

	"pacelog/internal/storage/vfs"
)

// The layout is in docs/contributing/formats.md. A position is a byte offset in the endless sequence of files.
//
// Every sector starts with its own header. Payload bytes therefore never occupy a header's offset,
// and recovery can tell a sector that a torn write did not reach from one that was damaged.
const (
	pageBytes         = vfs.Alignment
	sectorBytes       = 512
	sectorHeaderBytes = 16
	sectorBodyBytes   = sectorBytes - sectorHeaderBytes
	recordHeaderBytes = 28

	// MaxPayloadBytes is the largest payload.
	MaxPayloadBytes = 2 << 30
	// maxPosition keeps the arithmetic on decoded positions from overflowing.
	maxPosition = 1 << 61
	noPosition  = -1
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// recordHeader precedes the payload in the bodies of a record's sectors.
type recordHeader struct {
	sequence      uint64
	releaseBefore uint64
	// releasePosition is the start of record min(releaseBefore, sequence), where replay begins.
	releasePosition int64
	payloadBytes    int
}

func (h recordHeader) encode(target []byte) {
	binary.LittleEndian.PutUint64(target, h.sequence)
	binary.LittleEndian.PutUint64(target[8:], h.releaseBefore)
	binary.LittleEndian.PutUint64(target[16:], uint64(h.releasePosition))
	binary.LittleEndian.PutUint32(target[24:], uint32(h.payloadBytes))
}

func decodeRecordHeader(source []byte) recordHeader {
	return recordHeader{
		sequence:        binary.LittleEndian.Uint64(source),
		releaseBefore:   binary.LittleEndian.Uint64(source[8:]),
		releasePosition: int64(binary.LittleEndian.Uint64(source[16:])),
		payloadBytes:    int(binary.LittleEndian.Uint32(source[24:])),
	}
}

// getStoredBytes returns the record's length on disk, a whole number of pages.
func (h recordHeader) getStoredBytes() int64 {
	sectorCount := (recordHeaderBytes + h.payloadBytes + sectorBodyBytes - 1) / sectorBodyBytes
	return vfs.AlignUp(int64(sectorCount) * sectorBytes)
}

// writeID is the same in all sectors of a record. Its checksum, of the record header and payload,
// tells apart two attempts to write at one position.
type writeID struct {
	position int64
	checksum uint32
}

// recordEncoder produces the sectors of one record in order.
type recordEncoder struct {
	id            writeID
	header        [recordHeaderBytes]byte
	isFirstSector bool
	payload       []byte // the part that is not encoded yet
}

func (e *recordEncoder) reset(position int64, header recordHeader, payload []byte) {
	header.encode(e.header[:])
	checksum := crc32.Update(crc32.Checksum(e.header[:], castagnoliTable), castagnoliTable, payload)
	e.id, e.isFirstSector, e.payload = writeID{position, checksum}, true, payload
}

// encodeSectors fills target with the next sectors, and with padding sectors after the payload.
func (e *recordEncoder) encodeSectors(target []byte) {
	for ; len(target) > 0; target = target[sectorBytes:] {
		body := target[sectorHeaderBytes:sectorBytes]
		if e.isFirstSector {
			body, e.isFirstSector = body[copy(body, e.header[:]):], false
		}
		byteCount := copy(body, e.payload)
		clear(body[byteCount:])
		e.payload = e.payload[byteCount:]
		binary.LittleEndian.PutUint32(target[4:], e.id.checksum)
		binary.LittleEndian.PutUint64(target[8:], uint64(e.id.position))
		sealSector(target)
	}
}

func sealSector(sector []byte) {
	binary.LittleEndian.PutUint32(sector, crc32.Checksum(sector[4:sectorBytes], castagnoliTable))
}

// decodeSector returns the write that produced sector. A sector of zeros is intact and has noPosition.
func decodeSector(sector []byte) (id writeID, isIntact bool) {
	id = writeID{int64(binary.LittleEndian.Uint64(sector[8:])), binary.LittleEndian.Uint32(sector[4:])}
	if binary.LittleEndian.Uint32(sector) == crc32.Checksum(sector[4:sectorBytes], castagnoliTable) &&
		id.position >= 0 && id.position < maxPosition && id.position%pageBytes == 0 {
		return id, true
	}
	return writeID{position: noPosition}, [sectorBytes]byte(sector) == [sectorBytes]byte{}
}
