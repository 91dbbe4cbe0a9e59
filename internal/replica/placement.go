package replica

import (
	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// Placement is a copy of the catalog's choice of voters. From version.Cluster4 on, it precedes the membership changes
// that it causes in the group's own log, so that every later leader has it, however old that node's catalog is.
type Placement struct {
	Version Version
	Voters  []ids.Node // empty if the log has no placement
}

func (p *Placement) encode(w *wire.Writer) {
	p.Version.encode(w)
	w.PutCount(len(p.Voters))
	for _, id := range p.Voters {
		w.PutInt(int64(id))
	}
}

func decodePlacement(r *wire.Reader) Placement {
	p := Placement{Version: decodeVersion(r)}
	for count := r.GetCount(); count > 0 && r.Err == nil; count-- {
		p.Voters = append(p.Voters, ids.Node(r.GetInt()))
	}
	return p
}

func (s *State) encodePlacement(w *wire.Writer) { s.Placement.encode(w) }

func (s *State) decodePlacement(r *wire.Reader) { s.Placement = decodePlacement(r) }

// ProposePlacement proposes placement unless the leader's log has that version or a newer one, or is below
// version.Cluster4. It requires CanPropose.
func (r *Replica) ProposePlacement(placement Placement) {
	if r.proposedClusterVersion >= version.Cluster4 && r.proposedPlacement.Version.IsBefore(placement.Version) {
		var w wire.Writer
		placement.encode(&w)
		r.consensus.Propose(raft.Entry{Kind: entryPlacement, Data: w.Buffer})
		r.proposedPlacement = placement
	}
}

// GetProposedPlacement returns the newest placement in the leader's log.
func (r *Replica) GetProposedPlacement() Placement { return r.proposedPlacement }
