package transactions

import (
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/wire"
)

// Many transactions over many groups can end at once, by their timeouts or after a load. Their markers need no admission, so
// the coordinator limits those in flight to each node. Transactions take turns, so a small one waits for no large one.

const (
	// maxDirectMarkerCount bounds the markers in flight that have bypassed the queues. Only the first attempts of a
	// transaction with at most maxDirectGroupCount groups do.
	maxDirectMarkerCount = 512
	maxDirectGroupCount  = 32
	// markerWindowLength bounds a queue's markers in flight.
	markerWindowLength = 128
	// markerWindowInterval is how often a window stops counting its markers, so that groups that cannot commit block no others.
	markerWindowInterval = 300 * time.Millisecond
	// failedMarkerDelay extends the delay of a retry for each marker that waits for one, which bounds the rate of all retries.
	failedMarkerDelay = 2 * time.Microsecond
)

// markerJob is the markers of one ended transaction.
type markerJob struct {
	partition    *partition
	entry        *entry
	failedGroups []ids.Group // a retry is scheduled unless it is empty
	retryDelay   time.Duration
}

// markerRun is the unsent markers of a job for one node.
type markerRun struct {
	job    *markerJob
	groups []ids.Group
}

// markerQueue holds the markers for the groups that one node leads.
type markerQueue struct {
	service     *Service
	target      ids.Node
	runs        []*markerRun // the next one first
	windowTime  time.Duration
	openCount   int // of the markers since windowTime
	isScheduled bool
}

func (s *Service) ensureMarkerQueue(target ids.Node) *markerQueue {
	index := slices.IndexFunc(s.markerQueues, func(queue *markerQueue) bool { return queue.target == target })
	if index < 0 {
		index, s.markerQueues = len(s.markerQueues), append(s.markerQueues, &markerQueue{service: s, target: target})
	}
	return s.markerQueues[index]
}

func (j *markerJob) isObsolete() bool {
	return !j.partition.isCurrent() || j.partition.service.IsStopped()
}

// dispatchMarkers sends or queues the marker for each of groups.
func (j *markerJob) dispatchMarkers(groups []ids.Group) {
	s := j.partition.service
	isDirect := j.retryDelay == 0 && len(groups) <= maxDirectGroupCount && s.directMarkerCount+len(groups) <= maxDirectMarkerCount
	var runs map[ids.Node]*markerRun
	for _, id := range groups {
		switch leader := s.Indirect.GetClientGroupView(id).Leader; {
		case j.isObsolete():
			return
		case s.Metadata.GetCatalog().IsDeleted(id):
			j.partition.finishMarker(j.entry, id)
		case leader == ids.NoNode:
			j.scheduleRetry(id)
		case isDirect:
			s.directMarkerCount++
			j.sendMarker(id, leader, func() { s.directMarkerCount-- })
		case runs[leader] != nil:
			runs[leader].groups = append(runs[leader].groups, id)
		default:
			if runs == nil {
				runs = map[ids.Node]*markerRun{}
			}
			runs[leader] = &markerRun{job: j, groups: []ids.Group{id}}
			queue := s.ensureMarkerQueue(leader)
			queue.runs = append(queue.runs, runs[leader])
			queue.scheduleSend()
		}
	}
}

// sendMarker makes one attempt, and calls release when that has ended.
func (j *markerJob) sendMarker(id ids.Group, leader ids.Node, release func()) {
	p, e := j.partition, j.entry
	var w wire.Writer
	w.PutUint(uint64(id))
	e.ended.Encode(&w)
	w.PutBool(e.isCommit)
	w.PutUint(p.term)
	p.service.callLeader(leader, methodMarker, w.Buffer, func(reply *wire.Reader, _ error) {
		switch release(); {
		case j.isObsolete():
		case reply == nil:
			j.scheduleRetry(id)
		default:
			p.finishMarker(e, id)
		}
	})
}

func (j *markerJob) scheduleRetry(id ids.Group) {
	s := j.partition.service
	s.failedMarkerCount++
	if j.failedGroups = append(j.failedGroups, id); len(j.failedGroups) > 1 {
		return
	}
	j.retryDelay = getNextRetryDelay(j.retryDelay)
	s.Loop.After(j.retryDelay+time.Duration(s.failedMarkerCount)*failedMarkerDelay, func() {
		groups := j.failedGroups
		j.failedGroups, s.failedMarkerCount = nil, s.failedMarkerCount-len(groups)
		j.dispatchMarkers(groups)
	})
}

func (q *markerQueue) scheduleSend() {
	if !q.isScheduled && len(q.runs) > 0 {
		q.isScheduled = true
		q.service.Loop.Post(q.sendMarkers)
	}
}

// sendMarkers fills the window, with one marker of each run in turn. Each sweep and each reply schedules it.
func (q *markerQueue) sendMarkers() {
	s := q.service
	if q.isScheduled = false; s.Now() >= q.windowTime+markerWindowInterval {
		q.windowTime, q.openCount = s.Now(), 0
	}
	windowTime := q.windowTime
	release := func() {
		if q.windowTime == windowTime {
			q.openCount--
		}
		q.scheduleSend()
	}
	for freeCount := markerWindowLength - q.openCount; freeCount > 0 && len(q.runs) > 0; {
		run := q.runs[0]
		if q.runs[0], q.runs = nil, q.runs[1:]; run.job.isObsolete() {
			continue
		}
		id := run.groups[0]
		if run.groups = run.groups[1:]; len(run.groups) > 0 {
			q.runs = append(q.runs, run)
		}
		freeCount, q.openCount = freeCount-1, q.openCount+1
		if s.Indirect.GetClientGroupView(id).Leader == q.target {
			run.job.sendMarker(id, q.target, release)
		} else {
			run.job.scheduleRetry(id)
			release()
		}
	}
}
