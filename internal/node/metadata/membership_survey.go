package metadata

import (
	"bytes"
	"maps"
	"slices"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/access"
	"pacelog/internal/node/rpc"
	"pacelog/internal/raft"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

// Only a leader announces a group's membership. A deletion that knows none must await every node, so it first asks the
// voters: no later membership can have committed while a majority of one still has it as their latest.

const methodReportMemberships = "node.report-memberships"

// deletionProbe is what the nodes have answered just before a deletion is planned.
type deletionProbe struct {
	hasAnswered map[ids.Node]bool
	views       map[ids.Group]controller.GroupView // of the groups without an announcement
}

// membershipReport is one replica's part of a reply to methodReportMemberships.
type membershipReport struct {
	replica    raft.ReplicaID
	term       uint64
	membership []byte // encoded; empty without a replica, or while a change is uncommitted
}

// completeView returns view with the surveyed memberships of the groups that still have no announcement.
func (p *deletionProbe) completeView(view controller.View) controller.View {
	getAnnounced := view.GetGroup
	view.GetGroup = func(id ids.Group) controller.GroupView {
		announced := getAnnounced(id)
		if surveyed, isKnown := p.views[id]; isKnown && len(announced.Voters) == 0 {
			return surveyed
		}
		return announced
	}
	return view
}

// probeForDeletion asks which nodes are reachable, and then surveys the groups that the deletion of topicName depends on.
func (s *Service) probeForDeletion(topicName string, done func(*deletionProbe)) {
	s.probeNodes(func(hasAnswered map[ids.Node]bool) {
		catalog, groupsByVoter := s.GetCatalog(), map[ids.Node][]ids.Group{}
		for _, name := range []string{topicName, controller.OffsetsTopic} {
			if catalog.Topics[name] == nil {
				continue
			}
			for _, id := range catalog.Topics[name].Groups {
				for _, voter := range catalog.Groups[id].Voters {
					if hasAnswered[voter] && len(s.Routes.GetGroupView(id).Voters) == 0 {
						groupsByVoter[voter] = append(groupsByVoter[voter], id)
					}
				}
			}
		}
		s.surveyMemberships(groupsByVoter, func(views map[ids.Group]controller.GroupView) { done(&deletionProbe{hasAnswered, views}) })
	})
}

func (s *Service) surveyMemberships(groupsByVoter map[ids.Node][]ids.Group, done func(map[ids.Group]controller.GroupView)) {
	reports, views := map[ids.Group][]membershipReport{}, map[ids.Group]controller.GroupView{}
	openCount := len(groupsByVoter)
	if openCount == 0 {
		done(nil)
	}
	for _, voter := range slices.Sorted(maps.Keys(groupsByVoter)) {
		request := access.EncodeGroupIDs(groupsByVoter[voter])
		s.Indirect.CallByAnyRoute(voter, transport.Control, methodReportMemberships, request, propagationCallTimeout, func(result rpc.Result) {
			reply := wire.Reader{Buffer: result.Payload} // empty from release 0.5.0
			for _, id := range groupsByVoter[voter] {
				report := membershipReport{raft.ReplicaID(reply.GetUint()), reply.GetUint(), bytes.Clone(reply.GetBytes())}
				if reply.Err != nil || len(report.membership) == 0 {
					continue
				}
				reports[id] = append(reports[id], report)
				if view, hasQuorum := findQuorumView(reports[id], report.membership); hasQuorum {
					views[id] = view
				}
			}
			if openCount--; openCount == 0 {
				done(views)
			}
		})
	}
}

// findQuorumView returns the view of a membership if a majority of its voters have reported it.
func findQuorumView(reports []membershipReport, encoded []byte) (view controller.GroupView, hasQuorum bool) {
	reader := wire.Reader{Buffer: encoded}
	membership := raft.DecodeMembership(&reader)
	if reader.Err != nil || !membership.HasQuorum(func(member raft.Member) bool {
		return slices.ContainsFunc(reports, func(report membershipReport) bool {
			return report.replica == member.ID && bytes.Equal(report.membership, encoded)
		})
	}) {
		return view, false
	}
	view = controller.GroupView{Leader: ids.NoNode, IsChanging: membership.IsJoint(), Membership: membership}
	for _, report := range reports {
		view.Term = max(view.Term, report.term)
	}
	for _, member := range membership.Members {
		if member.CanVote() && !slices.Contains(view.Voters, member.Node) {
			view.Voters = append(view.Voters, member.Node)
		}
	}
	return view, true
}

func (s *Service) serveMembershipReports(payload []byte, reply func([]byte)) {
	request := wire.Reader{Buffer: payload}
	var w wire.Writer
	for range request.GetCount() {
		var report membershipReport
		if g := s.Groups.FindGroup(ids.Group(request.GetUint())); g != nil {
			if latest := encodeMembership(g.GetMembership()); bytes.Equal(latest, encodeMembership(g.GetCommittedMembership())) {
				report = membershipReport{g.GetSelf().ID, g.GetTerm(), latest}
			}
		}
		w.PutUint(uint64(report.replica))
		w.PutUint(report.term)
		w.PutBytes(report.membership)
	}
	reply(w.Buffer)
}

func encodeMembership(membership *raft.Membership) []byte {
	var w wire.Writer
	membership.Encode(&w)
	return w.Buffer
}
