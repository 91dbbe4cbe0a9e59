package httpapi

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// modelCatalog is one version of a catalog with a single topic.
type modelCatalog struct {
	generation uint64
	topic      *controller.Topic
}

// modelGroup hosts the only voter of a group.
type modelGroup struct {
	*replica.Replica
	id       ids.Group
	catalog  modelCatalog
	sequence uint64
	now      time.Duration

	mayPrecedeRecovery bool
}

func (g *modelGroup) Now() time.Duration                       { return g.now }
func (*modelGroup) GetWallTime() time.Time                     { return time.UnixMilli(1) }
func (*modelGroup) GetAppendTime() time.Time                   { return time.UnixMilli(1) }
func (*modelGroup) GetJitter(time.Duration) time.Duration      { return 0 }
func (*modelGroup) GetLink(ids.Node) *raft.Link                { return &raft.Link{} }
func (*modelGroup) GetElectionPriority() raft.ElectionPriority { return raft.NormalPriority }
func (*modelGroup) CanFillDisk() bool                          { return false }
func (*modelGroup) GetEpoch() uint64                           { return 1 }
func (*modelGroup) GetQuiescenceKey() uint64                   { return 0 }
func (*modelGroup) AdvanceEpoch()                              {}
func (*modelGroup) Send(ids.Node, *raft.Message)               {}
func (*modelGroup) BeginRecord() *wire.Writer                  { return &wire.Writer{} }
func (g *modelGroup) EndRecord(bool) uint64                    { g.sequence++; return g.sequence }
func (g *modelGroup) GetOpenSequence() uint64                  { return g.sequence + 1 }
func (*modelGroup) AddOmittedBytes(int)                        {}
func (*modelGroup) MarkDirty()                                 {}
func (*modelGroup) GetPredecessorEndTime() int64               { return 0 }
func (*modelGroup) ReserveProducerMemory(int) error            { return nil }
func (*modelGroup) IsOwnerRevoked(uint64) bool                 { return false }
func (*modelGroup) IsSameUser(uint64, string) bool             { return false }
func (g *modelGroup) MayPrecedeRecovery() bool                 { return g.mayPrecedeRecovery }
func (g *modelGroup) GetCatalogGeneration() uint64             { return g.catalog.generation }

func (*modelGroup) GetCurrentOwner(stored uint64, _ int64) uint64 { return stored }

func (g *modelGroup) GetTopicGroupCount() int {
	if !slices.Contains(g.catalog.topic.Groups, g.id) {
		return 0
	}
	return len(g.catalog.topic.Groups)
}

func (g *modelGroup) HasRetainedGroups(count replica.Version) bool {
	return count.Number >= 1 && count.Number <= int64(g.GetTopicGroupCount()) &&
		new(controller.Catalog).IsCreatedBefore(g.catalog.topic.Groups[count.Number-1], count.Generation+1)
}

func (g *modelGroup) commitEntries() {
	g.Flush()
	g.HandleSynced(g.sequence)
	g.ResolveWaiters()
}

func (g *modelGroup) electLeader() {
	for range 3 {
		g.now += time.Hour
		g.Tick(math.MaxInt)
		g.commitEntries()
	}
}

type baseBuffer struct{ wire.Writer }

func (b *baseBuffer) BeginBase(bool) *wire.Writer { return &b.Writer }
func (b *baseBuffer) EndBase() int                { return len(b.Buffer) }

// modelSender is a node whose catalog may lag. It calls the leaders directly.
type modelSender struct {
	Node
	model          *growthModel
	server         *Server
	catalog        modelCatalog
	unroutedGroup  ids.Group
	beforeAppend   func()
	isParticipant  bool // of every recovery
	isViewOutdated bool // the catalog came from a peer, before any announcement of the recovered metadata group
}

func (*modelSender) GetID() ids.Node                   { return 1 }
func (s *modelSender) GetCatalogGeneration() uint64    { return s.catalog.generation }
func (s *modelSender) GetCatalog() *controller.Catalog { return s.model.placements }

func (s *modelSender) GetCatalogStatus() node.CatalogStatus {
	isBehind := s.catalog.generation < s.model.getCatalog().generation
	return node.CatalogStatus{IsCurrent: true, MayHaveMissedChanges: isBehind, MayPrecedeRecovery: isBehind && s.isParticipant}
}

func (s *modelSender) GetGroupView(id ids.Group) node.GroupView {
	view := node.GroupView{Leader: ids.NoNode, Term: raft.GetFirstTerm(s.catalog.generation)}
	if s.isViewOutdated {
		view.Term = 0
	}
	if id != s.unroutedGroup {
		view.Leader = 1
	}
	return view
}

func (*modelSender) GetGroupConfig(topic *controller.Topic, _ ids.Group) *controller.TopicConfig {
	return &topic.Config
}

