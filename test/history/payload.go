package history

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"strconv"
	"sync"
)

const (
	// One append in uniqueKeyPeriod has keys of its own, which compaction must keep. The others share keys.
	uniqueKeyPeriod = 8
	sharedKeyCount  = 13
	// MaxRecordBytes bounds Config.RecordBytes.
	MaxRecordBytes = 1 << 20
	// maxRecordOverheadBytes bounds a batch header, a key, an ID and a record's framing.
	maxRecordOverheadBytes = 128
	fillerBytes            = 8 << 20
)

// getFiller returns fixed text that compresses to half its size.
var getFiller = sync.OnceValue(func() []byte {
	random := make([]byte, (fillerBytes+MaxRecordBytes)/2)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random) // never fails
	return hex.AppendEncode(nil, random)
})

// getSharedKey returns the number of a record's key, or false if no other record has that key.
func (id RecordID) getSharedKey() (int, bool) {
	return int(id.Append+id.Index) % sharedKeyCount, id.Append%uniqueKeyPeriod != 0
}

func (id RecordID) appendText(buffer []byte) []byte {
	buffer = append(strconv.AppendInt(buffer, int64(id.Append), 10), '.')
	return strconv.AppendInt(buffer, int64(id.Index), 10)
}

func (id RecordID) buildKey() []byte {
	if number, isShared := id.getSharedKey(); isShared {
		return strconv.AppendInt([]byte("key-"), int64(number), 10)
	}
	return id.appendText(nil)
}

func (id RecordID) selectFiller(partition, size int) []byte {
	start := (uint64(partition)<<40 ^ uint64(id.Append)<<8 ^ uint64(id.Index)) * 0x9e3779b97f4a7c15 >> 32 % fillerBytes
	return getFiller()[start:][:size]
}

// buildValue returns the ID followed by size bytes that depend on the ID and the partition.
func (id RecordID) buildValue(partition, size int) []byte {
	return append(append(id.appendText(make([]byte, 0, size+16)), ' '), id.selectFiller(partition, size)...)
}

// identifyRecord returns foreignRecord unless key and value are exactly what a producer builds.
func identifyRecord(key, value []byte, partition, size int) RecordID {
	header, filler, _ := bytes.Cut(value, []byte{' '})
	appendText, indexText, _ := bytes.Cut(header, []byte{'.'})
	appendID, appendErr := strconv.ParseUint(string(appendText), 10, 31)
	index, indexErr := strconv.ParseUint(string(indexText), 10, 8)
	id := RecordID{int32(appendID), int32(index)}
	if appendErr != nil || indexErr != nil || !bytes.Equal(key, id.buildKey()) || !bytes.Equal(filler, id.selectFiller(partition, size)) {
		return foreignRecord
	}
	return id
}
