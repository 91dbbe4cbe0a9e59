package coordinator

import (
	"context"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/batch"
)

// A node may have to load every shard, and their limits add up to more than its memory. Heartbeats and commits need no
// subscription, so a load leaves large ones in the log until a member joins. They remain charged to their group.

func (g *group) shouldEvictSubscriptions() bool {
	byteCount := 0
	for _, m := range g.members {
		byteCount += len(m.getMetadata(g.protocol))
	}
	// The fallback offsets of a restore are made and expired by subscription. They precede any later members in the log.
	return byteCount > len(g.members)*memberOverheadBytes && !g.hasRestoredMembers(g.shard.node.GetCatalog()) &&
		!slices.ContainsFunc(slices.Collect(maps.Values(g.offsets)), committedOffset.isFallback)
}

// evictSubscriptions requires that no member has joined since the record at recordOffset was replayed.
func (g *group) evictSubscriptions(recordOffset int64) {
	g.setSubscriptions(nil)
	g.evictedOffset = &recordOffset
}

func (g *group) setSubscriptions(subscriptionByMember map[string][]byte) {
	for _, m := range g.members {
		m.protocols[0].Metadata = subscriptionByMember[m.id]
	}
	if g.storedState != nil {
		for index, stored := range g.storedState.Members {
			g.storedState.Members[index].Subscription = subscriptionByMember[stored.MemberID]
		}
	}
}

// loadSubscriptions puts the subscriptions in memory, or returns an error code. It releases the mutex meanwhile. A caller
// that only reads them calls evict before it releases the mutex.
func (g *group) loadSubscriptions(ctx context.Context) (evict func(), code int16) {
	if len(g.members) == 0 && g.storedState == nil {
		g.evictedOffset = nil
	}
	if g.evictedOffset == nil {
		return func() {}, 0
	}
	s, evictedOffset := g.shard, *g.evictedOffset
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	s.mutex.Unlock()
	select {
	case s.subscriptionRead <- struct{}{}:
		defer func() { <-s.subscriptionRead }()
	case <-ctx.Done():
	}
	s.mutex.Lock()
	var subscriptionByMember map[string][]byte
	if g.evictedOffset != nil && ctx.Err() == nil {
		s.mutex.Unlock()
		subscriptionByMember = s.readSubscriptions(ctx, evictedOffset)
		s.mutex.Lock()
	}
	switch {
	case s.ctx.Err() != nil:
		return nil, kerr.NotCoordinator.Code
	case s.groups[g.id] != g || g.state == stateDead:
		return nil, kerr.CoordinatorLoadInProgress.Code
	case g.evictedOffset == nil:
		return func() {}, 0
	case subscriptionByMember == nil:
		return nil, kerr.CoordinatorLoadInProgress.Code
	}
	g.setSubscriptions(subscriptionByMember)
	g.evictedOffset = nil
	return func() { g.evictSubscriptions(evictedOffset) }, 0
}

// readSubscriptions returns nil if the record cannot be read. Compaction removes it only once a later one has committed.
func (s *shard) readSubscriptions(ctx context.Context, recordOffset int64) (subscriptionByMember map[string][]byte) {
	var value kmsg.GroupMetadataValue
	if _, err := s.readRecords(ctx, recordOffset, 1, func(record *batch.Record) (err error) {
		if record.Offset == recordOffset {
			value, err = decodeState(record)
		}
		return err
	}); err != nil || len(value.Members) == 0 {
		return nil
	}
	subscriptionByMember = make(map[string][]byte, len(value.Members))
	for _, stored := range value.Members {
		subscriptionByMember[stored.MemberID] = stored.Subscription
	}
	return subscriptionByMember
}
