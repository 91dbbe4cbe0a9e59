package admin

import (
	"context"
	"errors"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

const (
	// survivorTimeout is how long a recovery waits for running nodes to report their copies before it refuses.
	survivorTimeout    = 10 * time.Second
	survivorRetryDelay = 250 * time.Millisecond
	// probeTimeout covers one lost SYN.
	probeTimeout = 1200 * time.Millisecond
)

// collectCopies returns the copies of group on every running node outside abandoned, or an error. A recovery
// deletes what it has not seen, and a node that is not connected may only be starting or starved.
func (s *Service) collectCopies(ctx context.Context, group *controller.Group, abandoned []ids.Node) (map[ids.Node]*node.GroupCopies, error) {
	for deadline := time.Now().Add(survivorTimeout); ; {
		live := s.node.GetLiveNodes()
		copies := copiesMethod.callAll(ctx, s, live, group.ID)
		addresses, err := node.Await(ctx, s.node.GetPeerAddresses)
		if err != nil {
			return nil, err
		}
		pending := findPendingNodes(copies, live, abandoned, addresses, func(address string) bool { return isListening(ctx, address) })
		switch {
		case ctx.Err() != nil: // which also fails the probes
			return nil, ctx.Err()
		case len(pending) == 0:
			return copies, nil
		case time.Now().After(deadline):
			return nil, newError(controller.CodeConflict, "running nodes (%s) have not reported their copies of group %s, "+
				"and a recovery would delete those; repeat the command once they are up, or give up their data with --abandon-nodes",
				formatList(pending), group.GetName())
		}
		time.Sleep(survivorRetryDelay)
	}
}

// findPendingNodes returns the nodes outside abandoned that run, but whose copies are not fully known.
func findPendingNodes(
	copies map[ids.Node]*node.GroupCopies, live, abandoned []ids.Node, addresses node.PeerAddresses, probe func(address string) bool,
) []ids.Node {
	candidates := slices.AppendSeq(slices.Clone(live), maps.Keys(addresses.ByNode))
	hasAnswered := map[string]bool{} // a replacement may have taken the address of a lost node
	for id, answer := range copies {
		hasAnswered[addresses.ByNode[id]] = true
		for _, report := range slices.Concat(answer.Current, answer.Quarantined) {
			for _, member := range report.Members {
				candidates = append(candidates, member.Node)
			}
		}
	}
	isPending := func(id ids.Node) bool {
		address, isKnown := addresses.ByNode[id]
		switch {
		case slices.Contains(abandoned, id):
			return false
		case copies[id] != nil:
			return copies[id].HasUnreadStore
		case slices.Contains(live, id):
			return true
		case isKnown:
			return !hasAnswered[address] && probe(address)
		}
		return slices.ContainsFunc(addresses.UnidentifiedSeeds, probe)
	}
	candidates = sortNodes(candidates)
	var probes sync.WaitGroup
	for index, id := range candidates {
		probes.Go(func() {
			if !isPending(id) {
				candidates[index] = ids.NoNode
			}
		})
	}
	probes.Wait()
	return slices.DeleteFunc(candidates, func(id ids.Node) bool { return id == ids.NoNode })
}

// isListening reports whether a process has address open. The kernel accepts a connection even if that process
// gets no CPU time. A proxy accepts one too, but closes it if its target is gone.
func isListening(ctx context.Context, address string) bool {
	startTime := time.Now()
	conn, err := (&net.Dialer{Timeout: probeTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		// A late timeout shows that this process was paused, and says nothing about the other.
		return os.IsTimeout(err) && time.Since(startTime) > probeTimeout*11/10
	}
	defer conn.Close()
	if err = conn.SetReadDeadline(time.Now().Add(probeTimeout)); err == nil {
		_, err = conn.Read(make([]byte, 1))
	}
	return err == nil || errors.Is(err, os.ErrDeadlineExceeded)
}
