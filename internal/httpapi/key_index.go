package httpapi

import (
	"errors"
	"fmt"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

const (
	// indexedKeyBytes is an entry of keyIndex.offsets at the lowest load of a Go map.
	indexedKeyBytes = 40
	// keyIndexOverheadBytes is charged per index for its goroutine and queue.
	keyIndexOverheadBytes = 32 << 10
	maxQueuedKeyCount     = 1024
	// keyQueryTimeout is below minAttemptTimeout plus callMargin, so that a forwarding node learns why it waits.
	keyQueryTimeout = time.Second

	// An index follows the log between lookups, so that a lookup has little to read.
	minKeyIndexInterval = 100 * time.Millisecond
	maxKeyIndexInterval = 2 * time.Second
	// keyIndexLifetime ends an unused index, and a partial one, whose entries may be of removed records.
	keyIndexLifetime = time.Hour
	// contendedKeyIndexLifetime ends an unused index while another lacks memory.
	contendedKeyIndexLifetime = time.Minute

	noKeyOffset = -1
)

var (
	errKeyIndexDropped = fmt.Errorf("%w: the leader has dropped its index of keys", node.ErrUnavailable)
	errKeyIndexBehind  = fmt.Errorf("%w: the leader is still indexing the keys; retry, or raise timeout_ms", node.ErrUnavailable)
	errKeyQueueFull    = fmt.Errorf("%w: %d lookups wait for the index of keys", node.ErrOverloaded, maxQueuedKeyCount)
	errKeyIndexMemory  = fmt.Errorf("%w: the leader's indexes of keys have filled their sixteenth of its memory-limit, and lack this key", node.ErrOverloaded)
)

// keyIndexes holds an index for each group that this node leads and in which a key was looked up. They are derived from
// committed reads, so appends do no work for them; see journal/key-lookup.md.
type keyIndexes struct {
	mutex     sync.Mutex // also orders the sends to a queue before its last drain
	byGroup   map[ids.Group]*keyIndex
	usedBytes atomic.Int64
	// refusalTime is when memory was last refused, in Unix nanoseconds.
	refusalTime atomic.Int64
	cpuSlots    chan struct{}
}

type keyQuery struct {
	key    []byte
	result chan groupResponse // buffered, because the caller may have left
}

// keyIndex belongs to the goroutine in run, except for queries.
type keyIndex struct {
	server  *Server
	group   ids.Group
	queries chan *keyQuery

	seed       maphash.Seed
	offsets    map[uint64]int64 // the newest offset by the hash of the key
	nextOffset int64
	// position is that of the last read. The index ends with its term, because a recovery can reuse offsets.
	position node.Position
	// isPartial is set once a key was left out for lack of memory. The entries that exist stay exact.
	isPartial bool
}

// findKeyOffset returns the offset of the newest committed record with key, or noKeyOffset. It may have been removed since.
func (s *Server) findKeyOffset(group ids.Group, key []byte) groupResponse {
	query := &keyQuery{key: key, result: make(chan groupResponse, 1)}
	if err := s.queueKeyQuery(group, query); err != nil {
		return groupResponse{err: err}
	}
	select {
	case response := <-query.result:
		return response
	case <-time.After(keyQueryTimeout):
		return groupResponse{err: errKeyIndexBehind}
	}
}

func (s *Server) queueKeyQuery(group ids.Group, query *keyQuery) error {
	s.keyIndexes.mutex.Lock()
	defer s.keyIndexes.mutex.Unlock()
	index := s.keyIndexes.byGroup[group]
	if index == nil {
		if !s.reserveKeyIndexBytes(keyIndexOverheadBytes) {
			return errKeyIndexMemory
		}
		index = &keyIndex{server: s, group: group, queries: make(chan *keyQuery, maxQueuedKeyCount), seed: maphash.MakeSeed(), offsets: map[uint64]int64{}}
		s.keyIndexes.byGroup[group] = index
		go index.run()
	}
	select {
	case index.queries <- query:
		return nil
	default:
		return errKeyQueueFull
	}
}

func (s *Server) reserveKeyIndexBytes(byteCount int64) bool {
	if s.keyIndexes.usedBytes.Add(byteCount) <= s.config.Limits.KeyIndexBytes {
		return true
	}
	s.keyIndexes.usedBytes.Add(-byteCount)
	s.keyIndexes.refusalTime.Store(time.Now().UnixNano())
	return false
}

// run answers each query after a linearizable read that began after its arrival. Concurrent queries share that read.
func (x *keyIndex) run() {
	defer x.drop()
	startTime, useTime, interval := time.Now(), time.Now(), minKeyIndexInterval
	for !x.isExpired(startTime, useTime) {
		var queries []*keyQuery
		select {
		case <-x.server.stopContext.Done():
			return
		case <-time.After(interval):
		case query := <-x.queries:
			queries, useTime = append(x.takeQueries(), query), time.Now()
		}
		previousOffset := x.nextOffset
		err := x.catchUp()
		for _, query := range queries {
			query.result <- x.answerQuery(query.key, err)
		}
		if errors.Is(err, errKeyIndexDropped) || errors.Is(err, node.ErrNotLeader) || errors.Is(err, node.ErrUnknownGroup) {
			return
		}
		if interval = min(2*interval, maxKeyIndexInterval); x.nextOffset != previousOffset {
			interval = minKeyIndexInterval
		}
	}
}

func (x *keyIndex) isExpired(startTime, useTime time.Time) bool {
	indexes := &x.server.keyIndexes
	isContended := time.Since(time.Unix(0, indexes.refusalTime.Load())) < contendedKeyIndexLifetime
	// A partial index that is built again gets the memory that others have released.
	mayGrow := indexes.usedBytes.Load() < x.server.config.Limits.KeyIndexBytes/4*3 && time.Since(startTime) > contendedKeyIndexLifetime
	return time.Since(useTime) > keyIndexLifetime || isContended && time.Since(useTime) > contendedKeyIndexLifetime ||
		x.isPartial && (mayGrow || time.Since(startTime) > keyIndexLifetime)
}

func (x *keyIndex) takeQueries() (queries []*keyQuery) {
	for range len(x.queries) {
		queries = append(queries, <-x.queries)
	}
	return queries
}

func (x *keyIndex) drop() {
	indexes := &x.server.keyIndexes
	indexes.mutex.Lock()
	defer indexes.mutex.Unlock()
	delete(indexes.byGroup, x.group)
	indexes.usedBytes.Add(-keyIndexOverheadBytes - indexedKeyBytes*int64(len(x.offsets)))
	for _, query := range x.takeQueries() {
		query.result <- groupResponse{err: errKeyIndexDropped}
	}
}

func (x *keyIndex) answerQuery(key []byte, readErr error) groupResponse {
	offset, isIndexed := x.offsets[maphash.Bytes(x.seed, key)]
	switch {
	case readErr != nil:
		return groupResponse{err: readErr}
	case !isIndexed && x.isPartial:
		x.server.keyIndexes.refusalTime.Store(time.Now().UnixNano())
		return groupResponse{err: errKeyIndexMemory}
	case !isIndexed || offset < x.position.LogStart:
		offset = noKeyOffset
	}
	return groupResponse{offset: offset, position: x.position}
}

// catchUp reads until a read reaches its own stable end. An earlier end would not do: compaction may meanwhile have removed
// a record below it in favor of one above it.
func (x *keyIndex) catchUp() error {
	s := x.server
	reserved := s.newExchange(s.config.Memory.ForwardedReads, nil, minAttemptTimeout)
	defer reserved.Release()
	for s.stopContext.Err() == nil {
		response := s.runLocally(&groupRequest{
			kind: readKind, group: x.group, offset: x.nextOffset, maxBytes: defaultReadBytes, consistency: node.Linearizable, memory: reserved,
		})
		isOutOfRange := errors.Is(response.err, node.ErrOffsetOutOfRange)
		switch {
		case response.err != nil && !isOutOfRange:
			return response.err
		case x.position.Term != 0 && x.position.Term != response.position.Term, isOutOfRange && x.nextOffset >= response.position.LogStart:
			return errKeyIndexDropped
		case isOutOfRange:
			x.nextOffset = response.position.LogStart
			continue
		case response.isMemoryRefused:
			if _, err := reserved.RetryRefused(); err != nil {
				return fmt.Errorf("%w: %w", node.ErrOverloaded, err)
			}
			continue
		}
		x.position = response.position
		if err := x.addChunks(response.chunks); err != nil {
			return err
		}
		if x.nextOffset = max(x.nextOffset, response.offset); x.nextOffset >= x.position.StableEnd {
			return nil
		}
		reserved.Release()
	}
	return errKeyIndexDropped
}

func (x *keyIndex) addChunks(chunks [][]byte) error {
	if len(chunks) == 0 {
		return nil
	}
	x.server.keyIndexes.cpuSlots <- struct{}{}
	defer func() { <-x.server.keyIndexes.cpuSlots }()
	for _, chunk := range chunks {
		for stored := range batch.Split(chunk) {
			if stored.IsControl() {
				continue
			}
			if err := stored.VisitKeys(x.addRecord); err != nil {
				return err
			}
		}
	}
	return nil
}

func (x *keyIndex) addRecord(record batch.KeyedRecord) {
	if record.Key == nil {
		return
	}
	hash := maphash.Bytes(x.seed, record.Key)
	if _, isIndexed := x.offsets[hash]; !isIndexed && (x.isPartial || !x.server.reserveKeyIndexBytes(indexedKeyBytes)) {
		x.isPartial = true
		return
	}
	x.offsets[hash] = record.Offset
}
