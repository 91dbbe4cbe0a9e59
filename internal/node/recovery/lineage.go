package recovery

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/rpc"
	"pacelog/internal/raft"
	"pacelog/internal/transport"
	"pacelog/internal/version"
)

// A recovery of the metadata group has two phases. First, every participant stores the recovery's ID as prepared, and
// reports its highest term. That has no other effect, so a recovery that fails here needs no cleanup. Then the source
// appends the ID to its lineage, which commits the recovery. A node that meets the longer lineage appends the ID too if
// it has prepared it, and otherwise fences its data.
const methodPrepareRecovery = "node.prepare-recovery"

// catalogLoadTimeout bounds how long a starting node postpones a fence to learn its revocations.
const catalogLoadTimeout = 5 * time.Second

type prepareRequest struct {
	ID     string   `json:"id"`
	Source ids.Node `json:"source"`
}

type prepareReply struct {
	HighestTerm uint64 `json:"highest_term"`
	Error       string `json:"error,omitempty"`
}

// extendLineage commits a recovery of the metadata group, whose participants are the confirmed nodes and all connected ones.
func (s *Service) extendLineage(request *Request, knownTerm uint64, done func(previousTerm uint64, err error)) {
	if raft.GetGeneration(knownTerm) < s.Directory.GetIdentity().Lineage.GetGeneration() {
		done(0, errors.New("another recovery of the metadata group has committed since this one was planned; repeat the dry run"))
		return
	}
	participants := slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(request.Participants), maps.Keys(s.Peers.GetMaxClusterVersions())))))
	id := fmt.Sprintf("%016x%016x", s.Random.Uint64(), s.Random.Uint64())
	s.prepareParticipants(id, participants, func(highestTerm uint64, err error) {
		previousTerm := max(knownTerm, highestTerm)
		if err = errors.Join(err, checkKnownTerm(ids.MetadataGroup, previousTerm)); err != nil {
			done(0, err)
			return
		}
		generation := raft.GetGeneration(raft.GetRecoveredTerm(previousTerm))
		recovery := datadir.Recovery{ID: id, Generation: generation, ResetCutoff: request.ResetCutoff}
		if s.Directory.GetClusterVersion() >= version.Cluster6 {
			recovery.CertificateStart = request.CertificateStart
		}
		s.Directory.StoreRecovery(recovery, func(err error) {
			if err != nil {
				done(0, fmt.Errorf("store the recovery in the identity file: %w", err))
				return
			}
			s.Logger.Warn("committed a recovery of the metadata group; all other nodes are fenced", "id", id, "participants", participants)
			// Each participant reconnects once it has the new lineage. A later one only keeps a needless displaced replica.
			deadline := s.Now() + commitTimeout
			s.WaitUntil(func() bool {
				live := s.Peers.GetMaxClusterVersions()
				return s.IsStopped() || s.Now() > deadline || !slices.ContainsFunc(participants, func(node ids.Node) bool { return live[node] == 0 })
			}, func() { done(previousTerm, nil) })
		})
	})
}

func (s *Service) prepareParticipants(id string, participants []ids.Node, done func(highestTerm uint64, err error)) {
	var highestTerm uint64
	var err error
	openCount := len(participants)
	for _, node := range participants {
		s.Calls.StartCall(node, transport.Control, methodPrepareRecovery, rpc.EncodeJSON(prepareRequest{id, s.Config.ID}), fillTimeout, func(result rpc.Result) {
			var reply prepareReply
			if result.Err != nil || json.Unmarshal(result.Payload, &reply) != nil {
				reply.Error = "it has not answered; repeat the command"
			}
			if highestTerm = max(highestTerm, reply.HighestTerm); reply.Error != "" && err == nil {
				err = fmt.Errorf("nothing was recovered, because node %d cannot take part: %s", node, reply.Error)
			}
			if openCount--; openCount == 0 {
				done(highestTerm, err)
			}
		})
	}
}

