package kafka

import (
	"errors"
	"slices"
	"strconv"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/node"
)

var errResourceType = refuse(kerr.InvalidRequest, "only topics and brokers have settings")

var configTypes = map[controller.ValueType]kmsg.ConfigType{
	controller.TypeBoolean:  kmsg.ConfigTypeBoolean,
	controller.TypeString:   kmsg.ConfigTypeString,
	controller.TypeInt:      kmsg.ConfigTypeInt,
	controller.TypeLong:     kmsg.ConfigTypeLong,
	controller.TypeDouble:   kmsg.ConfigTypeDouble,
	controller.TypeList:     kmsg.ConfigTypeList,
	controller.TypeDuration: kmsg.ConfigTypeString,
}

func (c *call) handleDescribeConfigs(request *kmsg.DescribeConfigsRequest) *kmsg.DescribeConfigsResponse {
	type resourceKey struct {
		kind kmsg.ConfigResourceType
		name string
	}
	response := &kmsg.DescribeConfigsResponse{}
	// A tool writes what it reads here back with AlterConfigs.
	confirmCatalog := func() error {
		if !c.server.hasMetadataLeader() {
			return node.ErrCatalogUnconfirmed
		}
		_, err := c.confirmCatalog()
		return err
	}
	for _, resource := range removeRepeats(request.Resources, func(resource kmsg.DescribeConfigsRequestResource) resourceKey {
		return resourceKey{resource.ResourceType, resource.ResourceName}
	}) {
		result := kmsg.DescribeConfigsResponseResource{ResourceType: resource.ResourceType, ResourceName: resource.ResourceName}
		var settings []controller.ConfigValue
		var err error
		if resource.ResourceType == kmsg.ConfigResourceTypeTopic {
			err = confirmCatalog()
			// Connect and Streams describe their existing topics, which must work while the metadata group is down.
			if _, findErr := c.server.getTopic(resource.ResourceName); findErr == nil &&
				c.principal.IsAllowed(auth.DescribeConfigs, resource.ResourceName) && !c.server.hasMetadataLeader() && c.server.node.GetCatalogStatus().IsCurrent {
				err = nil
			}
		}
		if err == nil {
			settings, err = c.listSettings(resource.ResourceType, resource.ResourceName)
		}
		result.ErrorCode, result.ErrorMessage = describeAdminError(err)
		for _, setting := range settings {
			if len(resource.ConfigNames) == 0 || slices.Contains(resource.ConfigNames, setting.Name) {
				description := describeSetting(request, resource.ResourceType, setting)
				// MirrorMaker copies every override that is not read-only, and Apache Kafka refuses a topic with an unknown one.
				if controller.IsOwnTopicSetting(setting.Name) && c.hasTrait(copiesTopicSettings) {
					description.ReadOnly = true
				}
				result.Configs = append(result.Configs, description)
			}
		}
		response.Resources = append(response.Resources, result)
	}
	return response
}

func (c *call) listSettings(kind kmsg.ConfigResourceType, name string) ([]controller.ConfigValue, error) {
	switch kind {
	case kmsg.ConfigResourceTypeTopic:
		topic, err := c.findTopic(auth.DescribeConfigs, name)
		if err = c.confirmAbsence(err); errors.Is(err, errCatalogLoading) {
			return nil, node.ErrUnavailable
		} else if err != nil {
			return nil, err
		}
		return topic.DescribeConfig(), nil
	case kmsg.ConfigResourceTypeBroker:
		if name == "" {
			return nil, nil // the cluster-wide dynamic defaults, of which there are none
		}
		if err := c.checkNoDenial(auth.DescribeConfigs); err != nil {
			return nil, err
		}
		return c.server.listBrokerSettings(), nil
	}
	return nil, errResourceType
}

// listBrokerSettings states pacelog's behaviour under the names of Kafka's broker settings, for tools.
func (s *Server) listBrokerSettings() []controller.ConfigValue {
	return []controller.ConfigValue{
		{Name: controller.CreatesTopicsSetting, Value: strconv.FormatBool(s.node.GetCatalog().Settings.CreatesTopics), Type: controller.TypeBoolean},
		{Name: "connections.max.idle.ms", Value: strconv.FormatInt(s.config.Limits.IdleTimeout.Milliseconds(), 10), Type: controller.TypeLong},
		{Name: "delete.topic.enable", Value: "true", Type: controller.TypeBoolean},
		{Name: controller.ConsumerSessionTimeoutSetting, Value: strconv.Itoa(s.node.GetCatalog().Settings.ConsumerSessionTimeoutMillis), Type: controller.TypeInt},
		{Name: "max.connections", Value: strconv.Itoa(s.config.Limits.MaxConnections), Type: controller.TypeInt},
		{Name: "message.max.bytes", Value: strconv.Itoa(batch.MaxBytes), Type: controller.TypeInt},
		{Name: "socket.request.max.bytes", Value: strconv.Itoa(maxProduceBytes), Type: controller.TypeInt},
	}
}

func getTopicConfigSource(setting controller.ConfigValue) kmsg.ConfigSource {
	if setting.IsOverride {
		return kmsg.ConfigSourceDynamicTopicConfig
	}
	return kmsg.ConfigSourceDefaultConfig
}

func describeSetting(request *kmsg.DescribeConfigsRequest, kind kmsg.ConfigResourceType, setting controller.ConfigValue) kmsg.DescribeConfigsResponseResourceConfig {
	description := kmsg.DescribeConfigsResponseResourceConfig{
		Name: setting.Name, Value: &setting.Value, IsDefault: !setting.IsOverride,
		Source: getTopicConfigSource(setting), ConfigType: configTypes[setting.Type],
	}
	if kind == kmsg.ConfigResourceTypeBroker {
		description.ReadOnly, description.Source = true, kmsg.ConfigSourceStaticBrokerConfig
	}
	if request.IncludeDocumentation && setting.Doc != "" {
		description.Documentation = &setting.Doc
	}
	if request.IncludeSynonyms {
		description.ConfigSynonyms = []kmsg.DescribeConfigsResponseResourceConfigConfigSynonym{
			{Name: setting.Name, Value: &setting.Value, Source: description.Source},
		}
		if setting.IsOverride {
			description.ConfigSynonyms = append(description.ConfigSynonyms, kmsg.DescribeConfigsResponseResourceConfigConfigSynonym{
				Name: setting.Name, Value: &setting.Default, Source: kmsg.ConfigSourceDefaultConfig,
			})
		}
	}
	return description
}
