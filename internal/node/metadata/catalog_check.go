package metadata

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/access"
	"pacelog/internal/node/group"
	"pacelog/internal/node/rounds"
	"pacelog/internal/node/rpc"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

const (
	methodGetCatalogEnd  = "node.catalog-end"
	methodConfirmLeaders = "node.confirm-leaders"
	// groupConfirmationTimeout is how long a check waits for the topics' groups before it asks the metadata leader too.
	groupConfirmationTimeout = 100 * time.Millisecond
)

// TopicConfirmation is the result of ConfirmTopics.
type TopicConfirmation struct {
	// IsCatalogConfirmed means that the catalog holds every change that had committed before the call, and
	// IsCatalogBehind that it lacks one. Neither is set without an answer from the metadata leader.
	IsCatalogConfirmed, IsCatalogBehind bool
	// ConfirmedIDs holds the topics that one of their own groups has confirmed.
	ConfirmedIDs map[[16]byte]bool
}

// IsConfirmed reports that no newer topic had the name of topic when ConfirmTopics was called, and that no completed
// command had given it more groups. topic must come from a catalog that was read after the result.
func (c TopicConfirmation) IsConfirmed(topic *controller.Topic) bool {
	return c.IsCatalogConfirmed || c.ConfirmedIDs[topic.ID]
}

// topicCheck is one call of ConfirmTopics. It counts only the answers to requests that were sent after it began.
type topicCheck struct {
	unconfirmed  []*controller.Topic
	confirmedIDs map[[16]byte]bool
	catalogEnd   commandReply // zero until the metadata leader has answered
	hasTopics    bool
	isUrgent     bool
	usesGroups   bool
	usesCatalog  bool
	startTime    time.Duration
	deadline     time.Duration
	done         func(TopicConfirmation)
}

// topicChecks share their requests: at most one of each method is open to a node.
type topicChecks struct {
	waiting               []*topicCheck
	isPolling             bool
	isCatalogEndRequested bool
	isLeaderAsked         map[ids.Node]bool
}

// ConfirmTopics finds out which of topics have not been deleted and created again. The proof is a leader that a
// majority confirms after the call: of the metadata group, or of one of the topic's groups, because a name is reserved
// until each group has lost its majority. A node that knows of no unapplied catalog change asks the groups first, which
// keeps the metadata leader off the clients' path. Any other asks them if there is no metadata leader, or after
// LivenessTimeout. With isUrgent they are asked at once, and no election is awaited. done is called within
// ConfirmationTimeout.
func (s *Service) ConfirmTopics(topics []*controller.Topic, isUrgent bool, done func(TopicConfirmation)) {
	check := &topicCheck{
		unconfirmed: slices.Clone(topics), confirmedIDs: map[[16]byte]bool{}, isUrgent: isUrgent, done: done,
		hasTopics: len(topics) > 0, usesCatalog: len(topics) == 0,
	}
	s.Loop.Post(func() {
		check.startTime, check.deadline = s.Now(), s.Now()+access.ConfirmationTimeout
		s.checks.waiting = append(s.checks.waiting, check)
		if !s.checks.isPolling {
			s.pollTopicChecks()
		} else if len(s.checks.waiting) == 1 {
			s.advanceTopicChecks() // only concurrent checks wait for the next poll, to share its requests
		}
	})
}

// ConfirmCatalog is ConfirmTopics without any topic.
func (s *Service) ConfirmCatalog(done func(isConfirmed, isBehind bool)) {
	s.ConfirmTopics(nil, false, func(result TopicConfirmation) {
		done(result.IsCatalogConfirmed, result.IsCatalogBehind)
	})
}

func (s *Service) pollTopicChecks() {
	if s.checks.isPolling = len(s.checks.waiting) > 0; s.checks.isPolling {
		s.Loop.After(rounds.LivenessPollInterval, s.pollTopicChecks)
		s.advanceTopicChecks()
	}
}

