package coordinator

import (
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
)

// A member that has committed nothing for a partition holds its position only in memory, so a backup lacks it. Its
// successor may reset to the log end. A restored consumer group therefore gets a fallback offset for each such partition,
// which raiseRestoredOffsets serves as the log start: no later offset is safe under every reset policy.

// fallbackRetention is how long a stable consumer group without any commit keeps its fallback offsets. One that never
// commits would otherwise read the whole log at every start.
const fallbackRetention = 10 * time.Minute

// wildcardFallbackKey names no partition. Its offset stands for the fallback offsets of all restored partitions, in a
// consumer group that has no room for those of its subscriptions.
var wildcardFallbackKey = topicPartition{controller.OffsetsTopic, -1}

// isFallback reports that no consumer committed the offset.
func (o committedOffset) isFallback() bool { return o.commitMillis == 0 }

// findFallback returns a fallback offset if the partition is restored and has no committed offset.
func (g *group) findFallback(catalog *controller.Catalog, key topicPartition) (fallback committedOffset, isNeeded bool) {
	logGroup := findLogGroup(catalog, key)
	isCommitted := g.offsets.getOffset(key).logGroup == logGroup && g.offsets.getOffset(key).offset >= 0
	return committedOffset{leaderEpoch: -1, logGroup: logGroup}, logGroup != 0 && !isCommitted && catalog.Restore.HasGroup(logGroup)
}

// planFallbacks returns the fallback offsets for the members' subscriptions. They leave room for the members to return.
func (g *group) planFallbacks(catalog *controller.Catalog) map[topicPartition]committedOffset {
	subscribedTopics, _ := g.getSubscribedTopics() // none for another protocol
	fallbacks, byteCount := map[topicPartition]committedOffset{}, 0
	for name := range subscribedTopics {
		for key := (topicPartition{topic: name}); findLogGroup(catalog, key) != 0; key.partition++ {
			if fallback, isNeeded := g.findFallback(catalog, key); isNeeded {
				fallbacks[key] = fallback
				byteCount += countOffsetBytes(key, fallback)
			}
		}
	}
	if !g.hasRoom(byteCount) {
		return map[topicPartition]committedOffset{wildcardFallbackKey: {offset: -1, leaderEpoch: -1, logGroup: g.partition.logGroup}}
	}
	return fallbacks
}

func (g *group) hasRestoredMembers(catalog *controller.Catalog) bool {
	return g.countMembers() > 0 && catalog.Restore.HasGroup(g.partition.logGroup) && catalog.Restore.HasTime(g.stateTime.UnixMilli())
}

// resetRestoredGroups replaces the members that come from a backup with fallback offsets. It runs before the offsets partition is loaded.
func (p *offsetsPartition) resetRestoredGroups() error {
	catalog := p.node.GetCatalog()
	var writes []<-chan int16
	p.mutex.Lock()
	for _, g := range p.groups {
		if g.hasRestoredMembers(catalog) {
			writes = append(writes, g.writeReset(catalog))
		}
	}
	p.mutex.Unlock()
	var err error
	for _, codes := range writes {
		if code, isDone := await(p.ctx, p, codes); !isDone {
			return p.ctx.Err()
		} else if code != 0 {
			err = kerr.ErrorForCode(code)
		}
	}
	return err
}

// writeReset changes memory before the write commits, because a failure repeats the load. It is one batch: only the
// members' record has the subscriptions.
func (g *group) writeReset(catalog *controller.Catalog) <-chan int16 {
	fallbacks, tombstones := g.planFallbacks(catalog), g.encodeMemberTombstones()
	g.dropConsumers()
	for _, m := range g.members {
		g.deleteMember(m)
	}
	g.generation++
	g.protocol, g.leaderID, g.storedState = "", "", nil
	g.setState(stateEmpty)
	state := kmsg.GroupMetadataValue{
		Version: groupValueVersion, ProtocolType: g.protocolType, Generation: g.generation, CurrentStateTimestamp: g.stateTime.UnixMilli(),
	}
	records := []batch.Record{{Key: encodeGroupKey(g.id), Value: state.AppendTo(nil)}}
	for key, fallback := range fallbacks {
		g.setOffset(key, fallback, 0) // only evicted metadata needs the record's offset
		records = append(records, encodeOffset(g.id, key, fallback))
	}
	return g.write(append(records, tombstones...), func(int16) {})
}

// listExpiredFallbacks returns the fallback offsets that the members have had fallbackRetention to read.
func (g *group) listExpiredFallbacks() (keys []topicPartition) {
	if g.state != stateStable || g.partition.node.GetClusterTime().Sub(g.stateTime) <= fallbackRetention {
		return nil
	}
	for _, offset := range g.offsets.iterateOffsets() {
		if !offset.isFallback() {
			return nil
		}
	}
	subscribedTopics, _ := g.getSubscribedTopics()
	for key := range g.offsets.iterateOffsets() {
		if subscribedTopics[key.topic] || key == wildcardFallbackKey {
			keys = append(keys, key)
		}
	}
	return keys
}
