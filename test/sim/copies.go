package sim

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/loop/looptest"
	"pacelog/internal/node"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/storage/segment"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

// checkDurableCopies verifies rule 4: if all servers lost power now, a majority of each group's voters would
// still hold every committed record. A replica counts as a holder of what the simulator has destroyed.
func (c *cluster) checkDurableCopies() {
	recovered := map[ids.Node]map[ids.Group]*replica.Replica{}
	for _, s := range c.servers {
		recovered[s.config.ID] = s.recoverCopyOfDisk()
	}
	for _, id := range c.catalog.GetGroupIDs() {
		if m := c.getModel(id); m.membership != nil {
			c.checkGroupCopies(m, recovered)
			c.checkEvictionCopies(m, recovered)
		}
	}
	c.counts["rule 4 checked"]++
}

func (c *cluster) checkGroupCopies(m *groupModel, recovered map[ids.Node]map[ids.Group]*replica.Replica) {
	members := m.membership.Members
	missingRanges := make([][]segment.Range, len(members))
	// The exit entry takes effect when it is appended, even if it never becomes durable.
	mayCountNewVoters := !m.membership.IsJoint() || m.appendedExitIndex > m.jointIndex
	for i, member := range members {
		if destroyed := &c.getServer(member.Node).damage; !destroyed.incarnations[member.Incarnation] {
			missingRanges[i] = m.findMissingRanges(recovered[member.Node][m.id], member, destroyed.stores[store{member.Incarnation, m.id}])
		}
	}
	// The number of holders falls only where a missing range starts.
	for _, candidate := range slices.Concat(missingRanges...) {
		offset := max(candidate.Start, m.retention.LogStart)
		hasMajority := func(isVoter func(raft.Member) bool) bool {
			balance := 0
			for i, member := range members {
				isMissing := slices.ContainsFunc(missingRanges[i], func(r segment.Range) bool { return r.Start <= offset && offset < r.End })
				if isVoter(member) && isMissing {
					balance--
				} else if isVoter(member) {
					balance++
				}
			}
			return balance > 0
		}
		// In a joint membership, old records may be on the old voters only, and those that commit after the
		// exit entry was appended on the new voters only.
		isOnNewVoters := mayCountNewVoters && hasMajority(func(m raft.Member) bool { return m.IsVoter })
		if !isOnNewVoters && !hasMajority(func(m raft.Member) bool { return m.WasVoter }) {
			c.fail(checkCopies, "offset %d of group %d is not durable on a majority: members %v lack %v", offset, m.id, members, missingRanges)
		}
	}
}

// findMissingRanges returns the committed offsets that r, which may be nil, lacks as member.
func (m *groupModel) findMissingRanges(r *replica.Replica, member raft.Member, areGapsExcused bool) []segment.Range {
	if r == nil || r.GetSelf().ID != member.ID {
		return []segment.Range{{End: m.getNextOffset()}}
	}
	end := r.GetState().NextOffset
	digest := r.GetState().Digest
	for _, entry := range r.GetUncommittedEntries() {
		if data := replica.GetBatch(&entry); data != nil {
			if digest = data.ExtendDigest(digest); m.digests[data.GetNextOffset()] != digest {
				break
			}
			end = data.GetNextOffset()
		}
	}
	missing := []segment.Range{{Start: end, End: m.getNextOffset()}}
	if areGapsExcused {
		return missing
	}
	return append(missing, r.GetGaps()...)
}

// recoverCopyOfDisk returns the replicas that the server would have after a power loss.
func (s *server) recoverCopyOfDisk() map[ids.Group]*replica.Replica {
	disk, scheduler := s.disk.Clone(), looptest.NewScheduler()
	disk.PowerCycle()
	disk.SetCapacity(diskCapacityBytes)
	recovered, err := node.Open(s.config, node.Environment{
		Loop: scheduler.NewLoop(), FS: disk, Network: disconnectedNetwork{}, Random: rand.New(rand.NewPCG(0, 0)), Logger: slog.New(&logHandler{s, true}),
	})
	if err != nil && s.damage.mayQuarantine {
		return nil
	} else if err != nil {
		s.cluster.fail(checkCopies, "node %d would not start after a power loss: %v", s.config.ID, err)
	}
	scheduler.RunFor(200 * time.Millisecond) // opens the stores
	replicas := map[ids.Group]*replica.Replica{}
	recovered.VisitReplicas(func(id ids.Group, r *replica.Replica) { replicas[id] = r })
	return replicas
}

type disconnectedNetwork struct{}

func (disconnectedNetwork) Start(transport.Handler, []string)                  {}
func (disconnectedNetwork) CheckPeerVersions([]string) error                   { return nil }
func (disconnectedNetwork) SetCluster(transport.Cluster)                       {}
func (disconnectedNetwork) GetMismatch(ids.Node) error                         { return nil }
func (disconnectedNetwork) MayBeReachable(ids.Node) bool                       { return false }
func (disconnectedNetwork) IsRefusingDials(ids.Node) bool                      { return false }
func (disconnectedNetwork) SetPeerAddress(ids.Node, string)                    {}
func (disconnectedNetwork) SetKeepaliveMode(ids.Node, transport.KeepaliveMode) {}
func (disconnectedNetwork) GetSeedNode(string) ids.Node                        { return ids.NoNode }
func (disconnectedNetwork) SendShared(ids.Node, transport.Lane, []byte, *wire.Writer) bool {
	return false
}
func (disconnectedNetwork) Send(ids.Node, transport.Lane, ...[]byte) bool { return false }
