package kafka

import (
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

var errQuotas = refuse(kerr.UnsupportedVersion, "pacelog has no quotas: it shares capacity itself")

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
