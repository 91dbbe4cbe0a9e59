package admin

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/storage/segment"
	"pacelog/internal/version"
)

// modelNode is a modelVoter whose WAL outlasts its replicas.
type modelNode struct {
	modelVoter
	matchIndex uint64 // accepted from the current leader
}

// replaceReplica keeps the store's ID unless isNewStore.
func (n *modelNode) replaceReplica(r *replica.Replica, log []modelEntry, stored modelRecords, isNewStore bool) {
	if len(n.writes) > 0 {
		n.writes = append(n.writes, modelWrite{removedID: n.follower.GetSelf().ID})
	}
	if isNewStore {
		n.storeID = max(firstStoreID, n.storeID+1)
	}
	n.follower, n.log, n.term, n.stored, n.matchIndex = r, slices.Clone(log), r.GetTerm(), stored, 0
	r.SaveBase(n)
}

// modelCluster is Raft with checkpoints, and with nodes that stay in the generation which a recovery has abandoned.
type modelCluster struct {
	random            *rand.Rand
	nodes             []*modelNode
	membership        *raft.Membership
	leader            *modelNode
	term, commitIndex uint64 // of leader
	// acknowledged has the records that no recovery has removed from the log's end. It includes those given up in gaps.
	acknowledged modelRecords
	givenUp      map[int64]bool
	// everAcknowledged also has the records that recoveries have removed.
	everAcknowledged map[modelRecord]bool
	// recoveryTerm is the first term after the latest recovery or restore.
	recoveryTerm uint64
}

func newModelCluster(t *testing.T, random *rand.Rand, voterCount int) *modelCluster {
	c := &modelCluster{random: random, acknowledged: modelRecords{}, givenUp: map[int64]bool{}, everAcknowledged: map[modelRecord]bool{}}
	for index := range voterCount {
		c.nodes = append(c.nodes, &modelNode{modelVoter: modelVoter{id: ids.Node(index + 1)}})
	}
	c.assignReplicaIDs(c.nodes[0], 1)
	for _, n := range c.nodes {
		r, err := replica.New(&n.walHost, c.getMember(n), replica.NewFirstCheckpoint(c.membership))
		require.NoError(t, err)
		n.replaceReplica(r, []modelEntry{{}}, modelRecords{}, true)
	}
	c.electLeader()
	return c
}

func (c *modelCluster) assignReplicaIDs(first *modelNode, firstID raft.ReplicaID) {
	c.membership = &raft.Membership{NextID: firstID + raft.ReplicaID(len(c.nodes))}
	for index := range c.nodes {
		id := ids.Node((int(first.id)-1+index)%len(c.nodes) + 1)
		c.membership.Members = append(c.membership.Members, raft.Member{ID: firstID + raft.ReplicaID(index), Node: id, IsVoter: true})
	}
}

func (c *modelCluster) getMember(n *modelNode) raft.Member {
	return c.membership.Members[slices.IndexFunc(c.membership.Members, func(member raft.Member) bool { return member.Node == n.id })]
}

func (c *modelCluster) needsRebuild(n *modelNode) bool {
	return n.follower.GetSelf().ID != c.getMember(n).ID
}

