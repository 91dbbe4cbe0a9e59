package raft

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/wire"
)

// testCluster runs one group with instant delivery and explicit syncs. Node i has replica ID i.
type testCluster struct {
	t        *testing.T
	now      time.Duration
	nodes    map[ids.Node]*testNode
	inflight []envelope
	isCut    map[[2]ids.Node]bool
}

type envelope struct {
	from, to ids.Node
	encoded  []byte
}

// testNode is a Host, and a StateMachine whose state is the concatenation of the applied data.
type testNode struct {
	*Group
	cluster    *testCluster
	id         ids.Node
	links      map[ids.Node]*Link
	epoch      uint64
	state      []byte
	base       []byte
	records    [][]byte
	record     wire.Writer
	isDiskHung bool
}

func newTestCluster(t *testing.T, voterCount int) *testCluster {
	c := &testCluster{t: t, now: time.Second, nodes: map[ids.Node]*testNode{}, isCut: map[[2]ids.Node]bool{}}
	membership := &Membership{NextID: ReplicaID(voterCount + 1)}
	for i := 1; i <= voterCount; i++ {
		membership.Members = append(membership.Members, Member{ID: ReplicaID(i), Node: ids.Node(i), Incarnation: 1, IsVoter: true})
	}
	for _, member := range membership.Members {
		n := &testNode{cluster: c, id: member.Node, links: map[ids.Node]*Link{}, epoch: 1}
		var err error
		n.Group, err = NewGroup(n, n, member, &Checkpoint{Membership: membership})
		require.NoError(t, err)
		n.SetStatus(Status{IsComplete: true})
		var w wire.Writer
		n.EncodeBase(&w)
		n.base, c.nodes[n.id] = w.Buffer, n
	}
	c.runFor(100 * time.Millisecond)
	require.True(t, c.nodes[1].IsEstablishedLeader())
	return c
}

func (n *testNode) Now() time.Duration { return n.cluster.now }
func (n *testNode) GetJitter(limit time.Duration) time.Duration {
	return limit * time.Duration(n.id) / 8
}
func (n *testNode) CanFillDisk() bool                     { return true }
func (n *testNode) GetElectionPriority() ElectionPriority { return NormalPriority }
func (n *testNode) GetEpoch() uint64                      { return n.epoch }
func (n *testNode) GetQuiescenceKey() uint64              { return 0 }
func (n *testNode) AdvanceEpoch()                         { n.epoch++ }
func (n *testNode) MarkDirty()                            {}
func (n *testNode) EncodeState() []byte                   { return slices.Clone(n.state) }
func (n *testNode) HandleLateSave(*Entry)                 {}
func (n *testNode) IsWellFormed(*Entry) bool              { return true }

func (n *testNode) NewLeaderEntry(Cause) Entry { return Entry{Kind: EntryLeader} }

func (n *testNode) GetLink(node ids.Node) *Link {
	if n.links[node] == nil {
		n.links[node] = &Link{IsAlive: true, Incarnation: 1}
	}
	return n.links[node]
}

func (n *testNode) Send(to ids.Node, message *Message) {
	var w wire.Writer
	message.Encode(&w)
	n.cluster.inflight = append(n.cluster.inflight, envelope{n.id, to, w.Buffer})
}

func (n *testNode) BeginRecord() *wire.Writer {
	n.record = wire.Writer{}
	return &n.record
}

func (n *testNode) EndRecord(bool) uint64 {
	n.records = append(n.records, n.record.Buffer)
	return uint64(len(n.records))
}

func (n *testNode) GetOpenSequence() uint64 { return uint64(len(n.records)) + 1 }

func (n *testNode) AddOmittedBytes(int) {}

func (n *testNode) Apply(entry *Entry) int64 {
	if entry.Kind == FirstUserEntry {
		n.state = append(n.state, entry.Data...)
	}
	return int64(len(n.state))
}

func (n *testNode) DecodeState(state []byte) (func(), error) {
	return func() { n.state = slices.Clone(state) }, nil
}

func (n *testNode) propose(data string) {
	n.Propose(Entry{Kind: FirstUserEntry, Data: []byte(data)})
	n.cluster.settle()
}

// restart rebuilds the replica from its base and records.
func (n *testNode) restart() {
	var err error
	n.Group, err = DecodeBase(n, n, &wire.Reader{Buffer: n.base})
	require.NoError(n.cluster.t, err)
	for _, record := range n.records {
		require.NoError(n.cluster.t, n.Replay(&wire.Reader{Buffer: record}))
	}
	n.SetStatus(Status{IsComplete: true})
}

func (c *testCluster) settle() {
	for isBusy := true; isBusy; {
		for id := range ids.Node(len(c.nodes)) {
			n := c.nodes[id+1]
			if n.Flush(); !n.isDiskHung {
				n.HandleSynced(uint64(len(n.records)))
			}
		}
		delivered := c.inflight
		c.inflight, isBusy = nil, len(delivered) > 0
		for _, sent := range delivered {
			if !c.isCut[[2]ids.Node{sent.from, sent.to}] && c.nodes[sent.to] != nil {
				var message Message
				r := wire.Reader{Buffer: sent.encoded}
				message.Decode(&r)
				require.NoError(c.t, r.Err)
				c.nodes[sent.to].Step(sent.from, &message)
			}
		}
	}
}

func (c *testCluster) runFor(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.settle() {
		c.now += 25 * time.Millisecond
		for id := range ids.Node(len(c.nodes)) {
			c.nodes[id+1].Tick(1 << 20)
		}
	}
}

func (c *testCluster) setConnected(a, b ids.Node, isConnected bool) {
	for _, pair := range [][2]ids.Node{{a, b}, {b, a}} {
		c.isCut[pair] = !isConnected
		link := c.nodes[pair[0]].GetLink(pair[1])
		link.IsAlive = isConnected
		link.Connection++
	}
}
