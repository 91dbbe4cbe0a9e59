package kafka

import (
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"

	adminapi "pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

const electionTypeUnclean = 1

var (
	errLeaderIsPreferred = refuse(kerr.ElectionNotNeeded, "the partition has its preferred leader; without a replica assignment, that is the one that pacelog has chosen")
	errLeaderIsElected   = refuse(kerr.ElectionNotNeeded, "the partition has a leader")
	errNoMajority        = refuse(kerr.PreferredLeaderNotAvailable, "the partition has no leader; it elects one by itself once a majority of its replicas is reachable")
	errUncleanElection   = refuse(kerr.EligibleLeadersNotAvailable, "an unclean election could lose acknowledged records silently; start a majority of the replicas, or run pacelog group recover")
)

func (c *call) handleElectLeaders(request *kmsg.ElectLeadersRequest) *kmsg.ElectLeadersResponse {
	defer c.limitCommandTime(request.TimeoutMillis)()
	response := &kmsg.ElectLeadersResponse{}
	var catalog node.ConfirmedCatalog // an old assignment would name the wrong preferred leader
	topics, requestErr := request.Topics, c.checkClusterRight(auth.Alter)
	if requestErr == nil {
		catalog, requestErr = c.awaitConfirmation()
	}
	if request.Topics == nil {
		response.ErrorCode, _ = describeClusterError(requestErr)
	}
	if request.Topics == nil && requestErr == nil {
		topics = listAllPartitions(catalog.GetCatalog())
	}
	var workers errgroup.Group
	workers.SetLimit(maxConcurrentCommands)
	for _, requested := range topics {
		results := make([]kmsg.ElectLeadersResponseTopicPartition, len(requested.Partitions))
		response.Topics = append(response.Topics, kmsg.ElectLeadersResponseTopic{Topic: requested.Topic, Partitions: results})
		for index, partition := range requested.Partitions {
			workers.Go(func() error {
				err := requestErr
				if err == nil {
					err = checkPartition(catalog, requested.Topic, partition)
				}
				if err == nil {
					err = c.electLeader(catalog.GetCatalog(), catalog.Topics[requested.Topic].Groups[partition], request.ElectionType == electionTypeUnclean)
				}
				results[index].Partition = partition
				results[index].ErrorCode, results[index].ErrorMessage = describeClusterError(err)
				return nil
			})
		}
	}
	_ = workers.Wait()                                                               // the errors are in the response
	for index := 0; index < len(response.Topics) && request.Topics == nil; index++ { // Kafka lists only what needed an election.
		response.Topics[index].Partitions = slices.DeleteFunc(response.Topics[index].Partitions,
			func(result kmsg.ElectLeadersResponseTopicPartition) bool {
				return result.ErrorCode == kerr.ElectionNotNeeded.Code
			})
	}
	return response
}

func listAllPartitions(catalog *controller.Catalog) (topics []kmsg.ElectLeadersRequestTopic) {
	for _, name := range slices.Sorted(maps.Keys(catalog.Topics)) {
		topic := kmsg.ElectLeadersRequestTopic{Topic: name}
		for partition := range catalog.Topics[name].Groups {
			topic.Partitions = append(topic.Partitions, int32(partition))
		}
		if !catalog.Topics[name].IsHidden() {
			topics = append(topics, topic)
		}
	}
	return topics
}

// findPreferredLeader returns the first node of the group's assignment that is not leaving the cluster, or ids.NoNode.
func findPreferredLeader(catalog *controller.Catalog, group *controller.Group) ids.Node {
	for _, id := range catalog.GetAssignment(group) {
		if !catalog.IsNodeLeaving(id) {
			return id
		}
	}
	return ids.NoNode
}

// electLeader does not force the transfer, so that a periodic job cannot make leadership flap.
func (c *call) electLeader(catalog *controller.Catalog, group ids.Group, isUnclean bool) error {
	leader, preferred := c.server.node.GetGroupView(group).Leader, findPreferredLeader(catalog, catalog.Groups[group])
	switch {
	case leader == ids.NoNode && isUnclean:
		return errUncleanElection
	case leader == ids.NoNode:
		return errNoMajority
	case isUnclean:
		return errLeaderIsElected
	case preferred == ids.NoNode || preferred == leader:
		return errLeaderIsPreferred
	}
	_, err := c.server.admin.TransferLeader(c.ctx, group, adminapi.TransferRequest{Target: &preferred})
	code, message := describeClusterError(err)
	placement := catalog.Groups[group]
	c.auditChange(formatAuditResource(controller.TopicResource, placement.Topic), map[string]any{"partition": placement.Partition, "leader": preferred}, code, message)
	if code == kerr.InvalidRequest.Code {
		return refuse(kerr.PreferredLeaderNotAvailable, err.Error())
	}
	return err
}
