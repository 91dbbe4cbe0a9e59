package coordinator

import (
	"cmp"
	"context"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
)

// DeleteGroup deletes a consumer group without members, with its offsets, and returns an error code or 0.
// The topic of every offset must pass checkTopic. readTime is as CommitArrival.Time.
func (c *Coordinator) DeleteGroup(ctx context.Context, groupID string, readTime time.Duration, isClosedByClient func() bool, checkTopic TopicCheck) int16 {
	write := c.writeOrder.registerGroup(groupID)
	defer write.release()
	if isClosedByClient() { // a commit of the client's next connection may precede write
		return kerr.RequestTimedOut.Code
	}
	p, code := c.lockPartition(ctx, groupID)
	if code != 0 {
		return code
	}
	p.mutex.Unlock()
	// The last member's departure may still be in flight.
	if code := p.awaitEarlierWrites(ctx, write); code != 0 {
		return code
	}
	p.mutex.Lock()
	g, code := p.findGroup(ctx, groupID)
	if code == 0 {
		code = cmp.Or(checkPermit(ctx), g.checkTopics(checkTopic))
	}
	switch {
	case code != 0:
	case g.state != stateEmpty:
		code = kerr.NonEmptyGroup.Code
	case g.pendingWriteCount > 0:
		code = kerr.CoordinatorLoadInProgress.Code // retriable; the write may add offsets that need tombstones
	default:
		codes := g.writeDeletion(func() { p.noteDeletion(recentDeletion{groupID: groupID, readTime: readTime, isWholeGroup: true}) })
		p.mutex.Unlock()
		write.release()
		return p.awaitWrite(ctx, codes)
	}
	p.mutex.Unlock()
	return code
}

// checkTopics returns the error code of an existing topic that has an offset and fails checkTopic, or 0.
func (g *group) checkTopics(checkTopic TopicCheck) int16 {
	catalog := g.partition.node.GetCatalog()
	for key, offset := range g.offsets.iterateOffsets() {
		if code := checkTopic(key.topic); code != 0 && !offset.isOrphaned(catalog) {
			return code
		}
	}
	return 0
}

// findGroup returns an existing consumer group after confirming the term, or an error code.
func (p *offsetsPartition) findGroup(ctx context.Context, groupID string) (*group, int16) {
	if code := p.relockAfterConfirming(ctx); code != 0 {
		return nil, code
	}
	switch g := p.groups[groupID]; {
	case g == nil:
		return nil, kerr.GroupIDNotFound.Code
	case g.state == stateDead:
		return nil, kerr.CoordinatorNotAvailable.Code
	default:
		return g, 0
	}
}
