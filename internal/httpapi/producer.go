package httpapi

import (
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

// getProducer returns a producer's last stored append in one partition, linearizably.
func (s *Server) getProducer(w http.ResponseWriter, r *http.Request, principal *auth.Principal) *apiError {
	topic, failure := s.findTopic(r.PathValue("topic"), principal, auth.Produce)
	if failure != nil {
		return failure
	}
	query := parseParameters(r, producerParameters)
	name, key, index := query.checkProducerName(r.PathValue("producer")), query.getKey(), query.getPartition()
	timeout := query.getDuration("timeout_ms", defaultTimeout, time.Millisecond)
	if query.failure != nil {
		return query.failure
	}
	target, failure := choosePartition(topic, index, []batch.Record{{Key: key}}, true)
	if failure != nil {
		return failure
	}
	memory := reservation{budget: s.appendBudget}
	defer memory.release()
	if failure := memory.resize(0); failure != nil {
		return failure
	}
	response, failure := s.runDispatch(r.Context(), &dispatch{
		request: groupRequest{kind: producerKind, owner: principal.Owner, producer: &replica.NamedProducer{Name: name}},
		target:  target, timeout: timeout,
	})
	if failure != nil {
		return failure
	}
	if response.producer == nil {
		return newError(errUnknownProducer, "producer %q has no append in topic %q partition %d", name, topic.Name, target.index)
	}
	writeJSON(w, http.StatusOK, &producerResponse{name, target.index, response.producer.Epoch, response.producer.Sequence, response.offset})
	return nil
}
