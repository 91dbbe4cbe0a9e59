package admin

import (
	"encoding/hex"
	"net/http"
	"time"

	"pacelog/internal/api"
	"pacelog/internal/controller"
)

// parseTopicID returns zero for "".
func parseTopicID(text string) (id [16]byte, _ error) {
	decoded, err := hex.DecodeString(text)
	if copy(id[:], decoded); text != "" && (err != nil || len(decoded) != len(id) || id == [16]byte{}) {
		return id, newError(controller.CodeInvalid, "topic_id %.80q is not the ID of a topic: expected 32 hexadecimal digits", text)
	}
	return id, nil
}

func describeDeletedTopic(topic *controller.Topic) api.DeletedTopic {
	return api.DeletedTopic{
		Name: topic.GetPublicName(), ID: hex.EncodeToString(topic.ID[:]), GroupCount: len(topic.Groups),
		DeletionTime: time.UnixMilli(topic.Deletion.DeletedMillis).UTC(), PurgeTime: time.UnixMilli(topic.Deletion.PurgeMillis).UTC(),
	}
}

func (s *Service) deleteTopic(request *http.Request, _ *api.Empty) (*api.DeleteTopicResponse, error) {
	query := request.URL.Query()
	id, err := parseTopicID(query.Get("topic_id"))
	switch {
	case err != nil:
		return nil, err
	case query.Has("topic_id") && id == [16]byte{}:
		return nil, newError(controller.CodeInvalid, `topic_id "" is not the ID of a topic: expected 32 hexadecimal digits`)
	case query.Has("purge") && query.Get("purge") != "true" && query.Get("purge") != "false":
		return nil, newError(controller.CodeInvalid, "purge is %.40q, expected true or false", query.Get("purge"))
	}
	deletion := &controller.DeleteTopic{Name: request.PathValue("topic"), ID: id, IsUndoable: query.Get("purge") != "true"}
	deleted := s.node.GetCatalog().Topics[deletion.Name]
	catalog, err := s.execute(request.Context(), controller.Command{DeleteTopic: deletion})
	if err != nil {
		return nil, err
	}
	response := &api.DeleteTopicResponse{}
	for _, topic := range catalog.ListDeletedTopics() {
		if deletion.IsUndoable && (topic.ID == id || deleted != nil && topic.ID == deleted.ID) {
			response.PurgeTime = describeDeletedTopic(topic).PurgeTime
		}
	}
	return response, nil
}

func (s *Service) listDeletedTopics(request *http.Request, _ *api.Empty) (*api.DeletedTopics, error) {
	catalog, err := s.getNewestCatalog(request.Context())
	if err != nil {
		return nil, err
	}
	list := &api.DeletedTopics{Topics: []api.DeletedTopic{}, IsUnconfirmed: catalog.isUnconfirmed}
	for _, topic := range catalog.ListDeletedTopics() {
		list.Topics = append(list.Topics, describeDeletedTopic(topic))
	}
	return list, nil
}

func (s *Service) undeleteTopic(request *http.Request, body *api.DeletedTopicRequest) (*api.Topic, error) {
	id, err := parseTopicID(body.TopicID)
	if err != nil {
		return nil, err
	}
	return s.changeTopic(request, false, controller.Command{UndeleteTopic: &controller.DeletedTopic{Name: request.PathValue("topic"), ID: id}})
}

func (s *Service) purgeTopic(request *http.Request, body *api.DeletedTopicRequest) (*api.Empty, error) {
	id, err := parseTopicID(body.TopicID)
	if err != nil {
		return nil, err
	}
	return s.runCommand(request, controller.Command{PurgeTopic: &controller.DeletedTopic{Name: request.PathValue("topic"), ID: id}})
}
