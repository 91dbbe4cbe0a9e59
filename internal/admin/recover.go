package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/transport"
)

// groupCopies is what one node holds of a group.
type groupCopies struct {
	Incarnation ids.Incarnation      `json:"incarnation,string"`
	Current     []node.ReplicaReport `json:"current"` // at most one
	Quarantined []node.ReplicaReport `json:"quarantined"`
	KnownTerm   uint64               `json:"known_term"` // the last that a leader announced
}

var (
	copiesMethod  = method[ids.Group, groupCopies]{"admin.copies", transport.Bulk, commandTimeout}
	recoverMethod = method[node.RecoveryRequest, api.Empty]{"admin.recover", transport.Control, 10 * commandTimeout}
)

func (s *Service) getLocalCopies(ctx context.Context, group ids.Group) (*groupCopies, error) {
	report, err := s.getLocalReport(ctx, reportRequest{Groups: []ids.Group{group}})
	if err != nil {
		return nil, err
	}
	quarantined, err := node.Await(ctx, func(done func([]node.ReplicaReport)) { s.node.GetQuarantinedReplicas(group, done) })
	return &groupCopies{Incarnation: report.Incarnation, Current: report.Replicas, Quarantined: quarantined, KnownTerm: s.node.GetGroupView(group).Term}, err
}

func (s *Service) recoverLocalGroup(ctx context.Context, request node.RecoveryRequest) (*api.Empty, error) {
	return &api.Empty{}, awaitError(ctx, func(done func(error)) { s.node.RecoverGroup(request, done) })
}

func (s *Service) recoverGroup(request *http.Request, body *api.RecoverRequest) (*api.Recovery, error) {
	_, group, err := s.getPathGroup(request)
	if err != nil && request.PathValue("group") == controller.MetadataGroupName && s.node.GetCluster() != 0 {
		// If every copy of the catalog is quarantined, no node can load one before this recovery.
		group, err = &controller.Group{ID: ids.MetadataGroup}, nil
	}
	if err != nil {
		return nil, err
	}
	copies := copiesMethod.callAll(request.Context(), s, s.node.GetLiveNodes(), group.ID)
	recovery, err := planRecovery(group, copies)
	if err != nil || body.Confirmation == "" {
		return recovery, err
	}
	if body.Confirmation != recovery.Confirmation {
		return nil, newError(controller.CodeConflict, "confirmation %.100q does not match the best surviving replica of group %s; repeat the dry run", body.Confirmation, recovery.Group)
	}
	source := recovery.Source
	command := node.RecoveryRequest{Group: group.ID, FromQuarantine: source.IsQuarantined}
	for _, answer := range copies {
		command.KnownTerm = max(command.KnownTerm, answer.KnownTerm)
	}
	if _, err := recoverMethod.call(request.Context(), s, source.Node, command); err != nil {
		return nil, fmt.Errorf("recover group %s: %w", recovery.Group, err)
	}
	s.waitUntil(request.Context(), leaderTimeout, func() bool { return s.node.GetGroupView(group.ID).Leader == source.Node })
	recovery.IsDone = true
	return recovery, nil
}

// survivor is a candidate with the report that it came from.
type survivor struct {
	api.RecoveryCandidate
	report *node.ReplicaReport
}

// estimateHeldOffsets counts one offset for each entry above the commit index.
func (s survivor) estimateHeldOffsets() int64 {
	return s.CommitOffset - s.GapOffsets + int64(s.LastIndex-s.report.CommitIndex)
}

// isSoleLeaderWithGap reports that no other voter can fill a gap, which stops readers and compaction.
// A damaged segment of an unreplicated group leaves one, and so does an interrupted recovery.
func (s survivor) isSoleLeaderWithGap() bool {
	return !s.IsQuarantined && s.report.Role == leaderRole && s.GapOffsets > 0 &&
		!slices.ContainsFunc(s.report.Members, func(member node.MemberReport) bool { return member.IsVoter && member.Node != s.Node })
}

// rankSurvivors puts the best copy first. Among copies without gaps that is the one which an election would
// pick; a copy with gaps wins only if it holds more.
func rankSurvivors(copies map[ids.Node]*groupCopies) []survivor {
	var survivors []survivor
	for _, id := range slices.Sorted(maps.Keys(copies)) {
		for i, report := range slices.Concat(copies[id].Current, copies[id].Quarantined) {
			candidate := api.RecoveryCandidate{
				Node: id, IsQuarantined: i >= len(copies[id].Current), LastTerm: report.LastTerm, LastIndex: report.LastIndex, CommitOffset: report.CommitOffset,
			}
			for _, gap := range report.Gaps {
				candidate.GapOffsets += gap.End - gap.Start
			}
			if report.LastIndex > 0 || report.CommitOffset > 0 {
				survivors = append(survivors, survivor{candidate, &report})
			}
		}
	}
	slices.SortStableFunc(survivors, func(a, b survivor) int {
		return cmp.Or(cmp.Compare(min(a.GapOffsets, 1), min(b.GapOffsets, 1)), cmp.Compare(b.LastTerm, a.LastTerm), cmp.Compare(b.LastIndex, a.LastIndex))
	})
	for i, other := range survivors {
		if other.GapOffsets > 0 && other.estimateHeldOffsets() > survivors[0].estimateHeldOffsets() {
			copy(survivors[1:], survivors[:i])
			survivors[0] = other
		}
	}
	return survivors
}