func (s *modelSender) Append(requests ...*node.AppendRequest) {
	if s.beforeAppend != nil {
		s.beforeAppend()
	}
	request := requests[0]
	g := s.model.groups[request.Group]
	proposal := replica.Proposal{Batch: request.Batch, Named: request.Producer, GroupCount: request.GroupCount}
	proposal.Completer = replica.CompleterFunc(func(outcome replica.Outcome) {
		request.Done(node.AppendResult{Err: outcome.Err, BaseOffset: outcome.BaseOffset, IsDuplicate: outcome.IsDuplicate})
	})
	if checked := g.Deduplicate(&proposal); checked.Classification == replica.NewBatch {
		g.Propose(&proposal, &checked)
	} else {
		g.AnswerUnproposed(&proposal, &checked)
	}
	g.commitEntries()
}

func (s *modelSender) StartLookup(lookup *node.Lookup) {
	g := s.model.groups[lookup.Group]
	previous, isReady, err := g.ResolvePreviousAppend(lookup.Append, 0)
	if !isReady {
		g.commitEntries()
		previous, isReady, err = g.ResolvePreviousAppend(lookup.Append, 0)
	}
	require.True(s.model.t, isReady)
	lookup.Done(node.LookupResult{Err: err, Producer: previous.Last, Offset: previous.Offset, IsDuplicate: previous.IsDuplicate})
}

// modelAppend is an append of the producer "truck".
type modelAppend struct {
	key      string
	sequence int64
	mapping  []ids.Group // the topic's groups in the catalog with which it was stored, or nil
}

// sendAppend returns an error if the append is stored again although the sender's catalog includes its first mapping.
// No node can find an append whose mapping a recovery has forgotten.
func (s *modelSender) sendAppend(a *modelAppend) (isAccepted bool, err error) {
	topic := s.catalog.topic
	response, failure := s.server.appendRecords(s.model.t.Context(), &routedOperation{
		topic: topic, index: noPartition, records: []batch.Record{{Key: []byte(a.key), Timestamp: 1}},
		producer: &replica.NamedProducer{Name: "truck", Sequence: a.sequence, GroupCount: len(topic.Groups)},
	})
	if failure != nil || response.IsDuplicate {
		return failure == nil, nil
	}
	if a.mapping != nil && slices.Contains(topic.Groups, a.mapping[len(a.mapping)-1]) {
		return true, fmt.Errorf("sequence %d is stored twice, with groups %v and %v", a.sequence, a.mapping, topic.Groups)
	}
	a.mapping = topic.Groups
	return true, nil
}

// growthModel runs the real routing of appends and real replicas under scripted catalogs.
type growthModel struct {
	t          *testing.T
	history    []modelCatalog
	groups     map[ids.Group]*modelGroup
	placements *controller.Catalog // of every group, even a forgotten one
	senders    [3]*modelSender
}

func newGrowthModel(t *testing.T, config controller.TopicConfig, groupCount int) *growthModel {
	m := &growthModel{
		t: t, history: []modelCatalog{{topic: &controller.Topic{Config: config}}}, groups: map[ids.Group]*modelGroup{},
		placements: &controller.Catalog{Groups: map[ids.Group]*controller.Group{}},
	}
	m.addGroups(groupCount)
	for index := range m.senders {
		s := &modelSender{model: m, catalog: m.getCatalog()}
		s.server, m.senders[index] = &Server{node: s, stopContext: t.Context()}, s
	}
	return m
}

func (m *growthModel) getCatalog() modelCatalog { return m.history[len(m.history)-1] }

// addGroups commits the count in the previous groups, whose leaders keep their catalogs.
func (m *growthModel) addGroups(addedCount int) {
	previous := m.getCatalog()
	next := modelCatalog{previous.generation, new(*previous.topic)}
	if count := len(previous.topic.Groups); count > 0 {
		next.topic.PreviousGroupCounts = append(slices.Clip(next.topic.PreviousGroupCounts), count)
	}
	self := raft.Member{ID: 1, IsVoter: true}
	for range addedCount {
		g := &modelGroup{id: ids.Group(next.generation<<32) + ids.MetadataGroup + ids.Group(len(m.groups)+1), catalog: next}
		var err error
		g.Replica, err = replica.New(g, self, replica.NewFirstCheckpoint(&raft.Membership{NextID: 2, Members: []raft.Member{self}}))
		require.NoError(m.t, err)
		g.electLeader()
		g.ProposeClusterVersion(version.NewestCluster)
		g.commitEntries()
		m.groups[g.id], m.placements.Groups[g.id] = g, &controller.Group{}
		next.topic.Groups = append(slices.Clip(next.topic.Groups), g.id)
	}
	for _, id := range previous.topic.Groups {
		m.groups[id].ProposeGroupCount(replica.Version{Generation: next.generation, Number: int64(len(next.topic.Groups))})
		m.groups[id].commitEntries()
	}
	m.history = append(m.history, next)
}

