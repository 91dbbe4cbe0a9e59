package kafka

import (
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
)

// maxAutoCreatedTopics is per request. The client repeats its request for the topics that are still unknown.
const maxAutoCreatedTopics = 16

// createMissingTopics precedes a Metadata response, which then reports any failure as an unknown topic.
func (c *call) createMissingTopics(request *kmsg.MetadataRequest) {
	catalog := c.server.node.GetCatalog()
	if !catalog.Settings.CreatesTopics || c.version >= 4 && !request.AllowAutoTopicCreation || !c.server.hasMetadataLeader() {
		return
	}
	var names []string
	for _, requested := range request.Topics {
		if name := requested.Topic; name != nil && catalog.Topics[*name] == nil && len(names) < maxAutoCreatedTopics && !controller.IsInternalTopic(*name) &&
			controller.ValidateTopicName(*name) == nil && catalog.CheckNameIsFree(*name) == nil && c.principal.IsAllowed(auth.Create, *name) {
			names = append(names, *name)
		}
	}
	if len(names) == 0 {
		return
	}
	if confirmed, err := c.confirmCatalog(); err != nil || !confirmed.Settings.CreatesTopics {
		return
	}
	creation := *c // its deadline must not apply to the response
	defer creation.limitCommandTime(0)()
	names = removeRepeats(names, func(name string) string { return name })
	runPerTopic(names, func(name *string) string { return *name }, func(name *string) error {
		return creation.execute(controller.Command{CreateTopic: &controller.CreateTopic{Name: *name, GroupCount: -1, ReplicaCount: -1}})
	})
	creation.waitForFirstLeaders(names)
}
