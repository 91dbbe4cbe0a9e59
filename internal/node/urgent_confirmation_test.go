package node

import (
	"fmt"
	"testing"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/expectedtest"
	"pacelog/internal/transport"
)

// Kafka answers in order, so a producing connection's appends wait for the confirmation of its Metadata request.
func TestUnconfirmableTopicDelaysAProducingConnectionBriefly(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.droppedLanes = []transport.Lane{transport.Live}
	start, n := s.scheduler.Now(), s.second.node
	s.awaitCall(func(done func(error)) {
		n.ConfirmTopics([]*controller.Topic{n.GetCatalog().Topics["topic"]}, true, func(TopicConfirmation) { done(nil) })
	})
	var err error
	if elapsed := s.scheduler.Now() - start; elapsed > time.Second {
		err = fmt.Errorf("the confirmation took %v", elapsed)
	}
	expectedtest.RequireFailure(t, err, "the confirmation took")
}