// recoverCatalog starts a generation from source. The leaders learn of it at once, and the senders do not.
func (m *growthModel) recoverCatalog(source modelCatalog) {
	m.history = append(m.history, modelCatalog{m.getCatalog().generation + 1, source.topic})
	for _, g := range m.groups {
		g.catalog = m.getCatalog()
	}
}

func (m *growthModel) reloadGroup(g *modelGroup) {
	var base baseBuffer
	g.SaveBase(&base)
	var err error
	g.Replica, err = replica.DecodeBase(g, &wire.Reader{Buffer: base.Buffer})
	require.NoError(m.t, err)
	g.electLeader()
}

func TestGrowthsAndRecoveriesCauseNoDuplicateAndNoLastingRefusal(t *testing.T) {
	config := newFakeCluster(t).GetCatalog().Topics["events"].Config
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := newGrowthModel(t, config, 1+random.IntN(2))
		var appends []*modelAppend
		addAppend := func(keyIndex int) *modelAppend {
			appends = append(appends, &modelAppend{key: fmt.Sprint("key", keyIndex), sequence: int64(len(appends))})
			return appends[len(appends)-1]
		}
		const keyCount = 8
		for range 200 {
			current, sender := m.getCatalog(), m.senders[random.IntN(len(m.senders))]
			g := m.groups[current.topic.Groups[random.IntN(len(current.topic.Groups))]]
			var err error
			switch draw := random.IntN(100); {
			case draw < 3:
				m.addGroups(1 + random.IntN(2))
			case draw < 5 && current.generation < 2:
				m.recoverCatalog(m.history[1+random.IntN(len(m.history)-1)])
			case draw < 8:
				m.reloadGroup(g)
			case draw < 15:
				g.catalog = current
			case draw < 25:
				sender.catalog = current
			case draw < 30 || len(appends) == 0:
				addAppend(random.IntN(keyCount)) // later sequences overtake it
			case draw < 65:
				_, err = sender.sendAppend(addAppend(random.IntN(keyCount)))
			default:
				_, err = sender.sendAppend(appends[len(appends)-1-random.IntN(min(len(appends), 12))])
			}
			require.NoError(t, err, "seed %d", seed)
		}
		for keyIndex := range keyCount {
			sender := m.senders[keyIndex%len(m.senders)]
			sender.catalog = m.getCatalog()
			isAccepted, _ := sender.sendAppend(addAppend(keyIndex))
			require.True(t, isAccepted, "seed %d: key %d stays refused", seed, keyIndex)
		}
	}
}

// appendDuringForgottenGrowth stores an append while a growth is forgotten, of which the first sender has cached a bound.
func appendDuringForgottenGrowth(t *testing.T) (*growthModel, *modelAppend) {
	m, key := newGrowthModel(t, newFakeCluster(t).GetCatalog().Topics["events"].Config, 2), findKey(1, 0)
	requireStored := func(sender *modelSender, a *modelAppend) {
		sender.catalog = m.getCatalog()
		isAccepted, _ := sender.sendAppend(a)
		require.True(t, isAccepted)
	}
	original, retried := m.getCatalog(), &modelAppend{key: key, sequence: 2}
	m.addGroups(1)
	requireStored(m.senders[0], &modelAppend{key: key, sequence: 1})
	m.recoverCatalog(original)
	requireStored(m.senders[1], retried)
	return m, retried
}

func retryAfterRepeatedGrowth(t *testing.T, prepareSender func(*modelSender)) error {
	m, retried := appendDuringForgottenGrowth(t)
	m.addGroups(1)
	prepareSender(m.senders[0])
	isAccepted, err := m.senders[0].sendAppend(retried)
	require.True(t, isAccepted)
	return err
}

func TestCachedBoundOfAForgottenGrowthIsNotUsed(t *testing.T) {
	require.NoError(t, retryAfterRepeatedGrowth(t, func(s *modelSender) { s.catalog = s.model.getCatalog() }))
	require.NoError(t, retryAfterRepeatedGrowth(t, func(*modelSender) {}), "the sender has missed the recovery")
	require.NoError(t, retryAfterRepeatedGrowth(t, func(s *modelSender) { s.catalog, s.isViewOutdated = s.model.getCatalog(), true }))
}

func TestSenderThatMissedARecoveryAndKnowsNoPreviousLeaderWritesARetryOnce(t *testing.T) {
	for name, restoreGrowth := range map[string]func(*growthModel){
		"repeated": func(m *growthModel) { m.addGroups(1) },
		"restored": func(m *growthModel) { m.recoverCatalog(m.senders[0].catalog) },
	} {
		m, retried := appendDuringForgottenGrowth(t)
		restoreGrowth(m)
		sender := m.senders[0]
		sender.unroutedGroup = sender.catalog.topic.Groups[1]
		_, err := sender.sendAppend(retried)
		require.NoError(t, err, name)

		sender.unroutedGroup = ids.MetadataGroup
		isAccepted, err := sender.sendAppend(retried)
		require.NoError(t, err, name)
		require.True(t, isAccepted, name)
	}
}

