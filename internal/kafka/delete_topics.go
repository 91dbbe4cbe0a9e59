package kafka

import (
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/node"
)

func (c *call) handleDeleteTopics(request *kmsg.DeleteTopicsRequest) *kmsg.DeleteTopicsResponse {
	defer c.limitCommandTime(request.TimeoutMillis)()
	topics := request.Topics
	for _, name := range request.TopicNames {
		topics = append(topics, kmsg.DeleteTopicsRequestTopic{Topic: &name})
	}
	response := &kmsg.DeleteTopicsResponse{}
	for _, requested := range topics {
		// A client repeats the whole request, so no topic is deleted if one is known to be refused.
		name := requested.Topic
		if topic := c.server.node.GetCatalog().GetTopicByID(requested.TopicID); name == nil && topic != nil {
			name = &topic.Name
		}
		if name != nil && c.principal.IsAllowed(auth.Delete, *name) && c.checkTopicVersion(*name) != nil {
			return response
		}
		response.Topics = append(response.Topics, kmsg.DeleteTopicsResponseTopic{Topic: requested.Topic, TopicID: requested.TopicID})
	}
	getName := func(requested *kmsg.DeleteTopicsResponseTopic) string {
		if requested.Topic == nil {
			return string(requested.TopicID[:])
		}
		return *requested.Topic
	}
	for index, err := range runPerTopic(response.Topics, getName, c.deleteTopic) {
		response.Topics[index].ErrorCode, response.Topics[index].ErrorMessage = describeAdminError(err)
	}
	return response
}

// deleteTopic fills in the name of a topic that was given by its ID.
func (c *call) deleteTopic(result *kmsg.DeleteTopicsResponseTopic) error {
	name := result.Topic
	if name == nil {
		resolved, err := c.resolveDeletedName(result.TopicID)
		if err != nil {
			return err
		}
		name = &resolved
	}
	if err := c.checkRight(auth.Delete, *name); err != nil {
		return err
	}
	result.Topic = name
	return c.execute(controller.Command{DeleteTopic: &controller.DeleteTopic{Name: *name, ID: result.TopicID, IsUndoable: true}})
}

// resolveDeletedName also finds a topic whose deletion is not confirmed, which may still acknowledge appends.
func (c *call) resolveDeletedName(id [16]byte) (string, error) {
	catalog, err := c.awaitConfirmation()
	if err != nil {
		return "", err
	}
	if topic := catalog.GetTopicByID(id); topic != nil {
		return topic.Name, nil
	}
	for _, deletion := range catalog.ListDeletions() {
		switch deletion.TopicID {
		case [16]byte{}:
			return "", node.ErrUnavailable // it may have had id
		case id:
			return deletion.Name, nil
		}
	}
	return "", checkTopicID(catalog, id)
}
