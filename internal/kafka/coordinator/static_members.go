package coordinator

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"
)

func (g *group) setStoredState(value *kmsg.GroupMetadataValue) {
	g.storedState, g.evictedOffset = nil, nil
	if slices.ContainsFunc(value.Members, func(m kmsg.GroupMetadataValueMember) bool { return m.InstanceID != nil }) {
		g.storedState = value
	}
}

// storeMemberID stores the new ID, or another change, of a member of a stable consumer group. A write holds the whole state in memory, so
// the members that restart during one share the next. finish does not run if a rebalance or another call for m precedes that.
func (g *group) storeMemberID(m *member, finish func(code int16)) {
	if g.queuedIDWrites == nil {
		g.queuedIDWrites = map[*member]func(int16){}
	}
	g.queuedIDWrites[m] = finish
	g.flushIDWrites()
}

func (g *group) flushIDWrites() {
	callbacks := g.queuedIDWrites
	if len(callbacks) == 0 || g.pendingStateCount > 0 {
		return
	}
	g.queuedIDWrites = nil
	if g.state != stateStable {
		return // the rebalance stores the IDs, and answers the members
	}
	g.storeState(func(code int16) {
		for _, finish := range callbacks {
			finish(code)
		}
	})
}

// ensureStaticIDsStored reports whether the static members may learn their IDs. While the log has an older ID for an
// instance, the next coordinator would fence the new one. It then rewrites the stored generation with the new IDs.
func (g *group) ensureStaticIDsStored() bool {
	if len(g.staticMembers) > 0 && g.pendingStateCount > 0 {
		return false
	}
	if g.storedState == nil {
		return true
	}
	value, isCurrent := *g.storedState, true
	value.Members = slices.Clone(value.Members)
	for index, stored := range value.Members {
		if stored.InstanceID == nil {
			continue
		}
		if m := g.staticMembers[*stored.InstanceID]; m != nil && m.id != stored.MemberID {
			if value.Leader != nil && *value.Leader == stored.MemberID {
				value.Leader = new(m.id)
			}
			value.Members[index].MemberID, isCurrent = m.id, false
		}
	}
	if !isCurrent {
		g.writeState(&value, func(code int16) {
			if code != 0 {
				for _, m := range g.staticMembers {
					m.answerJoin(RefuseJoin(code, ""))
				}
			}
		})
	}
	return isCurrent
}
