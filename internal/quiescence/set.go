// Package quiescence lets one message stand for the heartbeats of all groups without traffic between two nodes. Each node
// keeps the set of such groups as a few sums of hashes, and equal sums prove what the heartbeats would have.
package quiescence

import (
	"encoding/binary"
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"pacelog/internal/wire"
)

// BucketCount is part of the peer protocol. A difference in one group costs the heartbeats of its bucket.
const BucketCount = 64

// Mask has one bit for each bucket.
type Mask uint64

// AllBuckets selects every member.
const AllBuckets = ^Mask(0)

// Digests holds the sum of the members' hashes for each bucket.
type Digests [BucketCount]uint64

// Set is one node's end of the quiescent groups that one of two nodes leads. Members may join and leave on several threads.
// All other changes need exclusive access.
type Set struct {
	buckets atomic.Pointer[buckets] // nil until the first member joins
}

type buckets struct {
	memberCount  atomic.Int32
	digests      [BucketCount]atomic.Uint64
	contactTimes [BucketCount]time.Duration
}

// GetMemberCount returns the size of the set.
func (s *Set) GetMemberCount() int {
	if b := s.buckets.Load(); b != nil {
		return int(b.memberCount.Load())
	}
	return 0
}

// DetachMembers empties the set in constant time. The members stay joined until they leave, but get no further contact.
func (s *Set) DetachMembers() { s.buckets.Store(nil) }

// GetDigests returns zero for a bucket without members.
func (s *Set) GetDigests() (digests Digests) {
	if b := s.buckets.Load(); b != nil {
		for index := range digests {
			digests[index] = b.digests[index].Load()
		}
	}
	return digests
}

// RecordContact notes that the other node's buckets in mask had the same members at contactTime.
func (s *Set) RecordContact(mask Mask, contactTime time.Duration) {
	if b := s.buckets.Load(); b != nil {
		for index := range b.contactTimes {
			if mask>>index&1 != 0 {
				b.contactTimes[index] = max(b.contactTimes[index], contactTime)
			}
		}
	}
}

// Compare returns the buckets that differ.
func (d *Digests) Compare(other *Digests) (mismatches Mask) {
	for index := range d {
		if d[index] != other[index] {
			mismatches |= 1 << index
		}
	}
	return mismatches
}

// Encode omits the buckets without members.
func (d *Digests) Encode(w *wire.Writer) {
	w.PutUint(uint64(d.Compare(&Digests{})))
	for _, digest := range d {
		if digest != 0 {
			w.PutUint(digest)
		}
	}
}

// DecodeDigests reverses Encode.
func DecodeDigests(r *wire.Reader) (digests Digests) {
	for mask := r.GetUint(); mask != 0; mask &= mask - 1 {
		digests[bits.TrailingZeros64(mask)] = r.GetUint()
	}
	return digests
}

// State is what a leader and a follower must agree on. Its first element identifies the group.
type State [7]uint64

func (s *State) computeHash() uint64 {
	var buffer [8 * len(s)]byte
	for index, value := range s {
		binary.LittleEndian.PutUint64(buffer[8*index:], value)
	}
	return xxhash.Sum64(buffer[:])
}

// Member is the entry of one leader and one follower in a Set. The zero value is in none.
type Member struct {
	buckets  *buckets
	hash     uint64
	bucket   int
	joinTime time.Duration
}

// Join requires a member that is in no set.
func (m *Member) Join(set *Set, state State, now time.Duration) {
	if set.buckets.Load() == nil {
		set.buckets.CompareAndSwap(nil, new(buckets))
	}
	// Fibonacci hashing, because placement gives a node groups with evenly spaced IDs.
	bucket, _ := bits.Mul64(state[0]*0x9e3779b97f4a7c15, BucketCount)
	*m = Member{buckets: set.buckets.Load(), bucket: int(bucket), joinTime: now}
	m.buckets.memberCount.Add(1)
	m.Update(state)
}

// Update replaces the state of a member that is in a set.
func (m *Member) Update(state State) { m.setHash(state.computeHash()) }

func (m *Member) setHash(hash uint64) {
	m.buckets.digests[m.bucket].Add(hash - m.hash)
	m.hash = hash
}

// Leave requires a member that is in a set.
func (m *Member) Leave() {
	m.setHash(0)
	m.buckets.memberCount.Add(-1)
	*m = Member{}
}

// IsJoined reports whether the member is in any set.
func (m *Member) IsJoined() bool { return m.buckets != nil }

// IsIn reports whether the member is in one of the buckets of set that mask selects.
func (m *Member) IsIn(set *Set, mask Mask) bool {
	return m.IsJoined() && m.buckets == set.buckets.Load() && mask>>m.bucket&1 != 0
}

// GetContactTime returns the latest RecordContact that covers the member, or 0.
func (m *Member) GetContactTime() time.Duration {
	if m.buckets != nil {
		if contactTime := m.buckets.contactTimes[m.bucket]; contactTime > m.joinTime {
			return contactTime
		}
	}
	return 0
}

// AddTo adds the hash of state to digests if the member is in set. It recomputes what GetDigests maintains.
func (m *Member) AddTo(digests *Digests, set *Set, state State) {
	if m.IsIn(set, AllBuckets) {
		digests[m.bucket] += state.computeHash()
	}
}
