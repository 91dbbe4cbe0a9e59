package raft

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/delta"
	"pacelog/internal/wire"
)

const commonText = "this text is common to all entries, and therefore a part of each dictionary;"

// proposeSimilar returns the concatenated data.
func (n *testNode) proposeSimilar(count int) string {
	var all strings.Builder
	for range count {
		data := fmt.Sprint("entry ", n.GetLastIndex(), commonText)
		all.WriteString(data)
		n.ProposeCompressed(Entry{Kind: FirstUserEntry, Data: []byte(data)}, n.PrepareDraft([]byte(data)))
		n.cluster.settle()
	}
	return all.String()
}

func (c *testCluster) requireState(expected string) {
	for id, n := range c.nodes {
		require.Equal(c.t, expected, string(n.state), "node %d", id)
	}
}

func TestReplayFromAnyBaseFindsTheDictionaryTwice(t *testing.T) {
	c := newTestCluster(t, 3)
	expected := c.nodes[1].proposeSimilar(20)
	for _, n := range c.nodes {
		var w wire.Writer
		n.EncodeBase(&w)
		n.base = w.Buffer
		clear(n.records)
	}
	expected += c.nodes[1].proposeSimilar(20)
	c.runFor(time.Second)
	for _, n := range c.nodes {
		n.records = slices.DeleteFunc(n.records, func(record []byte) bool { return record == nil })
		require.Equal(t, dictionaryCopyCount, bytes.Count(slices.Concat(n.records...), []byte(commonText)))
		n.restart()
	}
	c.requireState(expected)
}

func TestFollowerWithoutTheDictionaryGetsItAgain(t *testing.T) {
	c := newTestCluster(t, 3)
	expected := c.nodes[1].proposeSimilar(20)
	c.nodes[2].dictionaries = dictionaries{}
	expected += c.nodes[1].proposeSimilar(1)
	require.Less(t, c.nodes[2].GetLastIndex(), c.nodes[1].GetLastIndex(), "the entry came without the dictionary")
	c.runFor(retransmitTimeout + 100*time.Millisecond)
	c.requireState(expected)
	require.True(t, c.nodes[2].status.IsComplete, "it needed no checkpoint")
}

func TestIdleGroupRetainsNoDictionary(t *testing.T) {
	c := newTestCluster(t, 3)
	expected := c.nodes[1].proposeSimilar(20)
	c.runFor(4 * dictionaryTimeout)
	require.Zero(t, c.nodes[1].PrepareDraft([]byte(commonText)))
	for id, n := range c.nodes {
		require.Zero(t, n.dictionaries)
		require.Nil(t, c.nodes[1].leader.findFollower(ReplicaID(id)).sentDictionary)
	}
	expected += c.nodes[1].proposeSimilar(20)
	c.runFor(50 * time.Millisecond)
	c.requireState(expected)
}

func TestFollowersKeepTheDictionaryDuringLargeEntries(t *testing.T) {
	c := newTestCluster(t, 3)
	leader := c.nodes[1]
	leader.proposeSimilar(20)
	for range 8 {
		leader.ProposeCompressed(Entry{Kind: FirstUserEntry, Data: make([]byte, delta.MaxRawBytes+1)}, delta.Draft{})
		c.runFor(dictionaryTimeout / 2)
	}
	leader.proposeSimilar(1)
	require.Equal(t, leader.GetLastIndex(), leader.GetCommitIndex(), "the small entry needs no retransmission")
}

// A frame also holds the entries of other groups, so one small entry must not keep it in memory.
func TestReceivedEntryDoesNotRetainItsFrame(t *testing.T) {
	follower := newTestCluster(t, 3).nodes[2]
	var frame wire.Writer
	sent := Message{
		Kind: MessageAppend, From: 1, To: 2, Term: follower.GetTerm(), Index: follower.GetLastIndex(), LogTerm: follower.GetTerm(),
		Entries: []Entry{{Term: follower.GetTerm(), Kind: FirstUserEntry, Data: []byte("small")}},
	}
	sent.Encode(&frame)
	var received Message
	received.Decode(&wire.Reader{Buffer: frame.Buffer})
	follower.Step(1, &received)
	clear(frame.Buffer)
	require.Equal(t, "small", string(follower.tail.getEntry(sent.Index+1).Data))
}
