package rollback

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/node/componenttest"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/routing"
	"pacelog/internal/node/rpc"
	"pacelog/internal/raft"
	"pacelog/internal/transport"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// The model is one restarted replica with an empty log, and the real Detector. Node 2 has an empty log too. Node 3 is
// in lostTerm, and holds an entry that committed with a write which this replica has lost.

const lostTerm = 2

type action uint8

const (
	confirmByNode2 action = iota
	confirmByNode3
	pollNode2
	pollNode3
	pollBothNodes
	advanceVerification
	receiveLostEntry
	passFloorTimeout
	delayHandshakeOfNode3
	findFork

	actionCount
)

// history is what has happened, as recorded outside the Detector.
type history struct {
	isConfirmedBy                                            [4]bool
	hasFullPoll, hasAnyPoll, hasTimedOut, hasWaited, hasFork bool
	isNode3Connecting                                        bool // its link is not alive yet
}

type model struct {
	*componenttest.Fixture
	Directory
	Calls
	history
	detector       Detector
	replica        *group.Group
	answeringNodes []ids.Node
	answerCount    int
}

func (m *model) GetBoot() datadir.Boot { return datadir.Boot{Number: 2} }

// GetClusterVersion returns one at which a confirmation is not saved, because the model has no WAL.
func (m *model) GetClusterVersion() version.Cluster { return version.Cluster5 }

func (m *model) FindRoute(ids.Group) *routing.Route { return nil }

func (m *model) HasLiveRemoteLeader(ids.Group) bool { return false }

func (m *model) StartCall(target ids.Node, _ transport.Lane, method string, _ []byte, _ time.Duration, done func(rpc.Result)) {
	m.hasAnyPoll = true
	if !slices.Contains(m.answeringNodes, target) {
		done(rpc.Result{Err: nodeerr.ErrOutcomeUnknown})
		return
	}
	if method == methodListIsolatedGroups {
		done(rpc.Result{})
		return
	}
	var term, lastIndex uint64
	if target == 3 {
		term, lastIndex = lostTerm, 1
	}
	var w wire.Writer
	for _, field := range []uint64{uint64(m.replica.ID), uint64(target), term, term, lastIndex} {
		w.PutUint(field)
	}
	m.replica.GetMembership().Encode(&w)
	m.answerCount++
	m.hasFullPoll = m.hasFullPoll || m.answerCount == 2
	done(rpc.Result{Payload: w.Buffer})
}

func (m *model) MayBeReachable(id ids.Node) bool { return id == 3 && m.isNode3Connecting }

// modelPeers lets contradictionTimeout pass only with passFloorTimeout, which keeps the model finite.
type modelPeers struct {
	*componenttest.Peers
	model *model
}

func (p modelPeers) GetNetworkStartTime() time.Duration {
	if p.model.hasWaited {
		return 1
	}
	return p.model.Context.Now()
}

func runModel(t *testing.T, isCopy bool, actions []action) *model {
	m := &model{Fixture: componenttest.NewFixture(t)}
	m.detector.Init(m.Context, Dependencies{Network: m, Directory: m, Calls: m, Routes: m, Groups: m.Groups, Peers: modelPeers{m.Peers, m}})
	m.detector.marker.isCopy = isCopy
	m.replica = m.AddFollower()
	m.replica.SuspendVoting()
	for _, next := range actions {
		m.applyAction(next)
	}
	return m
}

func (m *model) applyAction(next action) {
	switch next {
	case confirmByNode2:
		m.confirmBoot(2)
	case confirmByNode3:
		m.confirmBoot(3)
	case pollNode2:
		m.pollVoters(2)
	case pollNode3:
		m.pollVoters(3)
	case pollBothNodes:
		m.pollVoters(2, 3)
	case advanceVerification:
		m.detector.AdvanceVerification(m.replica)
	case receiveLostEntry:
		m.deliverMessage(raft.Message{Kind: raft.MessageAppend, From: 3, Term: lostTerm, Entries: []raft.Entry{
			{Index: 1, Term: lostTerm, Kind: raft.FirstUserEntry, Data: batch.Build(make([]batch.Record, 1))},
		}})
	case passFloorTimeout:
		m.RunFor(voteFloorTimeout)
		m.hasWaited, m.hasTimedOut = true, m.hasAnyPoll
	case delayHandshakeOfNode3:
		if !m.isConfirmedBy[3] {
			m.isNode3Connecting, m.Peers.EnsurePeer(3).Link.IsAlive = true, false
		}
	default:
		m.detector.applyEvent(m.replica, forkFound)
		m.hasFork = true
	}
}

