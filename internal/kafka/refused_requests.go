package kafka

import (
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// The requests of this file administer what pacelog does in another way. Each is answered with the alternative.
var (
	// MirrorMaker and administration tools skip ACLs after SECURITY_DISABLED.
	errACLs         = refuse(kerr.SecurityDisabled, "Kafka ACLs are not supported: use `pacelog acl`")
	errCredentials  = refuse(kerr.UnsupportedVersion, "credentials are managed with `pacelog user`")
	errQuotas       = refuse(kerr.UnsupportedVersion, "pacelog has no quotas: it shares capacity itself")
	errElections    = refuse(kerr.UnsupportedVersion, "use `pacelog group transfer-leader`")
	errReassignment = refuse(kerr.InvalidReplicaAssignment, "pacelog places replicas itself")
)

func (*call) refuseDescribeACLs(*kmsg.DescribeACLsRequest) *kmsg.DescribeACLsResponse {
	code, message := describeAdminError(errACLs)
	return &kmsg.DescribeACLsResponse{ErrorCode: code, ErrorMessage: message}
}

func (*call) refuseCreateACLs(request *kmsg.CreateACLsRequest) *kmsg.CreateACLsResponse {
	code, message := describeAdminError(errACLs)
	response := &kmsg.CreateACLsResponse{}
	for range request.Creations {
		response.Results = append(response.Results, kmsg.CreateACLsResponseResult{ErrorCode: code, ErrorMessage: message})
	}
	return response
}

func (*call) refuseDeleteACLs(request *kmsg.DeleteACLsRequest) *kmsg.DeleteACLsResponse {
	code, message := describeAdminError(errACLs)
	response := &kmsg.DeleteACLsResponse{}
	for range request.Filters {
		response.Results = append(response.Results, kmsg.DeleteACLsResponseResult{ErrorCode: code, ErrorMessage: message})
	}
	return response
}

func (*call) refuseDescribeCredentials(*kmsg.DescribeUserSCRAMCredentialsRequest) *kmsg.DescribeUserSCRAMCredentialsResponse {
	code, message := describeAdminError(errCredentials)
	return &kmsg.DescribeUserSCRAMCredentialsResponse{ErrorCode: code, ErrorMessage: message}
}

func (*call) refuseAlterCredentials(request *kmsg.AlterUserSCRAMCredentialsRequest) *kmsg.AlterUserSCRAMCredentialsResponse {
	var names []string
	for _, deletion := range request.Deletions {
		names = append(names, deletion.Name)
	}
	for _, upsertion := range request.Upsertions {
		names = append(names, upsertion.Name)
	}
	code, message := describeAdminError(errCredentials)
	response := &kmsg.AlterUserSCRAMCredentialsResponse{}
	for _, name := range removeRepeats(names, func(name string) string { return name }) {
		response.Results = append(response.Results, kmsg.AlterUserSCRAMCredentialsResponseResult{
			User: name, ErrorCode: code, ErrorMessage: message,
		})
	}
	return response
}

// handleDescribeClientQuotas matches no entity, because no quota can be set.
func (*call) handleDescribeClientQuotas(*kmsg.DescribeClientQuotasRequest) *kmsg.DescribeClientQuotasResponse {
	return &kmsg.DescribeClientQuotasResponse{Entries: []kmsg.DescribeClientQuotasResponseEntry{}}
}

func (*call) refuseAlterClientQuotas(request *kmsg.AlterClientQuotasRequest) *kmsg.AlterClientQuotasResponse {
	code, message := describeAdminError(errQuotas)
	response := &kmsg.AlterClientQuotasResponse{}
	for _, entry := range request.Entries {
		result := kmsg.AlterClientQuotasResponseEntry{ErrorCode: code, ErrorMessage: message}
		for _, entity := range entry.Entity {
			result.Entity = append(result.Entity, kmsg.AlterClientQuotasResponseEntryEntity{Type: entity.Type, Name: entity.Name})
		}
		response.Entries = append(response.Entries, result)
	}
	return response
}

func (*call) refuseElectLeaders(request *kmsg.ElectLeadersRequest) *kmsg.ElectLeadersResponse {
	code, message := describeAdminError(errElections)
	response := &kmsg.ElectLeadersResponse{}
	if len(request.Topics) == 0 { // Only a partition's result has a message, and clients ignore it after this code.
		response.ErrorCode = code
	}
	for _, topic := range request.Topics {
		result := kmsg.ElectLeadersResponseTopic{Topic: topic.Topic}
		for _, partition := range topic.Partitions {
			result.Partitions = append(result.Partitions, kmsg.ElectLeadersResponseTopicPartition{
				Partition: partition, ErrorCode: code, ErrorMessage: message,
			})
		}
		response.Topics = append(response.Topics, result)
	}
	return response
}

func (*call) refuseReassignments(*kmsg.AlterPartitionAssignmentsRequest) *kmsg.AlterPartitionAssignmentsResponse {
	code, message := describeAdminError(errReassignment)
	return &kmsg.AlterPartitionAssignmentsResponse{ErrorCode: code, ErrorMessage: message}
}
