package node

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

const (
	methodGetCatalogEnd  = "node.catalog-end"
	methodConfirmLeaders = "node.confirm-leaders"
)

// TopicConfirmation is the result of ConfirmTopics.
type TopicConfirmation struct {
	// IsCatalogConfirmed means that the catalog holds every change that had committed before the call, and
	// IsCatalogBehind that it lacks one. Neither is set without an answer from the metadata leader.
	IsCatalogConfirmed, IsCatalogBehind bool
	// ConfirmedIDs holds the topics that one of their own groups has confirmed.
	ConfirmedIDs map[[16]byte]bool
}

// IsConfirmed reports that no newer topic had the name of topic when ConfirmTopics was called. topic must come from
// a catalog that was read after the result.
func (c TopicConfirmation) IsConfirmed(topic *controller.Topic) bool {
	return c.IsCatalogConfirmed || c.ConfirmedIDs[topic.ID]
}

// topicCheck is one call of ConfirmTopics. It counts only the answers to requests that were sent after it began.
type topicCheck struct {
	unconfirmed  []*controller.Topic
	confirmedIDs map[[16]byte]bool
	catalogEnd   int64 // 0 until the metadata leader has answered
	isUrgent     bool
	usesGroups   bool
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
// until each group has lost its majority. Groups are asked if there is no metadata leader, or after livenessTimeout.
// With isUrgent they are asked at once, and no election is awaited. done is called within confirmationTimeout.
func (n *Node) ConfirmTopics(topics []*controller.Topic, isUrgent bool, done func(TopicConfirmation)) {
	check := &topicCheck{unconfirmed: slices.Clone(topics), confirmedIDs: map[[16]byte]bool{}, isUrgent: isUrgent, done: done}
	n.loop.Post(func() {
		check.startTime, check.deadline = n.now(), n.now()+confirmationTimeout
		if n.control.checks.waiting = append(n.control.checks.waiting, check); !n.control.checks.isPolling {
			n.pollTopicChecks()
		}
	})
}

func (n *Node) pollTopicChecks() {
	checks := &n.control.checks
	if checks.isPolling = len(checks.waiting) > 0; !checks.isPolling {
		return
	}
	n.loop.After(livenessPollInterval, n.pollTopicChecks)
	metadataLeader := n.GetGroupView(ids.MetadataGroup).Leader
	expectsCatalog := metadataLeader != ids.NoNode || !n.IsCatalogCurrent() // a starting node may not have heard the leader yet
	groupsByLeader, hasLeader := map[ids.Node][]ids.Group{}, map[*controller.Topic]bool{}
	topicIDs := map[ids.Group][16]byte{}
	for _, check := range checks.waiting {
		if check.usesGroups = check.isUrgent || !expectsCatalog || n.now()-check.startTime >= livenessTimeout; !check.usesGroups {
			continue
		}
		expectsAnswer := expectsCatalog
		for _, topic := range check.unconfirmed {
			if _, isVisited := hasLeader[topic]; !isVisited {
				group, leader := n.selectConfirmingGroup(topic)
				if hasLeader[topic] = leader != ids.NoNode; hasLeader[topic] && !checks.isLeaderAsked[leader] {
					groupsByLeader[leader], topicIDs[group] = append(groupsByLeader[leader], group), topic.ID
				}
			}
			expectsAnswer = expectsAnswer || hasLeader[topic]
		}
		// A topic without any leader must not delay the others.
		if !expectsAnswer && (check.isUrgent || len(check.confirmedIDs) > 0) {
			check.deadline = n.now()
		}
	}
	n.requestCatalogEnd(metadataLeader)
	for _, leader := range slices.Sorted(maps.Keys(groupsByLeader)) {
		n.requestLeaderConfirmations(leader, groupsByLeader[leader], topicIDs)
	}
	n.completeTopicChecks()
}

// selectConfirmingGroup prefers a leader without an open request, so that a silent one delays nothing.
func (n *Node) selectConfirmingGroup(topic *controller.Topic) (group ids.Group, leader ids.Node) {
	leader, firstIndex := ids.NoNode, n.random.IntN(len(topic.Groups))
	for index := range topic.Groups {
		candidate := topic.Groups[(firstIndex+index)%len(topic.Groups)]
		if view := (ClientView{n}).GetGroupView(candidate); view.Leader != ids.NoNode {
			if group, leader = candidate, view.Leader; !n.control.checks.isLeaderAsked[leader] {
				break
			}
		}
	}
	return group, leader
}

func (n *Node) completeTopicChecks() {
	n.control.checks.waiting = slices.DeleteFunc(n.control.checks.waiting, func(check *topicCheck) bool {
		isBehind := n.control.reader.offset < check.catalogEnd
		result := TopicConfirmation{IsCatalogConfirmed: check.catalogEnd > 0 && !isBehind, IsCatalogBehind: isBehind, ConfirmedIDs: check.confirmedIDs}
		isDone := result.IsCatalogConfirmed || check.usesGroups && len(check.unconfirmed) == 0 || n.now() >= check.deadline || n.isStopped
		if isDone {
			check.unconfirmed = nil // a late answer must not change the result
			check.done(result)
		}
		return isDone
	})
}

func (n *Node) requestCatalogEnd(leader ids.Node) {
	if leader == ids.NoNode || n.control.checks.isCatalogEndRequested {
		return
	}
	checks := slices.DeleteFunc(slices.Clone(n.control.checks.waiting), func(check *topicCheck) bool { return check.catalogEnd > 0 })
	if len(checks) == 0 {
		return
	}
	n.control.checks.isCatalogEndRequested = true
	n.call(leader, transport.Control, methodGetCatalogEnd, nil, confirmationTimeout, func(result CallResult) {
		n.control.checks.isCatalogEndRequested = false
		var reply commandReply
		if json.Unmarshal(result.Payload, &reply) == nil {
			for _, check := range checks {
				check.catalogEnd = reply.Offset
			}
			n.completeTopicChecks()
		}
	})
}

func (n *Node) serveCatalogEnd(_ []byte, reply func([]byte)) {
	n.confirmAccess(ids.MetadataGroup, Linearizable, NoTerm, func(g *group, err error) {
		if err != nil {
			reply(nil)
			return
		}
		reply(encodeJSON(commandReply{Offset: g.GetState().NextOffset}))
	})
}

func encodeGroupIDs(groups []ids.Group) []byte {
	var request wire.Writer
	request.PutCount(len(groups))
	for _, id := range groups {
		request.PutUint(uint64(id))
	}
	return request.Buffer
}

func (n *Node) requestLeaderConfirmations(leader ids.Node, groups []ids.Group, topicIDs map[ids.Group][16]byte) {
	checks := slices.Clone(n.control.checks.waiting)
	n.control.checks.isLeaderAsked[leader] = true
	ClientView{n}.call(leader, transport.Control, methodConfirmLeaders, encodeGroupIDs(groups), confirmationTimeout, func(result CallResult) {
		delete(n.control.checks.isLeaderAsked, leader)
		reply, isConfirmed := wire.Reader{Buffer: result.Payload}, map[[16]byte]bool{}
		for _, id := range groups {
			isConfirmed[topicIDs[id]] = reply.GetBool() // false without an answer
		}
		for _, check := range checks {
			check.unconfirmed = slices.DeleteFunc(check.unconfirmed, func(topic *controller.Topic) bool {
				if isConfirmed[topic.ID] {
					check.confirmedIDs[topic.ID] = true
				}
				return isConfirmed[topic.ID]
			})
		}
		n.completeTopicChecks()
	})
}

// serveLeaderConfirmations replies with one flag for each group: whether a majority has confirmed this node as its leader.
func (n *Node) serveLeaderConfirmations(payload []byte, reply func([]byte)) {
	n.confirmLedGroups(payload, func(*group) bool { return true }, reply)
}

// confirmLedGroups replies with one flag for each group in payload: whether a majority has confirmed this node as
// its leader, and condition then holds.
func (n *Node) confirmLedGroups(payload []byte, condition func(*group) bool, reply func([]byte)) {
	request := wire.Reader{Buffer: payload}
	flags := make([]byte, request.GetCount())
	openCount := len(flags)
	if openCount == 0 {
		reply(nil)
	}
	for index := range flags {
		n.confirmAccess(ids.Group(request.GetUint()), Linearizable, NoTerm, func(g *group, err error) {
			if err == nil && condition(g) {
				flags[index] = 1
			}
			if openCount--; openCount == 0 {
				reply(flags)
			}
		})
	}
}