// planRecovery chooses the source, or refuses if the group can recover by itself or not at all.
func planRecovery(group *controller.Group, copies map[ids.Node]*groupCopies) (*api.Recovery, error) {
	name := group.GetName()
	survivors := rankSurvivors(copies)
	if len(survivors) == 0 {
		return nil, newError(controller.CodeConflict, "no reachable node holds a copy of group %s; it was placed on nodes %s", name, formatList(sortNodes(group.Voters)))
	}
	source := survivors[0]
	soleLeaderIndex := slices.IndexFunc(survivors, survivor.isSoleLeaderWithGap)
	if soleLeaderIndex >= 0 && group.ID != ids.MetadataGroup {
		source = survivors[soleLeaderIndex]
		return &api.Recovery{
			Group: name, Source: source.RecoveryCandidate, Candidates: []api.RecoveryCandidate{source.RecoveryCandidate},
			// The log end is left out, because appends continue.
			Confirmation: fmt.Sprintf("%d-%d-%d-gaps-%d", group.ID, source.Node, source.LastTerm, source.GapOffsets),
			MayBeLost:    describeGaps(source),
		}, nil
	}
	if group.ID == ids.MetadataGroup {
		// Nodes delete the replicas of a group whose record is missing from the middle of the catalog's log.
		i := slices.IndexFunc(survivors, func(other survivor) bool { return other.GapOffsets == 0 })
		if i < 0 {
			return nil, newError(controller.CodeConflict, "every reachable copy of group %s has a gap, and recovering from one would delete the topics created in it; start a node that has a whole copy", name)
		}
		source = survivors[i]
	}
	recovery := &api.Recovery{
		Group: name, Source: source.RecoveryCandidate,
		Confirmation: fmt.Sprintf("%d-%d-%d-%d-%t", group.ID, source.Node, source.LastTerm, source.LastIndex, source.IsQuarantined),
	}
	committedEnd, newest := source.CommitOffset, source.report
	for _, other := range survivors {
		if !other.IsQuarantined && other.report.Role == leaderRole {
			return nil, newError(controller.CodeConflict, "group %s needs no recovery: node %d leads it", name, other.Node)
		}
		if cmp.Or(cmp.Compare(other.LastTerm, newest.LastTerm), cmp.Compare(other.LastIndex, newest.LastIndex)) > 0 {
			newest = other.report
		}
		committedEnd = max(committedEnd, other.CommitOffset)
		recovery.Candidates = append(recovery.Candidates, other.RecoveryCandidate)
	}
	var intact, unreachable []ids.Node
	voterCount := 0
	members := newest.Members
	if len(members) == 0 { // only segments have survived
		for _, id := range group.Voters {
			members = append(members, node.MemberReport{Node: id, IsVoter: true})
		}
	}
	for _, member := range members {
		if !member.IsVoter {
			continue
		}
		voterCount++
		if answer := copies[member.Node]; answer == nil {
			unreachable = append(unreachable, member.Node)
		} else if answer.Incarnation == member.Incarnation && len(answer.Current) > 0 {
			intact = append(intact, member.Node)
		}
	}
	// With more voters than the placement has, the membership may be joint, and need a majority of each side.
	if len(intact) > voterCount/2 && (voterCount <= len(group.Voters) || len(intact) == voterCount) {
		return nil, newError(controller.CodeConflict, "group %s needs no recovery: a majority of its voters (nodes %s) is intact and can elect a leader", name, formatList(intact))
	}
	recovery.UnreachableNodes = sortNodes(unreachable)
	recovery.MayBeLost = describeLoss(group, source, committedEnd, recovery.UnreachableNodes)
	return recovery, nil
}

func describeGaps(source survivor) (losses []string) {
	for _, gap := range source.report.Gaps {
		losses = append(losses, fmt.Sprintf("Offsets %d to %d are lost: node %d does not hold them.", gap.Start, gap.End-1, source.Node))
	}
	return losses
}

func describeLoss(group *controller.Group, source survivor, committedEnd int64, unreachable []ids.Node) []string {
	losses := []string{fmt.Sprintf("Acknowledged records from offset %d on are lost unless node %d holds them; their offsets will be reused.", source.CommitOffset, source.Node)}
	if committedEnd > source.CommitOffset {
		losses = append(losses, fmt.Sprintf("Another replica knows that the log was committed up to offset %d.", committedEnd))
	}
	losses = append(losses, describeGaps(source)...)
	if source.IsQuarantined {
		losses = append(losses, "The source was quarantined because its disk was rolled back or damaged, so it may be old or incomplete.")
	}
	if group.ID == ids.MetadataGroup {
		losses = append(losses, "Lost records are changes to topics, placement, users and settings: a revoked user may be valid again.")
	}
	if len(unreachable) > 0 {
		losses = append(losses, fmt.Sprintf("Unreachable voters (%s) may hold what is lost. Recover only if they are gone for good; never start them again with their old data.", formatList(unreachable)))
	}
	return losses
}
