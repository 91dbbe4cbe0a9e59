package kafka

import (
	"fmt"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
)

func (c *call) handleIncrementalAlterConfigs(request *kmsg.IncrementalAlterConfigsRequest) *kmsg.IncrementalAlterConfigsResponse {
	defer c.limitCommandTime(alterTimeoutMillis)()
	response := &kmsg.IncrementalAlterConfigsResponse{}
	for _, resource := range request.Resources {
		result := kmsg.IncrementalAlterConfigsResponseResource{ResourceType: resource.ResourceType, ResourceName: resource.ResourceName}
		result.ErrorCode, result.ErrorMessage = describeAdminError(c.changeSettings(&resource, request.ValidateOnly))
		response.Resources = append(response.Resources, result)
	}
	return response
}

func (c *call) changeSettings(resource *kmsg.IncrementalAlterConfigsRequestResource, validateOnly bool) error {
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
			err = c.changeList(change, setting)
		default:
			err = refuse(kerr.InvalidRequest, fmt.Sprintf("operation %d on setting %q is unknown", setting.Op, setting.Name))
		}
	}
	if err != nil {
		return err
	}
	return c.execute(controller.Command{ValidateOnly: validateOnly, AlterTopic: change})
}

// changeList appends to or subtracts from the value that this node's catalog has.
func (c *call) changeList(change *controller.AlterTopic, setting kmsg.IncrementalAlterConfigsRequestResourceConfig) error {
	settings, err := c.listSettings(kmsg.ConfigResourceTypeTopic, change.Name)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(settings, func(present controller.ConfigValue) bool { return present.Name == setting.Name })
	if index < 0 || settings[index].Type != controller.TypeList || setting.Value == nil {
		return refuse(kerr.InvalidConfig, fmt.Sprintf("setting %q is not a list, or the operation has no value", setting.Name))
	}
	splitList := func(value string) []string { return strings.Fields(strings.ReplaceAll(value, ",", " ")) }
	operands := splitList(*setting.Value)
	items := slices.DeleteFunc(splitList(settings[index].Value), func(item string) bool { return slices.Contains(operands, item) })
	if setting.Op == kmsg.IncrementalAlterConfigOpAppend {
		items = append(items, operands...)
	}
	return putSetting(change.SetConfig, setting.Name, new(strings.Join(items, ",")))
}
