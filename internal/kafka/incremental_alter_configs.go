package kafka

import (
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
)

func (c *call) handleIncrementalAlterConfigs(request *kmsg.IncrementalAlterConfigsRequest) *kmsg.IncrementalAlterConfigsResponse {
	defer c.limitCommandTime(alterTimeoutMillis)()
	response := &kmsg.IncrementalAlterConfigsResponse{}
	results := runPerTopic(request.Resources, func(resource *kmsg.IncrementalAlterConfigsRequestResource) string { return resource.ResourceName },
		func(resource *kmsg.IncrementalAlterConfigsRequestResource) error {
			return c.changeSettings(resource, request.ValidateOnly)
		})
	for index, resource := range request.Resources {
		result := kmsg.IncrementalAlterConfigsResponseResource{ResourceType: resource.ResourceType, ResourceName: resource.ResourceName}
		result.ErrorCode, result.ErrorMessage = describeAdminError(results[index])
		response.Resources = append(response.Resources, result)
	}
	return response
}

func (c *call) changeSettings(resource *kmsg.IncrementalAlterConfigsRequestResource, validateOnly bool) error {
	if removesOnlyThrottles(resource) {
		return nil
	}
	err := c.checkAlterable(resource.ResourceType, resource.ResourceName)
	change := &controller.AlterTopic{Name: resource.ResourceName, SetConfig: map[string]string{}}
	for _, setting := range resource.Configs {
		if err != nil {
			return err
		}
		switch setting.Op {
		case kmsg.IncrementalAlterConfigOpSet:
			err = putSetting(change.SetConfig, setting.Name, setting.Value)
		case kmsg.IncrementalAlterConfigOpDelete:
			change.UnsetConfig = append(change.UnsetConfig, setting.Name)
		case kmsg.IncrementalAlterConfigOpAppend, kmsg.IncrementalAlterConfigOpSubtract:
			err = addListChange(change, setting)
		default:
			err = refuse(kerr.InvalidRequest, fmt.Sprintf("operation %d on setting %q is unknown", setting.Op, setting.Name))
		}
	}
	if err != nil {
		return err
	}
	return c.execute(controller.Command{ValidateOnly: validateOnly, AlterTopic: change})
}

// removesOnlyThrottles recognizes the cleanup of kafka-reassign-partitions --verify. No broker has such a setting.
func removesOnlyThrottles(resource *kmsg.IncrementalAlterConfigsRequestResource) bool {
	throttles := []string{"leader.replication.throttled.rate", "follower.replication.throttled.rate", "replica.alter.log.dirs.io.max.bytes.per.second"}
	return resource.ResourceType == kmsg.ConfigResourceTypeBroker && len(resource.Configs) > 0 &&
		!slices.ContainsFunc(resource.Configs, func(setting kmsg.IncrementalAlterConfigsRequestResourceConfig) bool {
			return setting.Op != kmsg.IncrementalAlterConfigOpDelete || !slices.Contains(throttles, setting.Name)
		})
}

func addListChange(change *controller.AlterTopic, setting kmsg.IncrementalAlterConfigsRequestResourceConfig) error {
	if setting.Value == nil {
		return refuse(kerr.InvalidConfig, fmt.Sprintf("the operation on setting %q has no value", setting.Name))
	}
	change.ListChanges = append(change.ListChanges, controller.ListChange{
		Name: setting.Name, Items: *setting.Value, IsSubtraction: setting.Op == kmsg.IncrementalAlterConfigOpSubtract,
	})
	return nil
}
