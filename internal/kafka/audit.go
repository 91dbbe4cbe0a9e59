package kafka

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/audit"
	"pacelog/internal/controller"
)

// isAuditedByKey says for every request whether it is an administrative change. Those are recorded by auditCommand,
// auditResponse or their handler. Metadata may also run a command, which creates a topic.
var isAuditedByKey = map[kmsg.Key]bool{
	kmsg.CreateTopics: true, kmsg.DeleteTopics: true, kmsg.CreatePartitions: true, kmsg.AlterConfigs: true, kmsg.IncrementalAlterConfigs: true,
	kmsg.CreateACLs: true, kmsg.DeleteACLs: true, kmsg.AlterUserSCRAMCredentials: true, kmsg.AlterClientQuotas: true,
	kmsg.AlterPartitionAssignments: true, kmsg.ElectLeaders: true, kmsg.UpdateFeatures: true,
	kmsg.DeleteRecords: true, kmsg.DeleteGroups: true, kmsg.OffsetDelete: true, kmsg.WriteTxnMarkers: true,

	// The work of producers and consumers.
	kmsg.ApiVersions: false, kmsg.SASLHandshake: false, kmsg.SASLAuthenticate: false, kmsg.Metadata: false, kmsg.FindCoordinator: false,
	kmsg.Produce: false, kmsg.InitProducerID: false, kmsg.AddPartitionsToTxn: false, kmsg.AddOffsetsToTxn: false, kmsg.EndTxn: false,
	kmsg.Fetch: false, kmsg.ListOffsets: false, kmsg.OffsetForLeaderEpoch: false, kmsg.OffsetCommit: false, kmsg.TxnOffsetCommit: false, kmsg.OffsetFetch: false,
	kmsg.JoinGroup: false, kmsg.SyncGroup: false, kmsg.Heartbeat: false, kmsg.LeaveGroup: false, kmsg.ConsumerGroupHeartbeat: false,

	// Descriptions.
	kmsg.DescribeGroups: false, kmsg.ListGroups: false, kmsg.ConsumerGroupDescribe: false, kmsg.DescribeConfigs: false, kmsg.DescribeCluster: false,
	kmsg.DescribeLogDirs: false, kmsg.ListPartitionReassignments: false, kmsg.DescribeACLs: false, kmsg.DescribeUserSCRAMCredentials: false,
	kmsg.DescribeClientQuotas: false, kmsg.DescribeQuorum: false, kmsg.DescribeProducers: false, kmsg.DescribeTransactions: false, kmsg.ListTransactions: false,
	kmsg.AlterReplicaLogDirs: false, // it changes nothing
}

// resourceDenial is a denial that names its resource in the audit log.
type resourceDenial struct {
	error
	resource controller.Resource
}

func (d resourceDenial) Unwrap() error { return d.error }

func (c *connection) getRequestKey() kmsg.Key {
	return kmsg.Key(binary.BigEndian.Uint16(c.keyAndVersion[:]))
}

// newAuditEvent describes the current request.
func (c *connection) newAuditEvent(outcome audit.Outcome, resource string) audit.Event {
	event := audit.Event{
		Protocol: audit.Kafka, Address: c.clientAddress, ClientID: c.clientID, Outcome: outcome, Resource: resource,
		Operation: c.getRequestKey().Name(),
	}
	if c.principal != nil {
		event.Principal = c.principal.Name
	}
	return event
}

func formatAuditResource(resourceType controller.ResourceType, name string) string {
	if name == "" {
		return string(controller.ClusterResource)
	}
	return fmt.Sprintf("%s:%s", resourceType, name)
}

func (c *connection) auditDenial(denial error) {
	event := c.newAuditEvent(audit.Denied, "")
	if named, isNamed := errors.AsType[resourceDenial](denial); isNamed {
		event.Resource = formatAuditResource(named.resource.Type, named.resource.Name)
	}
	event.Error = denial.Error()
	c.server.config.Audit.Record(event)
}

func (c *connection) auditFailedLogin(err error) {
	event := c.newAuditEvent(audit.LoginFailed, "")
	if event.Operation, event.Error = "login", err.Error(); c.conversation != nil {
		event.Principal = c.conversation.GetUserName()
	} else if stream, isTLS := c.stream.(*tls.Conn); isTLS && c.server.config.Authenticator != nil && len(stream.ConnectionState().VerifiedChains) > 0 {
		if _, cause := c.server.config.Authenticator.CheckCertificate(new(stream.ConnectionState())); cause != nil {
			event.Error = cause.Error()
		}
	}
	c.server.config.Audit.Record(event)
}

