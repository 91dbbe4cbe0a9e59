package kafka

import (
	"cmp"
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
)

var errManualAssignment = refuse(kerr.InvalidReplicaAssignment, "pacelog places replicas itself: give counts instead of an assignment")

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
	if err := c.checkRight(auth.Admin, requested.Topic); err != nil {
		return err
	}
	if len(requested.ReplicaAssignment) > 0 {
		return errManualAssignment
	}
	config := map[string]string{}
	var err error
	for _, setting := range requested.Configs {
		err = cmp.Or(err, putSetting(config, setting.Name, setting.Value))
	}
	if err != nil {
		return err
	}
	return c.execute(controller.Command{ValidateOnly: validateOnly, CreateTopic: &controller.CreateTopic{
		Name: requested.Topic, GroupCount: int(requested.NumPartitions), ReplicaCount: int(requested.ReplicationFactor), Config: config,
	}})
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
