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
	case *kmsg.UpdateFeaturesResponse:
		if update := request.(*kmsg.UpdateFeaturesRequest); !update.ValidateOnly {
			c.auditChange(string(controller.ClusterResource), update.FeatureUpdates, response.ErrorCode, response.ErrorMessage)
		}
	}
}
