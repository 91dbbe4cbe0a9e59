package loadgen

import (
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"time"
)

// Every value starts with a stamp, which is also the first member of a JSON object:
//
//	{"event_id":"<hexadecimal: CRC-32C(4) run(4) workload(1) key(3) sequence(4) scheduled µs(5)>"
//
// The checksum covers the remainder of the value.
const (
	stampPrefix   = `{"event_id":"`
	stampRawBytes = 21
	checksumEnd   = len(stampPrefix) + 8
	stampBytes    = len(stampPrefix) + 2*stampRawBytes + 1
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// recordID identifies a record within a run. Sequences count per key, from 0.
type recordID struct {
	workload int
	key      int
	sequence uint32
}

type stamp struct {
	run       uint32
	id        recordID
	scheduled time.Duration
}

// write fills the first stampBytes of value, whose remainder is complete.
func (s stamp) write(value []byte) {
	var raw [stampRawBytes]byte
	binary.BigEndian.PutUint64(raw[13:], uint64(s.scheduled.Microseconds())) // its top three bytes are overwritten
	binary.BigEndian.PutUint32(raw[4:], s.run)
	binary.BigEndian.PutUint32(raw[8:], uint32(s.id.workload<<24|s.id.key))
	binary.BigEndian.PutUint32(raw[12:], s.id.sequence)
	copy(value, stampPrefix)
	hex.Encode(value[checksumEnd:], raw[4:])
	value[stampBytes-1] = '"'
	binary.BigEndian.PutUint32(raw[:], crc32.Checksum(value[checksumEnd:], castagnoli))
	hex.Encode(value[len(stampPrefix):], raw[:4])
}

// parseStamp returns ok false if value has no stamp.
func parseStamp(value []byte) (parsed stamp, isIntact, ok bool) {
	if len(value) < stampBytes || string(value[:len(stampPrefix)]) != stampPrefix {
		return stamp{}, false, false
	}
	var raw [stampRawBytes]byte
	if _, err := hex.Decode(raw[:], value[len(stampPrefix):stampBytes-1]); err != nil {
		return stamp{}, false, false
	}
	parsed = stamp{
		run: binary.BigEndian.Uint32(raw[4:]),
		id: recordID{
			workload: int(raw[8]),
			key:      int(binary.BigEndian.Uint32(raw[8:]) % maxKeyCount),
			sequence: binary.BigEndian.Uint32(raw[12:]),
		},
		scheduled: time.Duration(binary.BigEndian.Uint64(raw[13:])%(1<<40)) * time.Microsecond,
	}
	return parsed, binary.BigEndian.Uint32(raw[:]) == crc32.Checksum(value[checksumEnd:], castagnoli), true
}
