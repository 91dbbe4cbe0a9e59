package coordinator

import (
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"pacelog/internal/memory"
)

// groupState has the names that Kafka reports.
type groupState string

const (
	stateEmpty      groupState = "Empty"
	statePreparing  groupState = "PreparingRebalance"  // waiting for the members' JoinGroup
	stateCompleting groupState = "CompletingRebalance" // waiting for the leader's assignment to commit
	stateStable     groupState = "Stable"
	stateDead       groupState = "Dead" // being deleted
)

const consumerProtocolType = "consumer"

// What is charged against maxPartitionBytes for each item, besides its variable-length data.
const (
	groupOverheadBytes  = 2048
	memberOverheadBytes = 1024
	offsetOverheadBytes = 128
)

// Client is the sender of a request.
type Client struct {
	ID, Host string
	// ConnectionTime is when this node accepted the request's connection.
	ConnectionTime time.Duration
	// KeepsPositionsInRejoin means that a refused commit just before a JoinGroup does not make it discard its positions.
	KeepsPositionsInRejoin bool
	// ValidatesFetchedEpoch means that its consumer asks a partition's leader where the epoch of a fetched offset ends.
	ValidatesFetchedEpoch bool
	// MayCommitAfterRemoval means that it may commit its positions without a generation once it has lost its membership.
	MayCommitAfterRemoval bool
	CommitArrival         CommitArrival // only of an OffsetCommit
}

// group is a consumer group. Its offsets partition's mutex guards it.
type group struct {
	partition    *offsetsPartition
	id           string
	state        groupState
	stateTime    time.Time
	protocolType string
	// livenessChecks holds start times by Client.ConnectionTime; see checkForCrashedMembers. A new member clears it.
	livenessChecks map[time.Duration]time.Time
	classicMembership
	formerMembers formerMembers
	// consumers is set while the group uses the consumer protocol. It then has no classic members, and its state is
	// stateEmpty, stateStable or stateDead.
	consumers *consumerMembership

	offsets  offsetTable // committed only
	isStored bool        // the log may hold a record of its state
	// unstableCounts has the offsets that open transactions may replace. They count as pending writes.
	unstableCounts map[topicPartition]int
	// pendingDeletionCount counts the unfinished writes of tombstones. They exclude transactional writes, because the
	// order of the two in the log would be unknown.
	pendingDeletionCount int
	pendingWriteCount    int
	usedBytes            int
}

func (p *offsetsPartition) ensureGroup(id string) *group {
	g := p.groups[id]
	if g == nil {
		g = &group{
			partition: p, id: id, state: stateEmpty,
			classicMembership: newClassicMembership(),
		}
		p.groups[id] = g
		g.addBytes(groupOverheadBytes)
	}
	return g
}

func (g *group) countMembers() int {
	if g.consumers != nil {
		return len(g.consumers.members)
	}
	return len(g.members)
}

// getStateName returns the state that Kafka reports for the group's protocol.
func (g *group) getStateName() string {
	if g.consumers != nil {
		return g.consumers.getStateName()
	}
	return string(g.state)
}

// removeIfUnused drops a consumer group that has nothing in memory or in the log.
func (g *group) removeIfUnused() {
	if !g.isStored && g.countMembers()+len(g.invitedMembers)+g.offsets.count+g.pendingWriteCount == 0 && g.partition.groups[g.id] == g {
		g.addBytes(-g.usedBytes)
		delete(g.partition.groups, g.id)
	}
}

func (g *group) addBytes(byteCount int) {
	g.usedBytes += byteCount
	g.partition.usedBytes += byteCount
}

func (p *offsetsPartition) hasRoom(byteCount int) bool {
	totalBytes := p.usedBytes + byteCount
	return totalBytes <= guaranteedPartitionBytes || totalBytes <= maxPartitionBytes && !memory.IsExhausted()
}

func (g *group) hasRoom(byteCount int) bool {
	return byteCount <= 0 || g.usedBytes+byteCount <= maxGroupBytes && g.partition.hasRoom(byteCount)
}

// checkMemberRoom returns 0 if the members may grow by byteCount, or an error code. GROUP_MAX_SIZE_REACHED ends a
// consumer, so other consumer groups cannot cause it in one that is in use.
func (g *group) checkMemberRoom(byteCount int) int16 {
	switch {
	case g.hasRoom(byteCount):
		return 0
	case g.usedBytes+byteCount > maxGroupBytes || g.offsets.count+g.countMembers() == 0:
		return kerr.GroupMaxSizeReached.Code
	case g.partition.hasRoom(byteCount - rebalanceReserveBytes):
		return 0
	}
	return kerr.CoordinatorNotAvailable.Code
}
