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

// isFallback reports that no consumer committed the offset.
func (o committedOffset) isFallback() bool { return o.commitMillis == 0 }

func (g *group) hasRestoredMembers(catalog *controller.Catalog) bool {
	return len(g.members) > 0 && catalog.Restore.HasGroup(g.shard.logGroup) && catalog.Restore.HasTime(g.stateTime.UnixMilli())
}

// resetRestoredGroups replaces the members that come from a backup with fallback offsets. It runs before the shard is loaded.
func (s *shard) resetRestoredGroups() error {
	catalog := s.node.GetCatalog()
	var writes []<-chan int16
	s.mutex.Lock()
	for _, g := range s.groups {
		if g.hasRestoredMembers(catalog) {
			writes = append(writes, g.writeReset(catalog))
		}
	}
	s.mutex.Unlock()
	var err error
	for _, codes := range writes {
		if code, isDone := await(s.ctx, s, codes); !isDone {
			return s.ctx.Err()
		} else if code != 0 {
			err = kerr.ErrorForCode(code)
		}
	}
	return err
}

// writeReset changes memory before the write commits, because a failure repeats the load. It is one batch: only the
// members' record has the subscriptions.
func (g *group) writeReset(catalog *controller.Catalog) <-chan int16 {
	subscribedTopics, _ := g.getSubscribedTopics() // none for another protocol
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
	for name := range subscribedTopics {
		for key := (topicPartition{topic: name}); findLogGroup(catalog, key) != 0; key.partition++ {
			fallback := committedOffset{leaderEpoch: -1, logGroup: findLogGroup(catalog, key)}
			isCommitted := g.offsets[key].logGroup == fallback.logGroup && g.offsets[key].offset >= 0
			if !isCommitted && catalog.Restore.HasGroup(fallback.logGroup) && g.hasRoom(countOffsetBytes(key, fallback)) {
				g.setOffset(key, fallback, 0) // only evicted metadata needs the record's offset
				records = append(records, encodeOffset(g.id, key, fallback))
			}
		}
	}
	return g.write(records, func(int16) {})
}

// listExpiredFallbacks returns the fallback offsets that the members have had fallbackRetention to read.
func (g *group) listExpiredFallbacks() (keys []topicPartition) {
	if g.state != stateStable || g.shard.node.GetClusterTime().Sub(g.stateTime) <= fallbackRetention {
		return nil
	}
	for _, offset := range g.offsets {
		if !offset.isFallback() {
			return nil
		}
	}
	subscribedTopics, _ := g.getSubscribedTopics()
	for key := range g.offsets {
		if subscribedTopics[key.topic] {
			keys = append(keys, key)
		}
	}
	return keys
}
