package batch

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/zeebo/xxh3"
)

// FingerprintBits is the width of a Fingerprint without HashFlag. It leaves room for a batch's record count in 64 bits.
const FingerprintBits = 40

// HashFlag distinguishes the hashes from Fingerprints.Checksum.
const HashFlag Fingerprint = 1 << FingerprintBits

const firstRecordBits = 12

// Fingerprint identifies the keys, values and headers of a batch, whatever its codec and producer fields.
// Its low firstRecordBits depend on the first record only. The value 0 means unknown.
type Fingerprint uint64

// Fingerprints holds each kind of a batch's Fingerprint. They are stored, so no function can change.
type Fingerprints struct {
	// Hash is an XXH3, which groups store from cluster version 4 on.
	Hash Fingerprint
	// TimedHash covers the timestamps too. It is stored instead of Hash if HasStableTimestamps.
	TimedHash Fingerprint
	// Checksum is the CRC-32C of cluster version 3. It is equal for all values of one size that end with their own
	// CRC-32C, so it proves equality only together with HasUniqueSequences.
	Checksum Fingerprint
	// HasStableTimestamps is set by a front end whose client repeats the timestamps in a retry.
	HasStableTimestamps bool
	// HasUniqueSequences is set by a front end whose client never gives a sequence to other records within an epoch.
	HasUniqueSequences bool
}

// MayShareFirstRecord reports whether the two batches may start with the same record.
func (f Fingerprint) MayShareFirstRecord(other Fingerprint) bool {
	return !f.IsComparableWith(other) || (f^other)&(1<<firstRecordBits-1) == 0
}

// IsComparableWith reports whether both fingerprints are known, and of the same kind.
func (f Fingerprint) IsComparableWith(other Fingerprint) bool {
	return f != 0 && other != 0 && (f^other)&HashFlag == 0
}

// fingerprinter computes Fingerprints from the records of a batch, in order.
type fingerprinter struct {
	hash, firstHash           uint64
	timedHash, firstTimedHash uint64
	checksum, firstChecksum   uint32
}

func (f *fingerprinter) addRecord(record *parsedRecord, timestamp int64) {
	// The content includes the length of each field, so no two lists of records give the same bytes.
	if record.streamed != nil {
		f.hash, f.checksum = record.streamed.hash, record.streamed.checksum
	} else {
		f.hash, f.checksum = xxh3.HashSeed(record.content, f.hash), crc32.Update(f.checksum, castagnoliTable, record.content)
	}
	var encodedTimestamp [8]byte
	binary.LittleEndian.PutUint64(encodedTimestamp[:], uint64(timestamp))
	f.timedHash = xxh3.HashSeed(encodedTimestamp[:], f.timedHash^f.hash)
	if record.offsetDelta == 0 {
		f.firstHash, f.firstTimedHash, f.firstChecksum = f.hash, f.timedHash, f.checksum
	}
}

func (f *fingerprinter) getFingerprints() Fingerprints {
	checksum := Fingerprint(f.checksum)<<firstRecordBits | Fingerprint(f.firstChecksum>>(32-firstRecordBits))
	return Fingerprints{
		Hash: combineHashes(f.hash, f.firstHash), TimedHash: combineHashes(f.timedHash, f.firstTimedHash),
		Checksum: max(1, checksum&(HashFlag-1)),
	}
}

func combineHashes(batchHash, firstRecordHash uint64) Fingerprint {
	return Fingerprint(batchHash<<firstRecordBits|firstRecordHash>>(64-firstRecordBits))&(HashFlag-1) | HashFlag
}
