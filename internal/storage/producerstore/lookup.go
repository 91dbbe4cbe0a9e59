package producerstore

import (
	"errors"
	"maps"
	"time"

	"pacelog/internal/storage/iosched"
)

// Errors of FindRecord.
var (
	// ErrLoading means that the caller should ask again after Host.HandleChange or a few milliseconds.
	ErrLoading = errors.New("the producer's state is being read from disk")
	// ErrIncomplete lasts until the store's gaps are filled.
	ErrIncomplete = errors.New("the leader lacks part of the group's producer state, and is fetching it from other replicas")
)

const (
	// A node runs as many lookups as fit the disk's read window at lookupCostBytes each, within these bounds, so
	// that a WAL write waits behind few of them.
	minRunningLookups = 8
	maxRunningLookups = 64
	lookupCostBytes   = 32 << 10
	// maxQueuedLookups bounds those that wait. Further callers ask again.
	maxQueuedLookups = 1 << 14
	// A result outlasts its last use by lookupRetention, so that the retry of a refused append reads nothing. Above
	// maxRetainedLookups per node, minLookupRetention and the rate of the disk bound the results.
	lookupRetention    = time.Minute
	minLookupRetention = 2 * time.Second
	maxRetainedLookups = 1 << 15
	// lookupExpiryInterval spaces the scans of a store's results.
	lookupExpiryInterval = 500 * time.Millisecond
)

type lookup struct {
	record  *Record
	endTime time.Duration // 0 while the read runs
	useTime time.Duration
}

// FindRecord returns the newest record of key, or nil if the producer was never evicted or has been dropped.
func (s *Store) FindRecord(key Key) (*Record, error) {
	record, err := s.findNewest(key)
	if err != nil || record == nil || s.dropped.isDropped(record) {
		return nil, err
	}
	return record, nil
}

func (s *Store) findNewest(key Key) (*Record, error) {
	if s.HasGaps() && s.isLoaded {
		return nil, ErrIncomplete
	}
	return s.FindSurvivingRecord(key)
}

// FindSurvivingRecord returns the newest record of key that the store holds, or nil. A gap may hide a newer one.
func (s *Store) FindSurvivingRecord(key Key) (*Record, error) {
	switch known := s.lookups[key]; {
	case s.isClosed:
		return nil, ErrIncomplete
	case s.HasGaps() && !s.isLoaded, known != nil && known.endTime == 0:
		return nil, ErrLoading
	case known != nil:
		known.useTime = s.host.Now()
		return known.record, nil
	}
	var newest *Record
	for _, e := range s.unwritten {
		newest = selectNewer(newest, e.findRecord(key))
	}
	target := Record{Key: key, hash: key.computeHash()}
	var candidates []header
	for _, held := range s.runs {
		if held.filter.mayContain(target.hash) {
			candidates = append(candidates, held.header)
		}
	}
	if len(candidates) == 0 {
		return newest, nil
	}
	if len(s.budget.queuedLookups) < maxQueuedLookups && s.host.Now() >= s.lookupRetryTime {
		s.startLookup(target, newest, candidates)
	}
	return nil, ErrLoading
}

func (e *eviction) findRecord(key Key) *Record {
	if e.indexes == nil {
		e.indexes = make(map[Key]int, len(e.records))
		for i := range e.records {
			e.indexes[e.records[i].Key] = i
		}
	}
	if index, isFound := e.indexes[key]; isFound {
		return &e.records[index]
	}
	return nil
}

// startLookup searches candidates for a newer record than newest. An eviction of the key removes the lookup from
// s.lookups, so that its outdated result reaches nobody.
func (s *Store) startLookup(target Record, newest *Record, candidates []header) {
	started := &lookup{}
	s.lookups[target.Key] = started
	job := s.newJob(iosched.ColdRead, 2*len(candidates)*blockBytes, func(d *directory) error {
		for _, candidate := range candidates {
			found, err := d.findRecord(candidate, target)
			if err != nil {
				return err
			}
			newest = selectNewer(newest, found)
		}
		return nil
	}, func(err error) {
		if s.budget.finishLookup(); s.isClosed {
			return
		}
		started.record, started.endTime = newest, s.host.Now()
		if err != nil {
			delete(s.lookups, target.Key)
			s.lookupRetryTime = s.host.Now() + s.handleError(err)
		}
		s.host.HandleChange()
	})
	s.budget.queuedLookups = append(s.budget.queuedLookups, func() {
		if !s.isClosed {
			s.budget.lookupCount++
			s.host.StartJob(job)
		}
	})
	s.budget.startLookups()
}

func (b *Budget) startLookups() {
	maxCount := int(min(max(b.ReadWindowBytes/lookupCostBytes, minRunningLookups), maxRunningLookups))
	for b.lookupCount < maxCount && len(b.queuedLookups) > 0 {
		start := b.queuedLookups[0]
		b.queuedLookups[0], b.queuedLookups = nil, b.queuedLookups[1:]
		start()
	}
}

func (b *Budget) finishLookup() {
	b.lookupCount--
	b.startLookups()
}

// ReleaseLookup drops the result for key, whose producer is in memory again.
func (s *Store) ReleaseLookup(key Key) { delete(s.lookups, key) }

func (s *Store) expireLookups() {
	now := s.host.Now()
	if now < s.lookupExpiryTime {
		return
	}
	s.lookupExpiryTime = now + lookupExpiryInterval
	retention := lookupRetention
	if s.budget.retainedLookupCount > maxRetainedLookups {
		retention = minLookupRetention
	}
	maps.DeleteFunc(s.lookups, func(_ Key, known *lookup) bool {
		return known.endTime != 0 && max(known.endTime, known.useTime) < now-retention
	})
	s.setRetainedLookupCount(len(s.lookups))
}

func (s *Store) setRetainedLookupCount(count int) {
	if count != s.retainedLookupCount { // a store that was never started has no budget
		s.budget.retainedLookupCount += count - s.retainedLookupCount
		s.retainedLookupCount = count
	}
}
