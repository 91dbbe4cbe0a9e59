package coordinator

import (
	"context"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/batch"
)

// A node may have to load every offsets partition, and their limits add up to more than its memory. Heartbeats and commits need no
// subscription or assignment, so a load leaves large ones in the log until a member joins or syncs. They remain charged
// to their group. The functions below evict and load the assignments together with the subscriptions.

func (g *group) shouldEvictSubscriptions() bool {
	byteCount := 0
	for _, m := range g.members {
		if len(m.unreleasedTopics) > 0 {
			return false // Its next heartbeat stores the state.
		}
		byteCount += len(m.getMetadata(g.protocol)) + len(m.assignment) - len(g.trimAssignment(m))
	}
	// The fallback offsets of a restore are made and expired by subscription. They precede any later members in the log.
	return byteCount > len(g.members)*memberOverheadBytes && !g.hasRestoredMembers(g.partition.node.GetCatalog()) &&
		!g.offsets.hasFallback()
}

// trimAssignment returns an assignment of only m's topics and partitions. They stay in memory for InspectShard and
// checkHeldTopics, at 4 bytes for each partition.
func (g *group) trimAssignment(m *member) []byte {
	return (&kmsg.ConsumerMemberAssignment{Topics: g.listHeldTopics(m)}).AppendTo(nil)
}

// evictSubscriptions requires that no member has joined since the record at recordOffset was replayed.
func (g *group) evictSubscriptions(recordOffset int64) {
	trimmedByMember := make(map[string]kmsg.GroupMetadataValueMember, len(g.members))
	for _, m := range g.members {
		trimmedByMember[m.id] = kmsg.GroupMetadataValueMember{Assignment: g.trimAssignment(m)}
	}
	g.setSubscriptions(trimmedByMember)
	g.evictedOffset = &recordOffset
}

func (g *group) setSubscriptions(storedByMember map[string]kmsg.GroupMetadataValueMember) {
	for _, m := range g.members {
		m.protocols[0].Metadata, m.assignment = storedByMember[m.id].Subscription, storedByMember[m.id].Assignment
	}
	if g.storedState != nil {
		for index := range g.storedState.Members {
			stored := &g.storedState.Members[index]
			stored.Subscription, stored.Assignment = storedByMember[stored.MemberID].Subscription, storedByMember[stored.MemberID].Assignment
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
	p, evictedOffset := g.partition, *g.evictedOffset
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	p.mutex.Unlock()
	select {
	case p.subscriptionRead <- struct{}{}:
		defer func() { <-p.subscriptionRead }()
	case <-ctx.Done():
	}
	p.mutex.Lock()
	var storedByMember map[string]kmsg.GroupMetadataValueMember
	if g.evictedOffset != nil && ctx.Err() == nil {
		p.mutex.Unlock()
		storedByMember = p.readSubscriptions(ctx, evictedOffset)
		p.mutex.Lock()
	}
	switch {
	case p.ctx.Err() != nil:
		return nil, kerr.NotCoordinator.Code
	case p.groups[g.id] != g || g.state == stateDead:
		return nil, kerr.CoordinatorLoadInProgress.Code
	case g.evictedOffset == nil:
		return func() {}, 0
	case storedByMember == nil:
		return nil, kerr.CoordinatorLoadInProgress.Code
	}
	g.setSubscriptions(storedByMember)
	g.evictedOffset = nil
	return func() { g.evictSubscriptions(evictedOffset) }, 0
}

// readSubscriptions returns nil if the record cannot be read. Compaction removes it only once a later one has committed.
func (p *offsetsPartition) readSubscriptions(ctx context.Context, recordOffset int64) (storedByMember map[string]kmsg.GroupMetadataValueMember) {
	var value kmsg.GroupMetadataValue
	if err := p.readRecords(ctx, recordOffset, 1, func(record *batch.Record) (err error) {
		if record.Offset == recordOffset {
			value, err = decodeState(record)
		}
		return err
	}); err != nil || len(value.Members) == 0 {
		return nil
	}
	storedByMember = make(map[string]kmsg.GroupMetadataValueMember, len(value.Members))
	for _, stored := range value.Members {
		storedByMember[stored.MemberID] = stored
	}
	return storedByMember
}
