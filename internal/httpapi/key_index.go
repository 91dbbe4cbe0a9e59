package httpapi

import (
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

const (
	// indexedKeyBytes is an entry of a keyOffsets at the lowest load of a Go map.
	indexedKeyBytes = 40
	// keyIndexOverheadBytes is charged per index for its goroutine and queue.
	keyIndexOverheadBytes = 32 << 10
	maxQueuedKeyCount     = 1024
	// keyQueryTimeout is below minAttemptTimeout plus callMargin, so that a forwarding node learns why it waits.
	keyQueryTimeout = time.Second
	// maxMarkerWaitCount bounds the transactions for which one lookup waits at once.
	maxMarkerWaitCount = 64

	// An index follows the log between lookups, so that a lookup has little to read.
	minKeyIndexInterval = 100 * time.Millisecond
	maxKeyIndexInterval = 2 * time.Second
	// keyIndexLifetime ends an unused index, and a partial one, whose entries may be of removed records.
	keyIndexLifetime = time.Hour
	// contendedKeyIndexLifetime ends an unused index while another lacks memory.
	contendedKeyIndexLifetime = time.Minute

	noKeyOffset = -1
	// optionalKeyQuery, as the offset of a request of keyKind, marks a lookup in a partition that no partitioner selects. Release
	// 0.5.0 ignores it. An index that has had only those needs only the misplaced keys; see keyOffsets.reserveEntry.
	optionalKeyQuery = 1
)

var (
	errKeyIndexDropped = fmt.Errorf("%w: the leader has dropped its index of keys", node.ErrUnavailable)
	errKeyIndexBehind  = fmt.Errorf("%w: the leader is still indexing the keys; retry, or raise timeout_ms", node.ErrUnavailable)
	errKeyUndecided    = fmt.Errorf("%w: a transaction has written the key, and its outcome has not reached the partition; retry", node.ErrUnavailable)
	errKeyQueueFull    = fmt.Errorf("%w: %d lookups wait for the index of keys", node.ErrOverloaded, maxQueuedKeyCount)
	errKeyIndexMemory  = fmt.Errorf("%w: the leader's indexes of keys have filled their sixteenth of its memory-limit, and lack this key", node.ErrOverloaded)
)

// keyIndexes holds an index for each group that this node leads and in which a key was looked up. They are derived from
// committed reads, so appends do no work for them; see journal/key-lookup.md.
type keyIndexes struct {
	mutex      sync.Mutex // also orders the sends to a queue before its last drain
	byGroup    map[ids.Group]*keyIndex
	usedBytes  atomic.Int64
	shares     map[string]*keyIndexShare // by topic
	shareCount atomic.Int64
	// refusalTime is when memory was last refused, in Unix nanoseconds.
	refusalTime atomic.Int64
	cpuSlots    chan struct{}

	runningOnDemandCount int // guarded by mutex
}

type keyQuery struct {
	key        []byte
	isOptional bool
	result     chan keyAnswer // buffered, because the caller may have left
}

type keyAnswer struct {
	groupResponse
	pendingRecords []pendingRecord // would replace the answer if they committed
}

// keyIndex belongs to the goroutine in run, except for queries.
type keyIndex struct {
	server  *Server
	group   ids.Group
	queries chan *keyQuery // nil while the index is parked

	startTime, useTime time.Time
	expiryTimer        *time.Timer // of a parked index

	seed       maphash.Seed
	partition  partition // as of startTime; its topic is nil if the catalog lacked the group
	offsets    keyOffsets
	removals   removalTimes
	nextOffset int64 // of the committed reads
	unstable   unstableKeys
	// position is that of the last committed read. The index ends with its term, because a recovery can reuse offsets.
	position node.Position
	// lostOffsetCount ends it too if it changes, because a key's earlier record may then be its newest.
	lostOffsetCount int64
}

// findKeyOffset returns the offset of the newest committed record with key, or noKeyOffset. It may have been removed since.
func (s *Server) findKeyOffset(group ids.Group, key []byte, isOptional bool) groupResponse {
	deadline := time.Now().Add(keyQueryTimeout)
	answer := s.queryKeyIndex(group, key, isOptional, deadline)
	if len(answer.pendingRecords) == 0 {
		return answer.groupResponse
	}
	// A commit is acknowledged before its markers are written. Any transaction that only the second answer lists is
	// concurrent with this lookup.
	for records := range slices.Chunk(answer.pendingRecords, maxMarkerWaitCount) {
		if err := s.awaitCommitMarkers(group, records, deadline); err != nil {
			return groupResponse{err: err}
		}
	}
	return s.queryKeyIndex(group, key, isOptional, deadline).groupResponse
}

func (s *Server) awaitCommitMarkers(group ids.Group, records []pendingRecord, deadline time.Time) error {
	results, timeout := make(chan error, len(records)), time.After(time.Until(deadline))
	for _, record := range records {
		s.node.AwaitCommitMarker(group, record.producerID, record.offset, time.Until(deadline), func(err error) { results <- err })
	}
	for range records {
		select {
		case err := <-results:
			if err != nil {
				return errKeyUndecided
			}
		case <-timeout:
			return errKeyUndecided
		}
	}
	return nil
}

func (s *Server) queryKeyIndex(group ids.Group, key []byte, isOptional bool, deadline time.Time) keyAnswer {
	query := &keyQuery{key: key, isOptional: isOptional, result: make(chan keyAnswer, 1)}
	if err := s.queueKeyQuery(group, query); err != nil {
		return newKeyRefusal(err)
	}
	select {
	case answer := <-query.result:
		return answer
	case <-time.After(time.Until(deadline)):
		return newKeyRefusal(errKeyIndexBehind)
	}
}

func newKeyRefusal(err error) keyAnswer { return keyAnswer{groupResponse: groupResponse{err: err}} }

func (s *Server) queueKeyQuery(group ids.Group, query *keyQuery) error {
	s.keyIndexes.mutex.Lock()
	defer s.keyIndexes.mutex.Unlock()
	index := s.keyIndexes.byGroup[group]
	if index == nil {
		if index = s.newKeyIndex(group, query); index == nil {
			return errKeyIndexMemory
		}
		s.keyIndexes.byGroup[group] = index
	}
	if index.queries == nil {
		if err := index.startGoroutine(); err != nil {
			return err
		}
	}
	select {
	case index.queries <- query:
		return nil
	default:
		return errKeyQueueFull
	}
}

// newKeyIndex requires the mutex. It returns nil if there is no memory.
func (s *Server) newKeyIndex(group ids.Group, query *keyQuery) *keyIndex {
	x := &keyIndex{server: s, group: group, seed: maphash.MakeSeed(), startTime: time.Now(), useTime: time.Now()}
	var topicName string // stays empty while the catalog lacks the group
	if catalog := s.node.GetCatalog(); catalog.Groups[group] != nil {
		topicName = catalog.Groups[group].Topic
		if topic := catalog.Topics[topicName]; topic != nil {
			x.partition = partition{topic, slices.Index(topic.Groups, group)}
		}
	}
	isOptional := !x.needsMappedKeys(query)
	x.offsets = keyOffsets{server: s, share: s.keyIndexes.joinShare(topicName), isOptional: isOptional, entries: map[uint64]keyEntry{}}
	if x.offsets.reserveBytes(keyIndexOverheadBytes, isOptional) || isOptional && x.offsets.reserveOnDemandIndex() {
		return x
	}
	s.keyIndexes.leaveShare(x.offsets.share)
	return nil
}

// startGoroutine requires the mutex.
func (x *keyIndex) startGoroutine() error {
	if indexes := &x.server.keyIndexes; x.offsets.isOnDemand {
		if indexes.runningOnDemandCount == maxRunningOnDemandCount {
			if x.expiryTimer == nil { // It has never run.
				x.releaseMemory()
			}
			return errOnDemandIndexesBusy
		}
		indexes.runningOnDemandCount++
	}
	x.queries = make(chan *keyQuery, maxQueuedKeyCount)
	go x.run()
	return nil
}

// hashKey returns a hash whose lowest bit is the keyClass.
func (x *keyIndex) hashKey(key []byte) uint64 {
	class := misplacedKey
	if x.partition.topic != nil && isKeyMapped(x.partition, key) {
		class = mappedKey
	}
	return maphash.Bytes(x.seed, key)&^1 | uint64(class)
}

func (s *Server) reserveKeyIndexBytes(byteCount, maxUsedBytes int64) bool {
	if s.keyIndexes.usedBytes.Add(byteCount) <= maxUsedBytes {
		return true
	}
	s.keyIndexes.usedBytes.Add(-byteCount)
	s.keyIndexes.refusalTime.Store(time.Now().UnixNano())
	return false
}

func (x *keyIndex) run() {
	if !x.serveQueries() {
		x.drop()
	}
}

// serveQueries answers each query after a linearizable read that began after its arrival. Concurrent queries share that read.
func (x *keyIndex) serveQueries() (isParked bool) {
	for interval := minKeyIndexInterval; !x.isExpired(); {
		var queries []*keyQuery
		select {
		case <-x.server.stopContext.Done():
			return false
		case <-time.After(interval):
		case query := <-x.queries:
			queries, x.useTime = append(x.takeQueries(), query), time.Now()
		}
		previousOffset := x.unstable.nextOffset
		x.promoteIfRequired(queries)
		err := x.catchUp()
		for _, query := range queries {
			query.result <- x.answerQuery(query, err)
		}
		if errors.Is(err, errKeyIndexDropped) || errors.Is(err, node.ErrNotLeader) || errors.Is(err, node.ErrUnknownGroup) {
			return false
		}
		if x.offsets.isOnDemand && x.tryPark() {
			return true
		}
		if interval = min(2*interval, maxKeyIndexInterval); x.unstable.nextOffset != previousOffset {
			interval = minKeyIndexInterval
		}
	}
	return false
}

// needsMappedKeys also holds for an optional query whose sender has considered fewer partitioners or partition counts.
func (x *keyIndex) needsMappedKeys(query *keyQuery) bool {
	return !query.isOptional || getKeyClass(x.hashKey(query.key)) == mappedKey
}

// promoteIfRequired ends an optional index's lower limit at the first query that needs its mapped keys. One that has omitted
// any starts again in place, because a search could otherwise replace it by another optional one before each retry.
// Without memory for that, it stays optional.
func (x *keyIndex) promoteIfRequired(queries []*keyQuery) {
	k := &x.offsets
	if !k.isOptional || !slices.ContainsFunc(queries, x.needsMappedKeys) {
		return
	}
	isComplete := !k.isOnDemand && k.omittedEnds[mappedKey] == 0
	if k.isOnDemand && !x.tryEndOnDemand() {
		return
	}
	if k.isOptional = false; isComplete {
		return
	}
	k.releaseBytes(indexedKeyBytes * k.reservedCount)
	x.offsets = keyOffsets{server: k.server, share: k.share, entries: map[uint64]keyEntry{}}
	x.removals, x.nextOffset, x.startTime = removalTimes{}, 0, time.Now()
	x.resetUnstableKeys()
}

func (k *keyIndexes) isContended() bool {
	return time.Since(time.Unix(0, k.refusalTime.Load())) < contendedKeyIndexLifetime
}

func (x *keyIndex) isExpired() bool {
	indexes, k := &x.server.keyIndexes, &x.offsets
	age, idleTime := time.Since(x.startTime), time.Since(x.useTime)
	switch {
	case idleTime > keyIndexLifetime:
		return true
	case k.isOnDemand && k.reservedCount == 0 && !x.isPartial(misplacedKey): // It would free nothing that is worth another scan.
		return false
	case k.mustYield() || indexes.isContended() && (idleTime > contendedKeyIndexLifetime || k.isOptional && !k.isOnDemand):
		return true
	}
	// A partial index that is built again gets the memory that others have released.
	mayGrow := indexes.usedBytes.Load() < x.server.config.Limits.KeyIndexBytes/4*3 && age > contendedKeyIndexLifetime
	return (x.isPartial(misplacedKey) || !k.isOptional && x.isPartial(mappedKey)) && (mayGrow || age > keyIndexLifetime)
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
	if x.releaseMemory(); x.offsets.isOnDemand {
		indexes.runningOnDemandCount--
	}
	for _, query := range x.takeQueries() {
		query.result <- newKeyRefusal(errKeyIndexDropped)
	}
}

// releaseMemory requires the mutex.
func (x *keyIndex) releaseMemory() {
	indexes, overheadBytes := &x.server.keyIndexes, int64(keyIndexOverheadBytes)
	if x.offsets.isOnDemand {
		overheadBytes = onDemandIndexBytes
	}
	if x.expiryTimer != nil {
		x.expiryTimer.Stop()
	}
	delete(indexes.byGroup, x.group)
	x.resetUnstableKeys()
	x.offsets.releaseBytes(overheadBytes + indexedKeyBytes*x.offsets.reservedCount)
	indexes.leaveShare(x.offsets.share)
}

// isPartial reports whether the log may hold a key of class that the index lacks.
func (x *keyIndex) isPartial(class keyClass) bool {
	return x.offsets.omittedEnds[class] > x.position.LogStart
}

func (x *keyIndex) answerQuery(query *keyQuery, readErr error) keyAnswer {
	if readErr != nil {
		return newKeyRefusal(readErr)
	}
	if x.offsets.isOptional && x.needsMappedKeys(query) {
		return newKeyRefusal(errKeyIndexMemory)
	}
	hash, offset := x.hashKey(query.key), int64(noKeyOffset)
	entry, isIndexed := x.offsets.entries[hash]
	if isIndexed {
		offset = entry.getOffset()
	}
	if !isIndexed && x.isPartial(getKeyClass(hash)) || x.unstable.omittedEnd > max(offset+1, x.nextOffset) {
		x.server.keyIndexes.refusalTime.Store(time.Now().UnixNano())
		return newKeyRefusal(errKeyIndexMemory)
	}
	response := groupResponse{offset: offset, position: x.position, removalTimeMillis: new(x.removals.getMaxTimestamp(offset))}
	if offset < x.position.LogStart {
		response.offset = noKeyOffset
	}
	return keyAnswer{response, x.unstable.listPendingRecords(hash, offset)}
}

// catchUp indexes every record that the group had committed before the call.
func (x *keyIndex) catchUp() error {
	reserved := x.server.newExchange(x.server.config.Memory.ForwardedReads, nodeOwner, nil, minAttemptTimeout)
	defer reserved.Release()
	for {
		if err := x.readStableRecords(reserved); err != nil {
			return err
		}
		if isOvertaken, err := x.readUnstableRecords(reserved); !isOvertaken {
			return err
		}
	}
}

// readPage returns node.ErrOffsetOutOfRange only if offset is below the log start.
func (x *keyIndex) readPage(kind requestKind, offset int64, reserved *exchange) (groupResponse, error) {
	for reserved.Release(); x.server.stopContext.Err() == nil; {
		response := x.server.runLocally(&groupRequest{
			kind: kind, group: x.group, offset: offset, maxBytes: defaultReadBytes, consistency: node.Linearizable, memory: reserved,
		})
		isOutOfRange, hasRead := errors.Is(response.err, node.ErrOffsetOutOfRange), x.position.Term != 0
		switch {
		case response.err != nil && !isOutOfRange:
			return response, response.err
		case hasRead && x.position.Term != response.position.Term, isOutOfRange && offset >= response.position.LogStart,
			hasRead && !isOutOfRange && x.lostOffsetCount != response.lostOffsetCount:
			return response, errKeyIndexDropped
		case !response.isMemoryRefused:
			return response, response.err
		}
		if _, err := reserved.RetryRefused(); err != nil {
			return response, fmt.Errorf("%w: %w", node.ErrOverloaded, err)
		}
	}
	return groupResponse{}, errKeyIndexDropped
}

// readStableRecords reads until a read reaches its own stable end. An earlier end would not do: compaction may meanwhile have
// removed a record below it in favor of one above it.
func (x *keyIndex) readStableRecords(reserved *exchange) error {
	for {
		response, err := x.readPage(readKind, x.nextOffset, reserved)
		removalPoint := max(response.position.LogStart, response.purgePoint)
		skipOffsets := func(end int64) {
			x.removals.addHole(x.nextOffset, end, removalPoint)
			x.nextOffset = max(x.nextOffset, end)
		}
		if errors.Is(err, node.ErrOffsetOutOfRange) {
			skipOffsets(response.position.LogStart)
			continue
		} else if err != nil {
			return err
		}
		x.position, x.lostOffsetCount = response.position, response.lostOffsetCount
		// Removals precede the new keys, which can then take their memory. Each key's earlier records have been read.
		x.removals.noteRemoval(x.offsets.removeEntries(min(response.position.LogStart, x.nextOffset), min(response.purgePoint, x.nextOffset)))
		if err := x.visitBatches(response.chunks, func(stored batch.Batch) error {
			skipOffsets(stored.GetBaseOffset())
			if x.nextOffset = max(x.nextOffset, stored.GetNextOffset()); stored.IsControl() {
				return nil
			}
			x.removals.addBatch(stored, removalPoint)
			return stored.VisitKeys(x.addRecord)
		}); err != nil {
			return fmt.Errorf("%w: %w", errKeyIndexDropped, err)
		}
		if skipOffsets(response.offset); x.nextOffset > x.unstable.nextOffset {
			x.resetUnstableKeys()
		}
		if x.nextOffset >= x.position.StableEnd {
			return nil
		}
	}
}

// readUnstableRecords reads up to the log end of x.position. It stops if records or markers may have been removed ahead of it,
// which happens only below the stable end.
func (x *keyIndex) readUnstableRecords(reserved *exchange) (isOvertaken bool, err error) {
	for u := &x.unstable; u.nextOffset < x.position.LogEnd; {
		response, err := x.readPage(uncommittedReadKind, u.nextOffset, reserved)
		if errors.Is(err, node.ErrOffsetOutOfRange) || err == nil && response.position.CompactionPoint > u.nextOffset {
			return true, nil
		} else if err != nil {
			return false, err
		}
		if err := x.visitBatches(response.chunks, x.addUnstableBatch); err != nil {
			return false, fmt.Errorf("%w: %w", errKeyIndexDropped, err)
		}
		u.nextOffset = max(u.nextOffset, response.offset)
	}
	return false, nil
}

func (x *keyIndex) visitBatches(chunks [][]byte, visit func(batch.Batch) error) error {
	if len(chunks) == 0 {
		return nil
	}
	x.server.keyIndexes.cpuSlots <- struct{}{}
	defer func() { <-x.server.keyIndexes.cpuSlots }()
	for _, chunk := range chunks {
		for stored := range batch.Split(chunk) {
			if err := visit(stored); err != nil {
				return err
			}
		}
	}
	return nil
}

func (x *keyIndex) addRecord(record batch.KeyedRecord) {
	if record.Key != nil {
		x.offsets.addEntry(x.hashKey(record.Key), newKeyEntry(record.Offset, record.IsTombstone))
	}
}