func (s *Service) advanceTopicChecks() {
	checks := &s.checks
	metadataLeader := s.Indirect.GetClientGroupView(ids.MetadataGroup).Leader
	expectsCatalog := metadataLeader != ids.NoNode || !s.IsCatalogCurrent() // a starting node may not have heard the leader yet
	groupsByLeader, hasLeader := map[ids.Node][]ids.Group{}, map[*controller.Topic]bool{}
	topics := map[ids.Group]*controller.Topic{}
	isCatalogSettled := s.isCatalogSettled()
	for _, check := range checks.waiting {
		age := s.Now() - check.startTime
		check.usesCatalog = check.usesCatalog || !isCatalogSettled || age >= groupConfirmationTimeout
		// Without a topic there is no group to fall back on, so a known leader has until the deadline.
		mayFallBack := check.hasTopics || metadataLeader == ids.NoNode
		check.usesGroups = check.isUrgent || !check.usesCatalog || !expectsCatalog || mayFallBack && age >= rounds.LivenessTimeout
		if !check.usesGroups {
			continue
		}
		expectsAnswer := expectsCatalog
		for _, topic := range check.unconfirmed {
			if _, isVisited := hasLeader[topic]; !isVisited {
				group, leader := s.selectConfirmingGroup(topic)
				hasLeader[topic] = leader != ids.NoNode
				if hasLeader[topic] && !checks.isLeaderAsked[leader] {
					groupsByLeader[leader], topics[group] = append(groupsByLeader[leader], group), topic
				}
			}
			expectsAnswer = expectsAnswer || hasLeader[topic]
			check.usesCatalog = check.usesCatalog || !hasLeader[topic]
		}
		// A topic without any leader must not delay the others.
		if !expectsAnswer && (check.isUrgent || len(check.confirmedIDs) > 0) {
			check.deadline = s.Now()
		}
	}
	s.requestCatalogEnd(metadataLeader)
	for _, leader := range slices.Sorted(maps.Keys(groupsByLeader)) {
		s.requestLeaderConfirmations(leader, groupsByLeader[leader], topics)
	}
	s.completeTopicChecks()
}

func (s *Service) isCatalogSettled() bool {
	if !s.IsCatalogCurrent() || !s.IsCatalogFresh() {
		return false
	}
	g := s.Groups.FindGroup(ids.MetadataGroup)
	return g.GetLastIndex() == g.GetCommitIndex()
}

// selectConfirmingGroup prefers a leader without an open request, so that a silent one delays nothing.
func (s *Service) selectConfirmingGroup(topic *controller.Topic) (group ids.Group, leader ids.Node) {
	const maxCandidateCount = 64 // once all leaders are asked, each poll would scan the whole topic
	leader, firstIndex := ids.NoNode, s.Random.IntN(len(topic.Groups))
	for index := range topic.Groups {
		candidate := topic.Groups[(firstIndex+index)%len(topic.Groups)]
		if view := s.Indirect.GetClientGroupView(candidate); view.Leader != ids.NoNode {
			group, leader = candidate, view.Leader
			if !s.checks.isLeaderAsked[leader] || index >= maxCandidateCount {
				break
			}
		}
	}
	return group, leader
}

func (s *Service) completeTopicChecks() {
	s.checks.waiting = slices.DeleteFunc(s.checks.waiting, func(check *topicCheck) bool {
		isBehind := !s.catchUpWith(check.catalogEnd)
		result := TopicConfirmation{IsCatalogConfirmed: check.catalogEnd.Offset > 0 &&
			!isBehind, IsCatalogBehind: isBehind, ConfirmedIDs: check.confirmedIDs}
		isDone := result.IsCatalogConfirmed || (check.usesGroups && len(check.unconfirmed) == 0) ||
			s.Now() >= check.deadline || s.IsStopped()
		if isDone {
			check.unconfirmed = nil // a late answer must not change the result
			check.done(result)
		}
		return isDone
	})
}

