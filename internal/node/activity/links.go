package activity

import (
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/attachment"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/quiescence"
	"pacelog/internal/raft"
	"pacelog/internal/wire"
)

// maxImmediateElectionCount elections at once delay the loop by about as much as any failover delays appends.
const maxImmediateElectionCount = 2048

// linkIdentity is the state of a peer whose change gives the groups with a replica there work.
type linkIdentity struct {
	isAlive             bool
	incarnation         ids.Incarnation
	cluster             ids.Cluster // a new incarnation gets replicas once it has joined
	session, connection uint64
}

func getLinkIdentity(p *peers.Peer) linkIdentity {
	return linkIdentity{p.Link.IsAlive, p.Link.Incarnation, p.Cluster, p.Link.Session, p.Link.Connection}
}

// peerState is this package's state for one peer.
type peerState struct {
	identity linkIdentity
	sendTime time.Duration
	// The latest time at which each set was compared, empty or expired.
	ledCheckTime, followedCheckTime time.Duration
}

var peerKey = attachment.Register[peerState](&peers.Registry)

func (s *Scheduler) observeLink(p *peers.Peer) {
	state, link := peerKey.Get(p.Attachments), &p.Link
	if identity := getLinkIdentity(p); identity != state.identity {
		state.identity = identity
		s.queueLinkUsers(link)
	}
	if s.Now()-state.followedCheckTime > link.GetHeartbeatTimeout() && link.FollowedGroups.GetMemberCount() > 0 {
		link.RequestDelayProbe() // Link.QueueDelay needs an outstanding request
	}
	if link.IsAlive { // otherwise no member is quiescent, and queueLinkUsers has taken them all
		s.expireSet(link, &link.LedGroups, &state.ledCheckTime)
		s.expireSet(link, &link.FollowedGroups, &state.followedCheckTime)
	}
}

// queueLinkUsers takes the followers without a leader first, and among them those with recent appends.
func (s *Scheduler) queueLinkUsers(link *raft.Link) {
	var used, unused, others []*group.Group
	for _, g := range s.Groups.ListGroups() {
		switch {
		case !g.IsIdle() || !g.UsesLink(link):
		case g.GetLeader() != ids.NoNode:
			others = append(others, g)
		case g.ByteRate.PerSecond == 0:
			unused = append(unused, g)
		default:
			used = append(used, g)
		}
	}
	for index, g := range append(used, unused...) {
		if index < maxImmediateElectionCount {
			g.Activate()
		}
		s.Groups.QueueUrgentActivation(g)
	}
	for _, g := range others {
		s.Groups.QueueActivation(g)
	}
}

// expireSet returns the members of a set that is no longer compared to their own heartbeats and timeouts.
func (s *Scheduler) expireSet(link *raft.Link, set *quiescence.Set, checkTime *time.Duration) {
	if set.GetMemberCount() == 0 {
		*checkTime = s.Now()
	} else if s.Now()-*checkTime > link.GetQuiescenceTimeout() {
		*checkTime = s.Now()
		s.endQuiescence(set, quiescence.AllBuckets)
	}
}

func (s *Scheduler) endQuiescence(set *quiescence.Set, mask quiescence.Mask) {
	if mask == 0 {
		return
	}
	for _, g := range s.Groups.ListGroups() {
		if g.IsInQuiescentSet(set, mask) {
			g.EndQuiescence()
		}
	}
}

// SendDigests sends each peer the state of the quiescent groups that this node leads, with the heartbeats of the others.
func (s *Scheduler) SendDigests() {
	for _, p := range s.Peers.ListActivePeers() {
		state := peerKey.Get(p.Attachments)
		if s.Now()/raft.HeartbeatInterval == state.sendTime/raft.HeartbeatInterval || !p.Link.IsAlive || p.Link.LedGroups.GetMemberCount() == 0 {
			continue
		}
		state.sendTime = s.Now()
		w, digests := s.Peers.OpenReplicationOutbox(p), p.Link.LedGroups.GetDigests()
		w.PutByte(peers.MessageQuiescenceDigest)
		w.PutInt(int64(s.Now()))
		digests.Encode(w)
	}
}

// HandleDigest is the heartbeat of each quiescent follower in a bucket that matches.
func (s *Scheduler) HandleDigest(p *peers.Peer, r *wire.Reader) {
	sendTime, expected := r.GetInt(), quiescence.DecodeDigests(r)
	if r.Err != nil {
		return
	}
	set := &p.Link.FollowedGroups
	if expected != set.GetDigests() {
		s.Replicas.RunShards() // the messages that preceded the digest may be queued
	}
	mismatches := expected.Compare(new(set.GetDigests()))
	s.endQuiescence(set, mismatches)
	set.RecordContact(^mismatches, s.Now())
	peerKey.Get(p.Attachments).followedCheckTime = s.Now()
	w := s.Peers.OpenReplicationOutbox(p)
	w.PutByte(peers.MessageQuiescenceReply)
	w.PutUint(p.BootID)
	w.PutInt(sendTime)
	w.PutUint(uint64(mismatches))
}

// HandleDigestReply is the reply of those followers. The groups in the other buckets send heartbeats of their own.
func (s *Scheduler) HandleDigestReply(p *peers.Peer, r *wire.Reader) {
	bootID, sendTime, mismatches := r.GetUint(), time.Duration(r.GetInt()), quiescence.Mask(r.GetUint())
	if r.Err != nil || bootID != s.Directory.GetBoot().ID {
		return
	}
	state, set := peerKey.Get(p.Attachments), &p.Link.LedGroups
	sendTime = min(sendTime, s.Now())
	s.endQuiescence(set, mismatches)
	set.RecordContact(^mismatches, sendTime)
	state.ledCheckTime = max(state.ledCheckTime, sendTime)
}
