package transactions

import (
	"slices"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/replica"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// startMarkers ends e.ended in each of its groups, once its outcome has committed.
func (p *partition) startMarkers(e *entry) {
	e.markedSerial, e.markerStartTime = e.ended.Serial, p.service.Now()
	p.writer.waitForEntry(e, 0, func(err error) {
		if err == nil {
			job := &markerJob{partition: p, entry: e}
			job.dispatchMarkers(slices.Clone(e.ended.groups))
		}
	})
}

func (p *partition) finishMarker(e *entry, id ids.Group) {
	if e.isCommit {
		p.noteCommitMarker(id)
	}
	index, _ := slices.BinarySearch(e.ended.groups, id)
	if e.ended.groups = slices.Delete(e.ended.groups, index, index+1); e.hasPendingMarkers() {
		return
	}
	e.ended.groups, e.completionTime = nil, p.service.Now()
	p.noteUpdate(e)
	if e.mayMarkersBeWritten = false; e.isOngoingHeld {
		e.isOngoingHeld = false
		p.writer.markDirty(e) // The blocked requests wait for this write.
	}
	p.retryBlockedRequests(e)
}

// holdOngoingIfMarkersAreLate sets state.isOngoingHeld. That costs the ongoing transaction one more write, so prompt markers go without.
func (p *partition) holdOngoingIfMarkersAreLate(e *entry) {
	if e.isOngoing() && !e.mayHaveOpenedOngoing() && !e.isOngoingHeld && p.service.Now() >= e.markerStartTime+lateMarkerDelay &&
		p.service.Directory.GetClusterVersion() >= version.Cluster6 {
		e.isOngoingHeld = true
		p.writer.markDirty(e)
	}
}

func (p *partition) retryBlockedRequests(e *entry) {
	blocked := e.blocked
	e.blocked = nil
	for _, r := range blocked {
		p.attemptRequest(r)
	}
}

// serveMarker runs on the leader of one of the transaction's groups.
func (s *Service) serveMarker(payload []byte, reply func([]byte)) {
	r := wire.Reader{Buffer: payload}
	g := s.Groups.FindGroup(ids.Group(r.GetUint()))
	marker := replica.MarkerProposal{Transaction: replica.DecodeTransaction(&r), IsCommit: r.GetBool(), CoordinatorEpoch: int32(r.GetUint())}
	if r.Err != nil || !s.prepareLeader(g) {
		reply(beginReply(nodeerr.ErrNotLeader).Buffer)
		return
	}
	requestRetry := func() { reply(beginReply(nodeerr.ErrNotLeader).Buffer) }
	if s.resolveEarlierTransaction(g, marker.Transaction, requestRetry) {
		return
	}
	// After a loss, a marker may cover only the records that the coordinator can vouch for, which its outcome tells.
	if open := g.FindProposedTransaction(marker.ProducerID); open != nil && open.Transaction == marker.Transaction && g.MayHaveLaterRecords(open) {
		s.resolveTransaction(g, marker.Transaction, requestRetry)
		return
	}
	s.proposeMarker(g, marker, func(err error) { reply(beginReply(err).Buffer) })
}

// prepareLeader reports whether g, which may be nil, can propose the entries of transactions.
func (s *Service) prepareLeader(g *group.Group) bool {
	if g == nil || g.IsClosed || !g.CanPropose() {
		return false
	}
	g.ProposeClusterVersion(s.Directory.GetClusterVersion())
	return g.SupportsTransactions()
}

// proposeMarker needs no admission: each marker follows an admitted write of its coordinator, and readers wait for it.
func (s *Service) proposeMarker(g *group.Group, marker replica.MarkerProposal, done func(error)) {
	if pending := getState(g).joins[marker.ProducerID]; pending != nil {
		pending.endedSerial = max(pending.endedSerial, marker.Serial)
	}
	s.NoteActivity()
	marker.PageLength, marker.Deadline = s.getPageLength(), s.Now()+requestTimeout
	marker.Completer = replica.CompleterFunc(func(outcome replica.Outcome) { done(outcome.Err) })
	g.ProposeMarker(&marker)
	g.MarkDirty()
}

// getPageLength returns replica.MarkerProposal.PageLength. It is lower only under a small memory limit.
func (s *Service) getPageLength() int { return min(max(s.Limits.ProducerBytes>>18, 2), 256) }