func (m *model) confirmBoot(id ids.Node) {
	m.detector.RecordConfirmation(m.Peers.EnsurePeer(id))
	m.isConfirmedBy[id], m.Peers.EnsurePeer(id).Link.IsAlive = true, true
	m.isNode3Connecting = m.isNode3Connecting && id != 3
}

func (m *model) pollVoters(answeringNodes ...ids.Node) {
	m.answeringNodes, m.answerCount = answeringNodes, 0
	m.detector.voterPolling.nextTime = 0
	m.detector.tickVoteFloors()
}

// deliverMessage has the condition of replicas.Driver.
func (m *model) deliverMessage(message raft.Message) {
	if m.detector.AdvanceVerification(m.replica) {
		m.replica.Step(ids.Node(message.From), &message)
		m.SyncReplica(m.replica)
		m.replica.Tick(math.MaxInt)
	}
}

func (m *model) requestVote(term uint64, logEnd raft.LogEnd) (isGranted bool) {
	m.deliverMessage(raft.Message{
		Kind: raft.MessageVote, From: 2, Term: term, LogTerm: logEnd.Term, Index: logEnd.Index, IsTransfer: true,
	})
	return slices.ContainsFunc(m.Peers.RaftMessages, func(sent raft.Message) bool {
		return sent.Kind == raft.MessageVoteReply && !sent.IsRejected
	})
}

func checkModel(t *testing.T, isCopy bool, actions []action) {
	replay := func(more ...action) *model { return runModel(t, isCopy, slices.Concat(actions, more)) }
	check := func(isMet bool, rule string) {
		require.True(t, isMet, "%s; isCopy %t, actions %d", rule, isCopy, actions)
	}
	m := replay()
	if m.detector.IsVerified(m.replica) {
		check(!m.hasFork, "a fork is final")
		check(m.isConfirmedBy[2] || m.isConfirmedBy[3], "a majority confirms the boot")
		hasAllConfirmations := m.isConfirmedBy[2] && m.isConfirmedBy[3]
		check(hasAllConfirmations || m.hasWaited, "each peer has time to contradict the boot")
		check(!isCopy || (hasAllConfirmations && m.hasFullPoll), "all voters confirm and answer a copy")
	}
	if replay().requestVote(lostTerm+1, raft.LogEnd{}) {
		check(!isCopy && m.hasTimedOut, "only voteFloorTimeout permits a vote for a log without the lost entry")
	}
	fullLog := raft.LogEnd{Term: lostTerm, Index: 1}
	check(!isCopy || !replay().requestVote(lostTerm, fullLog), "a copy does not vote in a term of its original")
	m = replay(confirmByNode2, confirmByNode3, pollBothNodes, receiveLostEntry)
	check(m.hasFork != (m.detector.getReplicaState(m.replica) == stateActive), "only a fork prevents stateActive")
	check(m.hasFork != m.requestVote(lostTerm+1, fullLog), "an active replica votes")
}

func TestEveryReachableStateKeepsTheVotingRules(t *testing.T) {
	type modelState struct {
		history
		stored, effective replicaState
		hasFloor          bool
		term, lastIndex   uint64
	}
	reachedStates := map[replicaState]bool{}
	for _, isCopy := range []bool{false, true} {
		isVisited := map[modelState]bool{}
		for queue := [][]action{nil}; len(queue) > 0; queue = queue[1:] {
			m := runModel(t, isCopy, queue[0])
			g := m.replica
			state := modelState{
				m.history, getState(g).verification, m.detector.getReplicaState(g), g.HasVoteFloor(), g.GetTerm(), g.GetLastIndex(),
			}
			if isVisited[state] {
				continue
			}
			isVisited[state], reachedStates[state.effective] = true, true
			checkModel(t, isCopy, queue[0])
			for next := range actionCount {
				queue = append(queue, append(slices.Clone(queue[0]), next))
			}
		}
		t.Logf("isCopy %t: %d states", isCopy, len(isVisited))
	}
	require.Len(t, reachedStates, int(stateCount))
}

func TestNoTransitionReturnsToAnEarlierState(t *testing.T) {
	for state := range stateCount {
		require.Equal(t, stateDiverged, transitions[state][forkFound])
		for event := range forkFound {
			next := transitions[state][event]
			require.GreaterOrEqual(t, next, state, "event %d", event)
			require.Equal(t, state == stateDiverged, next == stateDiverged, "state %d, event %d", state, event)
			isActive := state == stateActive || (state == stateFloored && event == floorReached)
			require.Equal(t, isActive, next == stateActive, "state %d, event %d", state, event)
		}
	}
}
