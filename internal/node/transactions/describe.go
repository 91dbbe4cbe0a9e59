package transactions

import (
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
)

// The values of Description.Status, which are Kafka's.
const (
	StatusEmpty          = "Empty"
	StatusOngoing        = "Ongoing"
	StatusPrepareCommit  = "PrepareCommit"
	StatusPrepareAbort   = "PrepareAbort"
	StatusCompleteCommit = "CompleteCommit"
	StatusCompleteAbort  = "CompleteAbort"
)

// Description is the state of one transactional ID. Times are in Unix milliseconds.
type Description struct {
	ID        string        `json:"id"`
	Producer  Producer      `json:"producer"`
	Status    string        `json:"status"`
	Timeout   time.Duration `json:"-"`
	StartTime int64         `json:"start_time"` // of the unfinished transaction, or -1
	Groups    []ids.Group   `json:"-"`          // in which it has not ended
	// EndedSerial changes with each transaction that gets an outcome.
	EndedSerial uint64 `json:"ended_serial,string"`
}

func (e *entry) describe() Description {
	d := Description{ID: e.id, Producer: e.producer, Status: StatusEmpty, Timeout: e.timeout, StartTime: -1, EndedSerial: e.ended.Serial}
	selectStatus := func(isCommit bool, commitStatus, abortStatus string) string {
		if isCommit {
			return commitStatus
		}
		return abortStatus
	}
	switch {
	case e.hasPendingMarkers():
		d.Status, d.StartTime, d.Groups = selectStatus(e.isCommit, StatusPrepareCommit, StatusPrepareAbort), e.ended.startTime, slices.Clone(e.ended.groups)
	case e.isOngoing():
		d.Status, d.StartTime, d.Groups = StatusOngoing, e.ongoing.startTime, slices.Clone(e.ongoing.groups)
	case e.hasEndedInEpoch():
		d.Status = selectStatus(e.isCommit, StatusCompleteCommit, StatusCompleteAbort)
	case e.bumpCause != bumpedByInit:
		d.Status = selectStatus(e.bumpCause == bumpedByCommit, StatusCompleteCommit, StatusCompleteAbort)
	}
	return d
}

// DescribeTransaction is linearizable. Goroutines are as for InitProducer.
func (s *Service) DescribeTransaction(transactionalID string, done func(Description, error)) {
	var description Description
	s.postRequest(&request{
		id: transactionalID, done: func(err error) { done(description, err) },
		attempt: func(_ *partition, e *entry) (bool, error) {
			description = e.describe()
			return false, nil
		},
	})
}

// ListTransactions returns the IDs that this node coordinates, or ErrLoading. It confirms no term. Goroutines are as
// for InitProducer.
func (s *Service) ListTransactions(done func([]Description, error)) {
	s.Loop.Post(func() { s.listPartitions(0, nil, done) })
}

// ListGroupTransactions is ListTransactions for one group of controller.TransactionsTopic, which this node must lead.
func (s *Service) ListGroupTransactions(id ids.Group, done func([]Description, error)) {
	s.Loop.Post(func() {
		var p *partition
		if topic := s.findTopic(); topic != nil && slices.Contains(topic.Groups, id) {
			p = s.ensurePartition(topic, slices.Index(topic.Groups, id))
		}
		if p == nil || !p.isLoaded {
			done(nil, nodeerr.ErrUnavailable)
			return
		}
		descriptions := p.appendDescriptions(nil)
		s.Access.ConfirmLeader(id, func(_ *group.Group, err error) {
			if err == nil && !p.isCurrent() {
				err = nodeerr.ErrNotLeader
			}
			done(descriptions, err)
		})
	})
}

func (p *partition) appendDescriptions(descriptions []Description) []Description {
	for element := p.byUpdate.Front(); element != nil; element = element.Next() {
		descriptions = append(descriptions, element.Value.(*entry).describe())
	}
	return descriptions
}

// listPartitions takes one task for each partition, so that a long list does not hold the loop.
func (s *Service) listPartitions(index int, descriptions []Description, done func([]Description, error)) {
	topic := s.findTopic()
	if topic == nil || index == partitionCount {
		done(descriptions, nil)
		return
	}
	if p := s.ensurePartition(topic, index); p != nil {
		if !p.isLoaded {
			done(nil, ErrLoading)
			return
		}
		descriptions = p.appendDescriptions(descriptions)
	}
	s.Loop.Post(func() { s.listPartitions(index+1, descriptions, done) })
}
