package httpapi

import (
	"context"
	"math"
	"net/http"
	"time"

	"pacelog/internal/auth"
	"pacelog/internal/batch"
	"pacelog/internal/replica"
)

var producerParameters = []string{"key", "key_base64", "partition", "timeout_ms"}

type producerResponse struct {
	Producer  string `json:"producer"`
	Partition int    `json:"partition"`
	Epoch     int64  `json:"epoch"`
	Sequence  int64  `json:"sequence"`
	Offset    int64  `json:"offset"`
}

// getProducer returns a producer's last stored append in one partition, linearizably. With a key, it also
// covers the partitions that the key mapped to before the topic gained groups.
func (s *Server) getProducer(w http.ResponseWriter, r *http.Request, principal *auth.Principal) *apiError {
	topic, failure := s.findTopic(r.Context(), r.PathValue("topic"), principal, auth.Produce)
	if failure != nil {
		return failure
	}
	query := parseParameters(r, producerParameters)
	name, key, index := query.checkProducerName(r.PathValue("producer")), query.getKey(), query.getPartition()
	timeout := query.getDuration("timeout_ms", defaultTimeout, time.Millisecond)
	if query.failure != nil {
		return query.failure
	}
	reserved := s.newExchange(s.config.Memory.Appends, principal.Owner, w, timeout)
	defer reserved.Release()
	if failure := reserved.reserveBytes(0); failure != nil {
		return failure
	}
	// Every stored append precedes this one, so previous partitions answer with their last.
	highest := &replica.NamedProducer{Name: name, Epoch: math.MaxInt64, Sequence: math.MaxInt64}
	operation := &routedOperation{topic, index, []batch.Record{{Key: key}}, highest, principal.NameOwner, time.Now().Add(timeout), reserved}
	return s.runWithCurrentGroupCount(r.Context(), operation, func() *apiError {
		response, failure := s.findLastAppend(r.Context(), operation)
		if failure == nil {
			writeJSON(w, http.StatusOK, response)
		}
		return failure
	})
}

func (s *Server) findLastAppend(ctx context.Context, o *routedOperation) (*producerResponse, *apiError) {
	current, failure := s.choosePartition(o.topic, o.index, o.records, true)
	if failure != nil {
		return nil, failure
	}
	var last *replica.NamedProducer
	var found *producerResponse
	for _, target := range append(o.listPreviousPartitions(current), current) {
		kind := previousAppendKind
		if target == current {
			kind = producerKind
		}
		response, failure := s.runGroupRequest(ctx, o, groupRequest{kind: kind}, target)
		if failure != nil {
			return nil, failure
		}
		if response.producer != nil && response.producer.IsAfter(last) {
			last = response.producer
			found = &producerResponse{o.producer.Name, target.index, last.Epoch, last.Sequence, response.offset}
		}
	}
	if found == nil {
		return nil, newError(errUnknownProducer, "producer %q has no append in topic %q partition %d", o.producer.Name, o.topic.Name, current.index)
	}
	return found, nil
}
