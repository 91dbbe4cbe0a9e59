package kafka

import (
	"github.com/twmb/franz-go/pkg/kerr"
)

const topicIDBytes = 16

// The first versions that name a topic by its ID.
const (
	minTopicIDProduceVersion         = 13
	minTopicIDOffsetVersion          = 10 // of OffsetCommit and OffsetFetch
	minTopicIDTxnOffsetCommitVersion = 6
)

// getTopicName resolves a topic ID.
func (s *Server) getTopicName(id [16]byte) (string, error) {
	if topic := s.node.GetCatalog().GetTopicByID(id); topic != nil && !topic.IsHidden() {
		return topic.Name, nil
	}
	return "", &localAbsence{id: new(id)}
}

// unknownTopicName stands for a topic ID that names no topic. It is not a valid name.
const unknownTopicName = ""

// topicIDResolver names the topics of one request to the coordinator.
type topicIDResolver struct {
	*call
	// unknownCode is 0 until an ID was not found.
	unknownCode int16
}

// resolveID confirms the catalog before it returns unknownTopicName, because a consumer may take that for final.
func (r *topicIDResolver) resolveID(id [16]byte) string {
	name, err := r.server.getTopicName(id)
	if err != nil && r.unknownCode == 0 {
		r.unknownCode = kerr.CoordinatorLoadInProgress.Code
		if _, err := r.confirmCatalog(); err == nil {
			r.unknownCode = kerr.UnknownTopicID.Code
		}
		name, _ = r.server.getTopicName(id)
	}
	return name
}

// wrapTopicCheck returns a check that also refuses unknownTopicName, if resolveID has returned that.
func (r *topicIDResolver) wrapTopicCheck(checkTopic func(string) int16) func(string) int16 {
	return func(name string) int16 {
		if name == unknownTopicName && r.unknownCode != 0 {
			return r.unknownCode
		}
		return checkTopic(name)
	}
}
