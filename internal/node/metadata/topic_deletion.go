package metadata

import (
	"fmt"
	"slices"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/rpc"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

const methodConfirmDeletion = "node.confirm-deletion"

// tagIsSealed is a tagged field of a request to methodConfirmDeletion, after its group ID; see topicDeletion.isSealed.
const tagIsSealed = 1

// A reply to methodConfirmDeletion is one of these, the incarnation or 0, and the highest term of the removed voters.
const (
	replyVotersDeleted = 1
	// replyVotersAbsent comes from a process that did not hold a voter of its node. A second process with that node ID
	// and another data directory may hold it.
	replyVotersAbsent = 2
)

// topicDeletion is one attempt of the metadata leader to confirm a deletion and free its name.
type topicDeletion struct {
	controller.Deletion
	service *Service
	replies map[ids.Node]byte
	isAsked map[ids.Node]bool // a call is open
	// isSealed means that every group refuses clients, so a node need only know of the deletion.
	isSealed bool
}

// probeNodes calls every node, because heartbeats do not show a partition that has just begun.
func (s *Service) probeNodes(done func(hasAnswered map[ids.Node]bool)) {
	nodes, hasAnswered := s.GetCatalog().GetNodeIDs(), map[ids.Node]bool{}
	if len(nodes) == 0 {
		done(hasAnswered)
	}
	for _, id := range nodes {
		s.probeNode(id, s.Now()+propagationCallTimeout, func(result rpc.Result) {
			if hasAnswered[id] = result.Err == nil; len(hasAnswered) == len(nodes) {
				done(hasAnswered)
			}
		})
	}
}

// probeNode repeats a failed call over the direct link until deadline, because other routes are tried only once that
// link counts as down.
func (s *Service) probeNode(id ids.Node, deadline time.Duration, done func(rpc.Result)) {
	isDirect := !s.isNodeMissing(id)
	s.Indirect.CallWithRouteSearch(id, transport.Control, methodConfirmDeletion, nil, propagationCallTimeout, func(result rpc.Result) {
		if result.Err != nil && isDirect && s.Now() < deadline && !s.IsStopped() {
			s.Loop.After(propagationRetryDelay, func() { s.probeNode(id, deadline, done) })
		} else {
			done(result)
		}
	})
}

// completeDeletion requires that deletion has committed. It waits until each group is sealed or has no majority
// left, and frees the name.
func (s *Service) completeDeletion(
	deletion controller.Deletion, timeout time.Duration, done func(unconfirmed unconfirmedError, offset int64),
) {
	d := &topicDeletion{Deletion: deletion, service: s, replies: map[ids.Node]byte{}, isAsked: map[ids.Node]bool{}}
	d.awaitConfirmation(s.Now()+timeout, func(unconfirmed unconfirmedError) {
		if unconfirmed != "" {
			done(unconfirmed, 0)
			return
		}
		confirmed, releaseTime := d.Deletion, s.Peers.GetTimeBounds().Latest // the plan runs off the loop
		s.enqueueCommand(func(catalog *controller.Catalog, _ controller.View) ([]batch.Record, *controller.Error) {
			return controller.PlanNameRelease(catalog, confirmed, releaseTime), nil
		}, func(release commandReply) {
			if release.IsUnavailable || release.IsUnknown {
				done(newUnreleasedNameError(deletion.Name), 0)
			} else {
				done("", release.Offset)
			}
		})
	})
}

// newUnreleasedNameError reports a confirmed deletion whose last step failed. Other nodes recognize it by its text.
func newUnreleasedNameError(name string) unconfirmedError {
	return unconfirmedError(fmt.Sprintf("topic %q is deleted, but its name may still be reserved", name))
}

// awaitNameRelease waits until the next metadata leader has completed the deletion that reply reports as committed.
// Repeating the command could delete a successor of the topic.
func (s *Service) awaitNameRelease(name string, reply commandReply, deadline time.Duration, done func(error)) {
	// A recovery of the metadata group may have lost the deletion.
	hasDeletion := s.catchUpWith(reply) && s.GetCatalogVersion().Generation == s.getReplyVersion(reply).Generation
	switch {
	case hasDeletion && s.GetCatalog().FindDeletion(name) == nil:
		done(nil)
	case s.IsStopped() || s.Now() >= deadline:
		done(reply.Unconfirmed)
	default:
		s.Loop.After(propagationRetryDelay, func() { s.awaitNameRelease(name, reply, deadline, done) })
	}
}

// retryDeletions continues the deletions that timed out, or whose metadata leader failed.
func (s *Service) retryDeletions(timeout time.Duration) {
	for _, deletion := range s.GetCatalog().ListDeletions() {
		s.completeDeletion(deletion, timeout, func(unconfirmedError, int64) {})
	}
}

// listAwaitedNodes returns the nodes that have not replied, of the groups in which a majority of voters may be left.
func (d *topicDeletion) listAwaitedNodes() (awaited []ids.Node) {
	nodes := d.service.GetCatalog().Nodes
	for _, voters := range d.VoterSets {
		unconfirmed := slices.DeleteFunc(slices.Clone(voters), func(id ids.Node) bool {
			isGone := nodes[id] != nil && nodes[id].State == controller.NodeDecommissioned
			return d.replies[id] == replyVotersDeleted || isGone
		})
		if len(unconfirmed) > len(voters)/2 {
			awaited = append(awaited, unconfirmed...)
		}
	}
	awaited = slices.DeleteFunc(awaited, func(id ids.Node) bool { return d.replies[id] == replyVotersAbsent })
	slices.Sort(awaited)
	return slices.Compact(awaited)
}

func (d *topicDeletion) awaitConfirmation(deadline time.Duration, done func(unconfirmedError)) {
	d.sealGroups(deadline, func(unconfirmed unconfirmedError) {
		if unconfirmed != "" {
			done(unconfirmed)
		} else {
			d.awaitRemoval(deadline, done)
		}
	})
}

// awaitRemoval passes done "" once no group has a majority left.
func (d *topicDeletion) awaitRemoval(deadline time.Duration, done func(unconfirmedError)) {
	awaited := d.listAwaitedNodes()
	switch {
	case len(awaited) == 0:
		done("")
		return
	case d.service.IsStopped() || d.service.Now() >= deadline:
		done(unconfirmedError(fmt.Sprintf("topic %q is deleted, but nodes %v have not confirmed that; "+
			"its name stays reserved, and if they are running, they may acknowledge appends to it or commits of its consumer offsets until they reconnect, "+
			"and then delete those too",
			d.Name, awaited)))
		return
	}
	var request wire.Writer
	request.PutUint(uint64(d.Group))
	if d.isSealed {
		request.PutField(tagIsSealed, func(field *wire.Writer) { field.PutUint(1) })
	}
	for _, id := range awaited {
		if !d.isAsked[id] {
			d.isAsked[id] = true
			d.service.Indirect.CallByAnyRoute(id, transport.Control, methodConfirmDeletion, request.Buffer,
				propagationCallTimeout, func(result rpc.Result) {
					d.isAsked[id] = false
					if len(result.Payload) > 0 {
						d.recordReply(id, &wire.Reader{Buffer: result.Payload})
					}
				})
		}
	}
	d.service.Loop.After(propagationRetryDelay, func() { d.awaitRemoval(deadline, done) })
}

func (d *topicDeletion) recordReply(id ids.Node, reply *wire.Reader) {
	d.replies[id] = reply.GetByte()
	if incarnation := ids.Incarnation(reply.GetUint()); incarnation != 0 && incarnation == d.Incarnations[id] {
		d.replies[id] = replyVotersDeleted // by an earlier process in that directory
	}
	d.Term = max(d.Term, reply.GetUint()) // absent from release 0.4.0
}

// confirmDeletion replies if the group is deleted here, once its replica's tombstone is durable. Once the groups are
// sealed, it suffices that the topic is hidden.
func (s *Service) confirmDeletion(payload []byte, reply func([]byte)) {
	r := wire.Reader{Buffer: payload}
	id := ids.Group(r.GetUint())
	isSealed := false
	for tag, field := range r.GetFields() {
		isSealed = isSealed || tag == tagIsSealed && field.GetUint() != 0
	}
	if catalog := s.GetCatalog(); r.Err != nil || !catalog.IsDeleted(id) && (!isSealed || !catalog.IsHiddenGroup(id)) {
		reply(nil)
		return
	}
	outcome, incarnation := byte(replyVotersAbsent), s.Directory.DescribeSelf().Incarnation
	term, hasDeletedVoters := s.deletedVoterTopics[id]
	if hasDeletedVoters {
		outcome = replyVotersDeleted
	}
	// A node that has only a peer's catalog could create a missed replica from its own after a restart.
	if s.isCatalogFromPeer {
		incarnation = 0
	}
	var w wire.Writer
	w.PutByte(outcome)
	w.PutUint(uint64(incarnation))
	w.PutUint(term)
	s.WAL.AfterSync(func() { reply(w.Buffer) })
}

// recordDeletedVoters must run before next is published, which removes the replicas of its deleted topics.
func (s *Service) recordDeletedVoters(next *controller.Catalog) {
	current := s.GetCatalog()
	lacksVoter := func(id ids.Group) bool {
		if g := s.Groups.FindGroup(id); g != nil {
			return !g.IsVoter()
		}
		return slices.Contains(current.Groups[id].Voters, s.Config.ID) ||
			slices.Contains(s.Routes.GetGroupView(id).Voters, s.Config.ID)
	}
	terms := map[ids.Group]uint64{}
	for _, deletion := range next.ListDeletions() {
		topic := current.Topics[deletion.Name]
		if term, wasDeleted := s.deletedVoterTopics[deletion.Group]; wasDeleted {
			terms[deletion.Group] = term
		} else if topic != nil && topic.Groups[0] == deletion.Group && !slices.ContainsFunc(topic.Groups, lacksVoter) {
			for _, id := range topic.Groups {
				if g := s.Groups.FindGroup(id); g != nil {
					term = max(term, g.GetTerm())
				}
			}
			terms[deletion.Group] = term
		}
	}
	s.deletedVoterTopics = terms
}
