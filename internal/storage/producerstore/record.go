package producerstore

import (
	"cmp"
	"encoding/binary"
	"strings"

	"github.com/cespare/xxhash/v2"

	"pacelog/internal/wire"
)

// Key is a Kafka producer ID, or a name with ID -1.
type Key struct {
	ID   int64
	Name string
}

// computeHash is part of the file format: it orders the records of a run.
func (k Key) computeHash() uint64 {
	if k.Name != "" {
		return xxhash.Sum64String(k.Name)
	}
	var encoded [8]byte
	binary.LittleEndian.PutUint64(encoded[:], uint64(k.ID))
	return xxhash.Sum64(encoded[:])
}

// Record is the whole state of one producer. Its encoding must fit in one block.
type Record struct {
	Key
	Time int64 // of the producer's last append, in Unix milliseconds
	// Generation counts the group's recoveries, after which offsets can be assigned again. With the Offset of the last
	// append and then the number of the eviction, it orders the records of one key.
	Generation uint64
	Offset     int64
	Value      []byte

	eviction int64
	hash     uint64
}

func compareKeys(a, b Record) int {
	if a.hash != b.hash {
		return cmp.Compare(a.hash, b.hash)
	}
	return cmp.Or(cmp.Compare(a.ID, b.ID), strings.Compare(a.Name, b.Name))
}

// selectNewer accepts nil for either record.
func selectNewer(a, b *Record) *Record {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	if cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.Offset, b.Offset), cmp.Compare(a.eviction, b.eviction)) < 0 {
		return b
	}
	return a
}

func (r *Record) encode(w *wire.Writer) {
	w.PutInt(r.ID)
	w.PutString(r.Name)
	w.PutInt(r.Time)
	w.PutUint(r.Generation)
	w.PutInt(r.Offset)
	w.PutInt(r.eviction)
	w.PutBytes(r.Value)
}

func decodeRecord(r *wire.Reader) Record {
	key := Key{ID: r.GetInt(), Name: r.GetString()}
	return Record{
		Key: key, Time: r.GetInt(), Generation: r.GetUint(), Offset: r.GetInt(), eviction: r.GetInt(),
		Value: r.GetBytes(), hash: key.computeHash(),
	}
}

// Expiry selects the producers whose last append is before these times, in Unix milliseconds.
type Expiry struct {
	KafkaBefore int64
	NamedBefore int64
}

// Covers reports whether e selects the producer key, whose last append was at lastTime.
func (e Expiry) Covers(key Key, lastTime int64) bool {
	if key.Name != "" {
		return lastTime < e.NamedBefore
	}
	return lastTime < e.KafkaBefore
}

// GetLatestTime returns the later of the two times.
func (e Expiry) GetLatestTime() int64 { return max(e.KafkaBefore, e.NamedBefore) }

// Encode appends e to w.
func (e Expiry) Encode(w *wire.Writer) {
	w.PutInt(e.KafkaBefore)
	w.PutInt(e.NamedBefore)
}

// DecodeExpiry reads what Encode wrote.
func DecodeExpiry(r *wire.Reader) Expiry {
	return Expiry{KafkaBefore: r.GetInt(), NamedBefore: r.GetInt()}
}

// isDropped is Covers, except that the zero Expiry covers nothing.
func (e Expiry) isDropped(record *Record) bool {
	return e != Expiry{} && e.Covers(record.Key, record.Time)
}
