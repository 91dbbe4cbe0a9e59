package kafka

import (
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
)

// alterTimeoutMillis stands in for the timeout that the requests to change settings lack.
const alterTimeoutMillis = 15_000

// handleAlterConfigs replaces all of a topic's overrides.
func (c *call) handleAlterConfigs(request *kmsg.AlterConfigsRequest) *kmsg.AlterConfigsResponse {
	defer c.limitCommandTime(alterTimeoutMillis)()
	response := &kmsg.AlterConfigsResponse{}
	results := runPerTopic(request.Resources, func(resource *kmsg.AlterConfigsRequestResource) string { return resource.ResourceName },
		func(resource *kmsg.AlterConfigsRequestResource) error {
			return c.replaceSettings(resource, request.ValidateOnly)
		})
	for index, resource := range request.Resources {
		result := kmsg.AlterConfigsResponseResource{ResourceType: resource.ResourceType, ResourceName: resource.ResourceName}
		result.ErrorCode, result.ErrorMessage = describeAdminError(results[index])
		response.Resources = append(response.Resources, result)
	}
	return response
}

func (c *call) replaceSettings(resource *kmsg.AlterConfigsRequestResource, validateOnly bool) error {
	if err := c.checkAlterable(resource.ResourceType, resource.ResourceName); err != nil {
		return err
	}
	change := &controller.AlterTopic{Name: resource.ResourceName, SetConfig: map[string]string{}, ReplaceConfig: true}
	for _, setting := range resource.Configs {
		if err := putSetting(change.SetConfig, setting.Name, setting.Value); err != nil {
			return err
		}
	}
	return c.execute(controller.Command{ValidateOnly: validateOnly, AlterTopic: change})
}

func (c *call) checkAlterable(kind kmsg.ConfigResourceType, name string) error {
	switch kind {
	case kmsg.ConfigResourceTypeTopic:
		return c.checkRight(auth.AlterConfigs, name)
	case kmsg.ConfigResourceTypeBroker:
		return refuse(kerr.InvalidConfig, "broker settings are read-only; cluster settings are changed with `pacelog cluster config`")
	}
	return errResourceType
}
