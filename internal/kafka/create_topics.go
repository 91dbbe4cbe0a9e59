package kafka

import (
	"cmp"
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
)

func (c *call) handleCreateTopics(request *kmsg.CreateTopicsRequest) *kmsg.CreateTopicsResponse {
	defer c.limitCommandTime(request.TimeoutMillis)()
	response := &kmsg.CreateTopicsResponse{}
	var createdNames []string
	repeatErrors := findRepeatedNames(request.Topics, func(requested *kmsg.CreateTopicsRequestTopic) string { return requested.Topic })
	for index, requested := range request.Topics {
		result := kmsg.CreateTopicsResponseTopic{Topic: requested.Topic, NumPartitions: -1, ReplicationFactor: -1}
		err := repeatErrors[index]
		if err == nil {
			err = c.createTopic(&requested, request.ValidateOnly)
		}
		result.ErrorCode, result.ErrorMessage = describeAdminError(err)
		if topic := c.server.node.GetCatalog().Topics[requested.Topic]; err == nil && topic != nil {
			createdNames = append(createdNames, topic.Name)
			result.TopicID, result.NumPartitions, result.ReplicationFactor = topic.ID, int32(len(topic.Groups)), int16(topic.ReplicaCount)
			for _, setting := range topic.DescribeConfig() {
				result.Configs = append(result.Configs, kmsg.CreateTopicsResponseTopicConfig{
					Name: setting.Name, Value: &setting.Value, Source: int8(getTopicConfigSource(setting)),
				})
			}
		}
		response.Topics = append(response.Topics, result)
	}
	c.waitForFirstLeaders(createdNames)
	return response
}

func (c *call) createTopic(requested *kmsg.CreateTopicsRequestTopic, validateOnly bool) error {
	if err := c.checkRight(auth.Create, requested.Topic); err != nil {
		return err
	}
	config := map[string]string{}
	var err error
	for _, setting := range requested.Configs {
		err = cmp.Or(err, putSetting(config, setting.Name, setting.Value))
	}
	creation := &controller.CreateTopic{
		Name: requested.Topic, GroupCount: int(requested.NumPartitions), ReplicaCount: int(requested.ReplicationFactor), Config: config,
	}
	if err == nil && len(requested.ReplicaAssignment) > 0 {
		err = c.addAssignments(creation, requested)
	}
	if err != nil {
		return err
	}
	return c.execute(controller.Command{ValidateOnly: validateOnly, CreateTopic: creation})
}

func putSetting(config map[string]string, name string, value *string) error {
	if value == nil {
		return refuse(kerr.InvalidConfig, fmt.Sprintf("setting %q has a null value", name))
	}
	if _, isRepeated := config[name]; isRepeated {
		return refuse(kerr.InvalidRequest, fmt.Sprintf("setting %q is given twice", name))
	}
	config[name] = *value
	return nil
}
