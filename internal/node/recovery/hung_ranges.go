package recovery

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/producers"
	"pacelog/internal/node/rpc"
	"pacelog/internal/storage/segment"
	"pacelog/internal/transport"
)

// MethodGetCopies takes a group ID. The admin service serves it, with GroupCopies in the member "result".
// Releases before 0.5.0 describe a damaged copy differently, under another method, so none takes part in a recovery.
const MethodGetCopies = "admin.group_copies"

const copiesTimeout = 15 * time.Second

// checkHungRanges refuses to give up offsets that g, or a replica on peers, lacks only because its disk is slow.
// A read can stall after the plan.
func (s *Service) checkHungRanges(g *group.Group, lost []segment.Range, peers []ids.Node, done func(error)) {
	if len(peers) == 0 || len(lost) == 0 {
		done(checkHungOverlap(s.Config.ID, g.GetCoverage().HungRanges, lost))
		return
	}
	if peers[0] == s.Config.ID {
		s.checkHungRanges(g, lost, peers[1:], done)
		return
	}
	s.Calls.StartCall(peers[0], transport.Bulk, MethodGetCopies, rpc.EncodeJSON(g.ID), copiesTimeout, func(result rpc.Result) {
		if err := checkCopiesReply(peers[0], result, lost); err != nil {
			done(err)
		} else {
			s.checkHungRanges(g, lost, peers[1:], done)
		}
	})
}

func checkCopiesReply(peer ids.Node, result rpc.Result, lost []segment.Range) error {
	if errors.Is(result.Err, nodeerr.ErrUnavailable) {
		return nil // the plan decides about unreachable nodes
	}
	var reply struct {
		Copies *GroupCopies `json:"result"`
	}
	if result.Err != nil || json.Unmarshal(result.Payload, &reply) != nil || reply.Copies == nil {
		return fmt.Errorf("node %d did not report whether it holds offsets %v; repeat the command", peer, lost)
	}
	if len(reply.Copies.Current) == 0 {
		return nil
	}
	return checkHungOverlap(peer, reply.Copies.Current[0].HungRanges, lost)
}

func checkHungOverlap(holder ids.Node, hungRanges, lost []segment.Range) error {
	for _, hung := range hungRanges {
		if overlaps := hung.Subtract(hung.Subtract(lost)); len(overlaps) > 0 {
			return fmt.Errorf("node %d holds offsets %d to %d, but a read of them has stalled; "+
				"they return when its disk responds, or when the node restarts", holder, overlaps[0].Start, overlaps[0].End-1)
		}
	}
	return nil
}

func listRetainedMembers(g *group.Group, abandoned []ids.Node) (nodes []ids.Node) {
	for _, member := range g.GetMembership().Members {
		if !slices.Contains(abandoned, member.Node) {
			nodes = append(nodes, member.Node)
		}
	}
	return nodes
}

func listDonorNodes(donors []producers.Donor) (nodes []ids.Node) {
	for _, donor := range donors {
		if !slices.Contains(nodes, donor.Node) {
			nodes = append(nodes, donor.Node)
		}
	}
	return nodes
}
