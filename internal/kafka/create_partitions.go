package kafka

import (
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/node"
)

func (c *call) handleCreatePartitions(request *kmsg.CreatePartitionsRequest) *kmsg.CreatePartitionsResponse {
	defer c.limitCommandTime(request.TimeoutMillis)()
	response := &kmsg.CreatePartitionsResponse{}
	var grownNames []string
	results := runPerTopic(request.Topics, func(requested *kmsg.CreatePartitionsRequestTopic) string { return requested.Topic },
		func(requested *kmsg.CreatePartitionsRequestTopic) error {
			return c.createPartitions(requested, request.ValidateOnly)
		})
	for index, requested := range request.Topics {
		result := kmsg.CreatePartitionsResponseTopic{Topic: requested.Topic}
		result.ErrorCode, result.ErrorMessage = describeAdminError(results[index])
		if result.ErrorCode == 0 && !request.ValidateOnly {
			grownNames = append(grownNames, requested.Topic)
		}
		response.Topics = append(response.Topics, result)
	}
	c.waitForFirstLeaders(grownNames)
	return response
}

func (c *call) createPartitions(requested *kmsg.CreatePartitionsRequestTopic, validateOnly bool) error {
	if err := c.checkRight(auth.Alter, requested.Topic); err != nil {
		return err
	}
	change := &controller.AlterTopic{Name: requested.Topic, GroupCount: int(requested.Count)}
	for _, assignment := range requested.Assignment {
		change.Assignments = append(change.Assignments, convertNodeIDs(assignment.Replicas))
	}
	if change.Assignments != nil {
		if _, err := c.requireCluster5("a replica assignment"); err != nil {
			return err
		}
	}
	// AlterTopic treats 0 and the present count as no change, which Kafka refuses.
	catalog, err := c.confirmCatalogForTopic(requested.Topic)
	if err != nil {
		return err
	}
	presentCount := 0
	if topic := catalog.Topics[requested.Topic]; topic != nil {
		presentCount = len(topic.Groups)
	}
	if int(requested.Count) <= presentCount {
		return refuse(kerr.InvalidPartitions, fmt.Sprintf("partition count is %d, expected more than the present %d", requested.Count, presentCount))
	}
	return c.execute(controller.Command{ValidateOnly: validateOnly, AlterTopic: change})
}

// confirmCatalogForTopic fails if the topic is deleted during an election, so that a delayed request grows no successor.
func (c *call) confirmCatalogForTopic(name string) (*controller.Catalog, error) {
	original := c.server.node.GetCatalog().Topics[name]
	if catalog, err := node.GetConfirmedCatalog(c.ctx, c.server.node); err == nil {
		return catalog.GetCatalog(), nil
	}
	catalog, err := c.waitForConfirmedCatalog()
	if err == nil && original != nil && catalog.GetTopicByID(original.ID) == nil {
		return nil, node.ErrCatalogUnconfirmed
	}
	return catalog, err
}
