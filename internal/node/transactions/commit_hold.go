package transactions

import (
	"maps"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
)

// A backup needs snapshots of many groups in which each transaction is committed everywhere or nowhere. A coordinator
// therefore tells which groups have had a commit marker since an earlier answer, and can hold new commits back for a
// short time. Neither is stored: the backup relies only on two answers from the same term, and otherwise starts again.

const (
	// MaxCommitHold bounds CommitQuery.HoldMillis, and a hold that later queries extend. Together with requestTimeout, it
	// stays below the 30 s for which KafkaJS waits for its only EndTxn.
	MaxCommitHold = 15 * time.Second
	// holdPollInterval is how often a query that holds commits checks for the markers of earlier ones.
	holdPollInterval = 2 * time.Millisecond
	// minPrunedGroupCount is the lowest size at which commitHistory forgets deleted groups.
	minPrunedGroupCount = 1024
)

// CommitPosition is a point in the history of one coordinator.
type CommitPosition struct {
	Term        uint64 `json:"term"`
	MarkerCount uint64 `json:"marker_count"` // of the commit markers that it has written in Term
}

// CommitQuery asks for the commits after Since.
type CommitQuery struct {
	Since CommitPosition `json:"since"`
	// HoldMillis, unless 0, makes new commits wait for that long. The answer follows the markers of all earlier ones.
	HoldMillis int64 `json:"hold_ms,omitempty"`
	// EndsHold lets the commits continue after the answer.
	EndsHold bool `json:"ends_hold,omitempty"`
}

// Commits answers a CommitQuery.
type Commits struct {
	Position CommitPosition `json:"position"`
	// Groups may have got a commit marker between the two positions. If their terms differ, so may any other.
	Groups []ids.Group `json:"groups"`
}

// commitHistory is the part of a partition that CommitQuery uses.
type commitHistory struct {
	markerCount uint64
	// lastMarkers has the value of markerCount after each group's latest marker.
	lastMarkers map[ids.Group]uint64
	prunedCount int // the size of lastMarkers after deleted groups were last removed
	holdStart   time.Duration
	holdEnd     time.Duration // 0 unless commits are held
}

// noteCommitMarker follows the commit of a marker in the group's log.
func (p *partition) noteCommitMarker(id ids.Group) {
	h := &p.commits
	if h.markerCount++; h.lastMarkers == nil {
		h.lastMarkers = map[ids.Group]uint64{}
	}
	if h.lastMarkers[id] = h.markerCount; len(h.lastMarkers) >= max(2*h.prunedCount, minPrunedGroupCount) {
		maps.DeleteFunc(h.lastMarkers, func(id ids.Group, _ uint64) bool { return p.service.Metadata.GetCatalog().IsDeleted(id) })
		h.prunedCount = len(h.lastMarkers)
	}
}

func (p *partition) isHoldingCommits() bool { return p.commits.holdEnd != 0 }

// startHold starts or extends a hold.
func (p *partition) startHold(duration time.Duration) {
	now := p.service.Now()
	if !p.isHoldingCommits() {
		p.commits.holdStart = now
	}
	p.commits.holdEnd = min(now+duration, p.commits.holdStart+MaxCommitHold)
}

// endHold runs the requests that have waited.
func (p *partition) endHold() {
	p.commits.holdEnd = 0
	for _, e := range slices.Clone(p.active) {
		p.retryBlockedRequests(e)
	}
}

// listPendingCommitGroups returns the groups whose commit markers are not known to be written.
func (p *partition) listPendingCommitGroups() (groups []ids.Group) {
	for _, e := range p.active {
		if e.isCommit {
			groups = append(groups, e.ended.groups...)
		}
	}
	return groups
}

// ListCommits answers for one group of controller.TransactionsTopic, which this node must lead. Goroutines are as for
// InitProducer.
func (s *Service) ListCommits(id ids.Group, query CommitQuery, done func(*Commits, error)) {
	s.Loop.Post(func() {
		var p *partition
		if topic := s.findTopic(); topic != nil && slices.Contains(topic.Groups, id) {
			p = s.ensurePartition(topic, slices.Index(topic.Groups, id))
		}
		if p == nil || !p.isLoaded {
			done(nil, nodeerr.ErrUnavailable)
			return
		}
		if query.HoldMillis > 0 {
			p.startHold(time.Duration(min(query.HoldMillis, MaxCommitHold.Milliseconds())) * time.Millisecond)
		}
		p.answerCommitQuery(query, done)
	})
}

func (p *partition) answerCommitQuery(query CommitQuery, done func(*Commits, error)) {
	groups := p.listPendingCommitGroups()
	if query.HoldMillis > 0 && len(groups) > 0 {
		if p.isCurrent() && p.service.Now() < p.commits.holdEnd {
			p.service.Loop.After(holdPollInterval, func() { p.answerCommitQuery(query, done) })
		} else {
			done(nil, nodeerr.ErrUnavailable)
		}
		return
	}
	for id, markerCount := range p.commits.lastMarkers {
		if query.Since.Term != p.term || markerCount > query.Since.MarkerCount {
			groups = append(groups, id)
		}
	}
	slices.Sort(groups)
	commits := &Commits{CommitPosition{p.term, p.commits.markerCount}, slices.Compact(groups)}
	if query.EndsHold {
		p.endHold()
	}
	p.service.Access.ConfirmLeader(p.group.ID, func(g *group.Group, err error) {
		if err == nil && (g != p.group || !p.isCurrent()) {
			err = nodeerr.ErrNotLeader
		}
		done(commits, err)
	})
}