// getReplyVersion returns the catalog version that a reply of the metadata leader names.
func (s *Service) getReplyVersion(reply commandReply) replica.Version {
	if reply.Term == 0 {
		return replica.Version{Generation: s.GetCatalogVersion().Generation, Number: reply.Offset}
	}
	return replica.Version{Generation: raft.GetGeneration(reply.Term), Number: reply.Offset}
}

// catchUpWith reports whether the catalog reflects a reply of the metadata leader. Otherwise it requests the rest.
func (s *Service) catchUpWith(reply commandReply) bool {
	if s.lacksVersion(s.getReplyVersion(reply)) {
		s.requestComparison()
		return false
	}
	return true
}

func (s *Service) requestCatalogEnd(leader ids.Node) {
	if leader == ids.NoNode || s.checks.isCatalogEndRequested {
		return
	}
	checks := slices.DeleteFunc(slices.Clone(s.checks.waiting), func(check *topicCheck) bool {
		return check.catalogEnd.Offset > 0 || !check.usesCatalog
	})
	if len(checks) == 0 {
		return
	}
	s.checks.isCatalogEndRequested = true
	s.Indirect.CallByAnyRoute(leader, transport.Control, methodGetCatalogEnd, nil, access.ConfirmationTimeout,
		func(result rpc.Result) {
			s.checks.isCatalogEndRequested = false
			var reply commandReply
			if json.Unmarshal(result.Payload, &reply) == nil {
				for _, check := range checks {
					check.catalogEnd = reply
				}
				s.completeTopicChecks()
			}
		})
}

func (s *Service) serveCatalogEnd(_ []byte, reply func([]byte)) {
	s.Access.ConfirmLeader(ids.MetadataGroup, func(g *group.Group, err error) {
		if err != nil {
			reply(nil)
			return
		}
		reply(rpc.EncodeJSON(commandReply{Offset: g.GetState().NextOffset, Term: g.GetTerm()}))
	})
}

func (s *Service) requestLeaderConfirmations(leader ids.Node, groups []ids.Group, topics map[ids.Group]*controller.Topic) {
	request := wire.Writer{Buffer: access.EncodeGroupIDs(groups)}
	request.PutUint(s.GetCatalogVersion().Generation)
	for _, id := range groups {
		request.PutInt(int64(len(topics[id].Groups)))
	}
	checks := slices.Clone(s.checks.waiting)
	s.checks.isLeaderAsked[leader] = true
	s.Indirect.CallByAnyRoute(leader, transport.Control, methodConfirmLeaders, request.Buffer,
		access.ConfirmationTimeout, func(result rpc.Result) {
			delete(s.checks.isLeaderAsked, leader)
			reply, isConfirmed := wire.Reader{Buffer: result.Payload}, map[[16]byte]bool{}
			for _, id := range groups {
				isConfirmed[topics[id].ID] = reply.GetBool() // false without an answer
			}
			for _, check := range checks {
				check.unconfirmed = slices.DeleteFunc(check.unconfirmed, func(topic *controller.Topic) bool {
					if isConfirmed[topic.ID] {
						check.confirmedIDs[topic.ID] = true
					}
					return isConfirmed[topic.ID]
				})
			}
			s.completeTopicChecks()
		})
}

// serveLeaderConfirmations replies with one flag for each group: whether a majority has confirmed this node as its
// leader, and the caller knows the group count in its log.
func (s *Service) serveLeaderConfirmations(payload []byte, reply func([]byte)) {
	request := wire.Reader{Buffer: payload}
	groups := make([]ids.Group, request.GetCount())
	for index := range groups {
		groups[index] = ids.Group(request.GetUint())
	}
	generation, counts := request.GetUint(), map[ids.Group]replica.Version{}
	for _, id := range groups {
		counts[id] = replica.Version{Generation: generation, Number: request.GetInt()}
	}
	s.Access.ConfirmLedGroups(payload, func(g *group.Group) bool {
		return !g.IsSealed() && !counts[g.ID].IsBefore(g.GetState().GroupCount)
	}, reply)
}
