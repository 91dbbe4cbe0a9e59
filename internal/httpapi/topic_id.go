package httpapi

import (
	"encoding/hex"

	"pacelog/internal/controller"
)

// An offset is meaningful only in the topic that it came from, and a deleted topic's name can be used again. A
// client therefore resumes with the topic's ID too: as the topic_id parameter, or as part of an event ID.

func formatTopicID(topic *controller.Topic) string { return hex.EncodeToString(topic.ID[:]) }

func (p *parameters) parseTopicID(name, text string) *[16]byte {
	var id [16]byte
	decoded, err := hex.DecodeString(text)
	if copy(id[:], decoded); err != nil || len(decoded) != len(id) {
		p.fail("%s is %s; expected 32 hexadecimal digits", name, quoteInput(text))
	}
	return &id
}

// getTopicID returns the topic_id parameter, or nil.
func (p *parameters) getTopicID() *[16]byte {
	if !p.values.Has("topic_id") {
		return nil
	}
	return p.parseTopicID("topic_id", p.values.Get("topic_id"))
}

// findExpectedTopic returns the topic with the name of known, if it has expectedID or that is nil.
func (s *Server) findExpectedTopic(known *controller.Topic, expectedID *[16]byte) (*controller.Topic, *apiError) {
	if expectedID == nil || known.ID == *expectedID {
		return known, nil
	}
	topic, failure := s.findConfirmedTopic(known.Name) // expectedID may be newer than known
	switch {
	case failure != nil:
		return nil, failure
	case topic == nil:
		return nil, newError(errUnknownTopic, "topic %q was deleted", known.Name)
	case topic.ID != *expectedID:
		return nil, newRecreatedTopicError(known.Name)
	}
	return topic, nil
}

func newRecreatedTopicError(name string) *apiError {
	return newError(errUnknownTopic, "topic %q was deleted and created again", name)
}