func TestParticipantsWithTheOldCatalogWriteARetryOnce(t *testing.T) {
	m, retried := appendDuringForgottenGrowth(t)
	sender := m.senders[0]
	sender.isParticipant, sender.unroutedGroup = true, sender.catalog.topic.Groups[1]
	m.groups[sender.catalog.topic.Groups[0]].catalog = sender.catalog
	_, _ = sender.sendAppend(retried) // its own check excuses the partitions of a forgotten growth
	require.EqualValues(t, 1, m.groups[sender.catalog.topic.Groups[0]].GetState().NextOffset, "only the earlier sequence is stored there")
}

func TestForwardedRequestKeepsItsBoundGeneration(t *testing.T) {
	for _, user := range []string{"", "driver"} {
		for _, generation := range []*uint64{nil, new(uint64(0)), new(uint64(500))} {
			request := groupRequest{kind: producerKind, producer: &replica.NamedProducer{Name: "truck", RecreatedUser: user, BoundGeneration: generation}}
			decoded, err := decodeGroupRequest(request.encode())
			require.NoError(t, err)
			require.Equal(t, request.producer, decoded.producer)
		}
	}
}

// The append would otherwise wait for its leader, and be sent unchecked when the node reconnects.
func TestIsolatedSenderUsesNoCachedBound(t *testing.T) {
	cluster := newFakeCluster(t)
	server, topic := cluster.startServer(1, Config{}), cluster.GetCatalog().Topics["fleet"]
	cluster.update(func() { cluster.leader = ids.NoNode })
	require.True(t, server.mayUseCachedBound(partition{topic, 0}, partition{topic, 1}))
	cluster.mayHaveMissedChanges.Store(true)
	require.False(t, server.mayUseCachedBound(partition{topic, 0}, partition{topic, 1}))
}

func TestAppendThatWaitsDuringARecoveryIsWrittenOnce(t *testing.T) {
	m := newGrowthModel(t, newFakeCluster(t).GetCatalog().Topics["events"].Config, 2)
	original, retried, sender := m.getCatalog(), &modelAppend{key: findKey(1, 0)}, m.senders[0]
	m.addGroups(1)
	sender.catalog = m.getCatalog()
	sender.beforeAppend = func() {
		m.recoverCatalog(original)
		m.senders[1].catalog = m.getCatalog()
		isAccepted, err := m.senders[1].sendAppend(retried)
		require.NoError(t, err)
		require.True(t, isAccepted)
		m.addGroups(1)
		for _, g := range m.groups {
			g.catalog = m.getCatalog()
		}
	}
	_, err := sender.sendAppend(retried)
	require.NoError(t, err)
}

func TestAppendThatWaitsForALeaderWithTheOldCatalogIsWrittenOnce(t *testing.T) {
	m := newGrowthModel(t, newFakeCluster(t).GetCatalog().Topics["events"].Config, 2)
	original, retried, sender := m.getCatalog(), &modelAppend{key: findKey(1, 0)}, m.senders[0]
	m.addGroups(1)
	sender.catalog = m.getCatalog()
	leader := m.groups[sender.catalog.topic.Groups[0]]
	sender.beforeAppend = func() {
		m.recoverCatalog(original)
		leader.catalog, leader.mayPrecedeRecovery = sender.catalog, true
		m.senders[1].catalog = m.getCatalog()
		isAccepted, err := m.senders[1].sendAppend(retried)
		require.NoError(t, err)
		require.True(t, isAccepted)
	}
	_, _ = sender.sendAppend(retried) // its own check excuses the partitions of a forgotten growth
	var recordCount int64
	for _, g := range m.groups {
		recordCount += g.GetState().NextOffset
	}
	require.EqualValues(t, 1, recordCount)
}

func TestRepeatedAttemptWithoutPreviousPartitionsHasNoBoundGeneration(t *testing.T) {
	m := newGrowthModel(t, newFakeCluster(t).GetCatalog().Topics["events"].Config, 2)
	m.recoverCatalog(m.getCatalog())
	_, failure := m.senders[0].server.appendRecords(t.Context(), &routedOperation{
		topic: m.getCatalog().topic, index: noPartition, records: []batch.Record{{Key: []byte("key"), Timestamp: 1}},
		producer: &replica.NamedProducer{Name: "truck", GroupCount: 2, BoundGeneration: new(uint64(0))},
	})
	require.Nil(t, failure)
}
