package batch

import "hash/crc32"

// FingerprintBits is the width of a Fingerprint. It leaves room for a batch's record count in 64 bits.
const FingerprintBits = 40

const firstRecordBits = 12

// Fingerprint identifies the keys, values and headers of a batch, whatever its codec, timestamps and producer
// fields. Its low firstRecordBits depend on the first record only. The value 0 means unknown.
type Fingerprint uint64

// MayShareFirstRecord reports whether the two batches may start with the same record.
func (f Fingerprint) MayShareFirstRecord(other Fingerprint) bool {
	return f == 0 || other == 0 || (f^other)&(1<<firstRecordBits-1) == 0
}

// fingerprinter computes a Fingerprint from the records of a batch, in order.
type fingerprinter struct{ checksum, firstChecksum uint32 }

func (f *fingerprinter) addRecord(record *parsedRecord) {
	// The content includes the length of each field, so no two lists of records give the same bytes.
	f.checksum = crc32.Update(f.checksum, castagnoliTable, record.content)
	if record.offsetDelta == 0 {
		f.firstChecksum = f.checksum
	}
}

func (f *fingerprinter) getFingerprint() Fingerprint {
	combined := Fingerprint(f.checksum)<<firstRecordBits | Fingerprint(f.firstChecksum>>(32-firstRecordBits))
	return max(1, combined&(1<<FingerprintBits-1))
}