func (c *modelCluster) shuffleNodes() []*modelNode {
	nodes := slices.Clone(c.nodes)
	c.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

func (c *modelCluster) electLeader() {
	quorumSize, voters := len(c.nodes)/2+1, slices.DeleteFunc(c.shuffleNodes(), c.needsRebuild)
	if len(voters) >= quorumSize {
		c.startTerm(c.term+1+c.random.Uint64N(4)/3, voters[:quorumSize])
	}
}

func (c *modelCluster) startTerm(term uint64, voters []*modelNode) {
	c.term, c.leader = term, voters[0]
	for _, n := range c.nodes {
		n.matchIndex = 0
	}
	for _, voter := range voters {
		if a, b := c.leader.getLastEntry(), voter.getLastEntry(); a.term < b.term || a.term == b.term && a.index < b.index {
			c.leader = voter
		}
		voter.term = term
		voter.saveEntries(0, nil, 0) // only its term
	}
	c.commitIndex = c.leader.follower.GetCommitIndex()
	c.appendEntry(0)
}

func (c *modelCluster) appendEntry(recordCount int64) {
	last := c.leader.getLastEntry()
	entry := modelEntry{c.term, last.index + 1, segment.Range{Start: last.offsets.End, End: last.offsets.End + recordCount}}
	c.leader.saveEntries(last.index, []modelEntry{entry}, c.commitIndex)
	c.leader.matchIndex = entry.index
}

func (c *modelCluster) commitThrough(index uint64) {
	for ; c.commitIndex < index; c.commitIndex++ {
		entry := c.leader.log[c.commitIndex+1]
		for offset := entry.offsets.Start; offset < entry.offsets.End; offset++ {
			c.acknowledged[offset], c.everAcknowledged[modelRecord{offset, entry.term}] = entry.term, true
		}
	}
}

func (c *modelCluster) replicateEntries(follower *modelNode, maxCount int) {
	log, nextIndex := c.leader.log, 1
	for nextIndex < min(len(log), len(follower.log)) && log[nextIndex] == follower.log[nextIndex] {
		nextIndex++
	}
	endIndex := min(len(log), nextIndex+maxCount)
	follower.term, follower.matchIndex = c.term, uint64(endIndex-1)
	follower.saveEntries(uint64(nextIndex-1), log[nextIndex:endIndex], c.commitIndex)
	holders := slices.DeleteFunc(slices.Clone(c.nodes), func(n *modelNode) bool { return n.matchIndex < follower.matchIndex })
	if log[follower.matchIndex].term == c.term && len(holders) > len(c.nodes)/2 {
		c.commitThrough(follower.matchIndex)
	}
}

// sendCheckpoint also rebuilds a follower of an earlier generation.
func (c *modelCluster) sendCheckpoint(t *testing.T, follower *modelNode) {
	c.leader.saveEntries(c.commitIndex, nil, c.commitIndex)
	r, log := c.leader.follower, c.leader.log[:c.commitIndex+1]
	checkpoint := &raft.Checkpoint{Index: c.commitIndex, TermStarts: r.GetTermStarts(), Membership: c.membership, State: r.EncodeState()}
	if c.needsRebuild(follower) {
		rebuilt, err := replica.New(&follower.walHost, c.getMember(follower), checkpoint)
		require.NoError(t, err)
		follower.replaceReplica(rebuilt, log, modelRecords{}, true)
	} else {
		follower.term = c.term
		follower.follower.Step(c.leader.id, &raft.Message{Kind: raft.MessageCheckpoint, From: r.GetSelf().ID, Term: c.term, Checkpoint: checkpoint})
		follower.follower.SaveCommit()
		if follower.finishWrite(nil); !slices.Contains(follower.log, log[c.commitIndex]) {
			follower.log = slices.Clone(log)
		}
	}
}

// writeSegments stores the records through lastIndex, which n has committed.
func (c *modelCluster) writeSegments(n *modelNode, lastIndex uint64) {
	for offset := range n.log[lastIndex].offsets.End {
		if !c.givenUp[offset] {
			n.stored[offset] = c.acknowledged[offset]
		}
	}
}

func (c *modelCluster) runRandomStep(t *testing.T) {
	switch n, choice := c.nodes[c.random.IntN(len(c.nodes))], c.random.IntN(8*len(c.nodes)); {
	case choice < 3:
		c.electLeader()
	case choice == 3:
		c.appendEntry(0)
	case choice == 4 && !c.needsRebuild(n):
		n.follower.SaveBase(n)
	case choice < 8 || n == c.leader:
		c.appendEntry(1 + c.random.Int64N(4)/3)
	case choice == 8 || c.needsRebuild(n):
		c.sendCheckpoint(t, n)
		c.writeSegments(n, min(c.commitIndex, c.random.Uint64N(2)*c.random.Uint64N(40)))
	default:
		c.replicateEntries(n, 1+c.random.IntN(6))
	}
}

// restoreBackup replaces all nodes by new ones that continue the leader's committed log.
func (c *modelCluster) restoreBackup(t *testing.T) {
	c.leader.saveEntries(c.commitIndex, nil, c.commitIndex)
	snapshot, log := c.leader.follower.EncodeSnapshot(), c.leader.log[:c.commitIndex+1]
	c.assignReplicaIDs(c.nodes[0], 1)
	for _, n := range c.nodes {
		restored, err := replica.DecodeSnapshot(&n.walHost, c.getMember(n), *c.membership, 1, snapshot, 0, version.Cluster3, nil)
		require.NoError(t, err)
		n.writes, c.term, c.recoveryTerm = nil, restored.GetTerm(), restored.GetTerm()
		n.replaceReplica(restored, log, modelRecords{}, true)
		c.writeSegments(n, c.commitIndex)
	}
	c.electLeader()
}

// startGeneration makes the salvaged replica of source, with the recovered records, the leader of a new membership.
func (c *modelCluster) startGeneration(t *testing.T, source *modelNode, salvaged *replica.Replica, records modelRecords) {
	recovered, err := salvaged.PlanRecovery(&source.walHost, raft.Member{Node: source.id}, c.term)
	require.NoError(t, err)
	endOffset, log := recovered.GetState().NextOffset, []modelEntry{}
	for index := range recovered.GetLastIndex() + 1 {
		log = append(log, modelEntry{recovered.GetTermAt(index), index, segment.Range{Start: endOffset, End: endOffset}})
	}
	maps.DeleteFunc(c.acknowledged, func(offset int64, _ uint64) bool { return offset >= endOffset })
	maps.Copy(c.acknowledged, records)
	clear(c.givenUp)
	for offset := range endOffset {
		c.givenUp[offset] = records[offset] == 0
	}
	if slices.ContainsFunc(source.writes, func(write modelWrite) bool { return write.isLost }) {
		source.writes = nil // a damaged WAL is quarantined
	}
	source.replaceReplica(recovered, log, records, false)
	c.recoveryTerm = recovered.GetTerm()
	c.assignReplicaIDs(source, recovered.GetSelf().ID)
	c.startTerm(recovered.GetTerm()+1, []*modelNode{source})
	withLearners := &raft.Membership{NextID: c.membership.NextID, Members: slices.Clone(c.membership.Members)}
	for index := range withLearners.Members {
		withLearners.Members[index].IsVoter = index == 0
	}
	for _, source.nextMembership = range []*raft.Membership{withLearners, c.membership} {
		c.appendEntry(0)
	}
	source.nextMembership = nil
	c.commitThrough(source.matchIndex)
}