func (s *Service) servePrepareRecovery(payload []byte, reply func([]byte)) {
	var request prepareRequest
	if json.Unmarshal(payload, &request) != nil {
		reply(nil)
		return
	}
	// Of two concurrent recoveries, at least one fails here, because each source is a participant of the other.
	if request.Source != s.Config.ID && s.IsRecovering(ids.MetadataGroup) {
		reply(rpc.EncodeJSON(prepareReply{Error: "it is recovering the metadata group itself"}))
		return
	}
	current := s.Directory.GetIdentity()
	var generation uint64
	var readErr error
	s.Loop.Go(func() { generation, readErr = s.readQuarantinedGeneration(current) }, func() {
		s.Directory.StorePreparedRecovery(request.ID, func(err error) {
			result := prepareReply{HighestTerm: max(s.getHighestTerm(), s.getHighestAnnouncedTerm(), raft.GetFirstTerm(generation))}
			if err = errors.Join(readErr, err); err != nil {
				result.Error = fmt.Sprintf("%v; repair its disk, or stop it and name it in --abandon-nodes", err)
			}
			reply(rpc.EncodeJSON(result))
		})
	})
}

// readQuarantinedGeneration returns the highest generation of any readable quarantined replica, or an error if the disk is
// unavailable. It blocks.
func (s *Service) readQuarantinedGeneration(current datadir.Identity) (highest uint64, err error) {
	directories, err := s.Directory.ListQuarantined(current)
	for _, directory := range directories {
		positions, readErr := s.readGenerations(directory)
		err = errors.Join(err, readErr)
		for _, position := range positions {
			highest = max(highest, position.generation)
		}
	}
	return highest, s.ignoreSectorErrors(err, current)
}

// readGenerations dates the readable replicas in an incarnation's directory. It blocks.
func (s *Service) readGenerations(directory string) (map[ids.Group]recoveryPosition, error) {
	positions, err := s.readWALGenerations(directory)
	return positions, errors.Join(err, s.addStoreGenerations(directory, positions))
}

// getHighestTerm covers all groups of this node's replicas and catalog.
func (s *Service) getHighestTerm() uint64 {
	term := max(raft.GetFirstTerm(s.Directory.GetIdentity().Lineage.GetGeneration()), s.Metadata.GetCatalog().GetHighestTerm())
	for _, g := range s.Groups.ListGroups() {
		term = max(term, g.GetTerm())
	}
	return term
}

// getHighestAnnouncedTerm covers the groups of other nodes, for a catalog in which an earlier release has finished a restore.
func (s *Service) getHighestAnnouncedTerm() (term uint64) {
	for id := range s.Metadata.GetCatalog().Groups {
		term = max(term, s.Routes.GetGroupView(id).Term)
	}
	return term
}

// FollowLineage takes the lineage of peer, of which this node's is a proper prefix. A participant that has since seen
// the recovery's generation has seen it in the old lineage, and counts as absent.
func (s *Service) FollowLineage(peer ids.Node, lineage datadir.Lineage) {
	if s.Directory.IsUpdatingIdentity() {
		return // the next heartbeat repeats the call
	}
	identity, last := s.Directory.GetIdentity(), lineage[len(lineage)-1]
	next := lineage[len(identity.Lineage)]
	if next != last || !slices.Contains(identity.PreparedRecoveries, next.ID) || raft.GetGeneration(s.getHighestTerm()) >= next.Generation {
		if s.mayFenceFor(peer, next) {
			s.Events.FenceIncarnation(lineage, fmt.Sprintf("node %d has a recovery of the metadata group from which this node was absent", peer))
		}
		return
	}
	s.Directory.StoreRecovery(next, func(err error) {
		if err != nil {
			s.LogSummary.AddEvent("could not store a recovery of the metadata group", err.Error(), ids.MetadataGroup)
		}
	})
}

// mayFenceFor reports false for a recovery by an admin certificate that this node's catalog has revoked. A node that has
// missed the revocation and starts alone cannot refuse that certificate, but it must not take the other nodes with it.
func (s *Service) mayFenceFor(peer ids.Node, recovery datadir.Recovery) bool {
	switch {
	case recovery.CertificateStart == 0:
		return true
	case time.Unix(recovery.CertificateStart, 0).Before(s.Metadata.GetCatalog().Settings.AdminCertificateCutoff):
		if s.refusedRecoveryID != recovery.ID {
			s.refusedRecoveryID = recovery.ID
			s.Logger.Error("refusing a recovery of the metadata group that a revoked admin certificate has made; to reset one side, "+
				"stop all of its nodes, move their data directories aside, and start them with empty ones", "peer", peer)
		}
		return false
	}
	return s.Metadata.IsCatalogCurrent() || s.Now()-s.GetStartTime() >= catalogLoadTimeout
}