// auditChange records a change that the client was answered with code. message may be nil, and so may parameters.
func (c *connection) auditChange(resource string, parameters any, code int16, message *string) {
	event := c.newAuditEvent(audit.Failed, resource)
	switch code {
	case 0:
		event.Outcome = audit.Succeeded
	case kerr.TopicAuthorizationFailed.Code, kerr.GroupAuthorizationFailed.Code, kerr.ClusterAuthorizationFailed.Code:
		event.Outcome = audit.Denied
	// The requests without a message also use these codes for a change that may have committed.
	case kerr.RequestTimedOut.Code, kerr.NotLeaderForPartition.Code, kerr.NotCoordinator.Code, kerr.CoordinatorNotAvailable.Code:
		event.Outcome = audit.Unknown
	}
	if message != nil {
		event.Error = *message
	} else if code != 0 {
		event.Error = kerr.TypedErrorForCode(code).Message
	}
	if parameters != nil {
		event.Detail = audit.FormatDetail(parameters)
	}
	c.server.config.Audit.Record(event)
}

// beginChange precedes a change, whose outcome is recorded before the call of finish.
func (c *connection) beginChange(resource string, parameters any) (finish func()) {
	event := c.newAuditEvent(audit.Unknown, resource)
	event.Detail = audit.FormatDetail(parameters)
	return c.server.config.Audit.BeginChange(event)
}

func (c *connection) beginCommandAudit(command *controller.Command) (finish func()) {
	if command.ValidateOnly {
		return func() {}
	}
	return c.beginChange(formatAuditResource(controller.TopicResource, command.GetTopicName()), command.GetRedacted())
}

// beginRequestAudit covers the changes that are no commands of the catalog. Their requests hold no secret.
func (c *connection) beginRequestAudit(request kmsg.Request) (finish func()) {
	switch kmsg.Key(request.Key()) {
	case kmsg.DeleteRecords, kmsg.DeleteGroups, kmsg.OffsetDelete, kmsg.WriteTxnMarkers, kmsg.ElectLeaders, kmsg.UpdateFeatures:
		return c.beginChange("", request)
	default:
		return func() {}
	}
}

// auditCommand skips the refusal of an outdated version, after which execute tries again.
func (c *connection) auditCommand(command *controller.Command, err error) {
	if !command.ValidateOnly && !hasCommandError(err, controller.CodeVersionMismatch) {
		code, message := describeAdminError(err)
		c.auditChange(formatAuditResource(controller.TopicResource, command.GetTopicName()), command.GetRedacted(), code, message)
	}
}

// auditResponse records the changes that are no commands of the catalog. It takes every response but those of Produce, Fetch and Metadata.
func (c *connection) auditResponse(request kmsg.Request, response kmsg.Response) {
	switch response := response.(type) {
	case *kmsg.DeleteRecordsResponse:
		for topicIndex, topic := range response.Topics {
			offsetsByCode := map[int16]map[int32]int64{}
			for index, result := range topic.Partitions {
				if offsetsByCode[result.ErrorCode] == nil {
					offsetsByCode[result.ErrorCode] = map[int32]int64{}
				}
				offsetsByCode[result.ErrorCode][result.Partition] = request.(*kmsg.DeleteRecordsRequest).Topics[topicIndex].Partitions[index].Offset
			}
			for code, offsets := range offsetsByCode {
				c.auditChange(formatAuditResource(controller.TopicResource, topic.Topic), map[string]any{"offsets": offsets}, code, nil)
			}
		}
	case *kmsg.DeleteGroupsResponse:
		for _, result := range response.Groups {
			c.auditChange(formatAuditResource(controller.ConsumerGroupResource, result.Group), nil, result.ErrorCode, nil)
		}
	case *kmsg.OffsetDeleteResponse:
		group := formatAuditResource(controller.ConsumerGroupResource, request.(*kmsg.OffsetDeleteRequest).Group)
		if response.ErrorCode != 0 {
			c.auditChange(group, nil, response.ErrorCode, nil)
		}
		for _, topic := range response.Topics {
			partitionsByCode := map[int16][]int32{}
			for _, result := range topic.Partitions {
				partitionsByCode[result.ErrorCode] = append(partitionsByCode[result.ErrorCode], result.Partition)
			}
			for code, partitions := range partitionsByCode {
				c.auditChange(group, map[string]any{"topic": topic.Topic, "partitions": partitions}, code, nil)
			}
		}
	case *kmsg.WriteTxnMarkersResponse:
		for _, marker := range response.Markers {
			for _, topic := range marker.Topics {
				for _, result := range topic.Partitions {
					parameters := map[string]any{"producer_id": marker.ProducerID, "partition": result.Partition}
					c.auditChange(formatAuditResource(controller.TopicResource, topic.Topic), parameters, result.ErrorCode, nil)
				}
			}
		}
	case *kmsg.UpdateFeaturesResponse:
		if update := request.(*kmsg.UpdateFeaturesRequest); !update.ValidateOnly {
			c.auditChange(string(controller.ClusterResource), update.FeatureUpdates, response.ErrorCode, response.ErrorMessage)
		}
	}
}
