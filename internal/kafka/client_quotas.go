package kafka

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
)

// The types of quota entities. Kafka has "ip" too, for connection rates.
const (
	userEntityType     = "user"
	clientIDEntityType = "client-id"
	addressEntityType  = "ip"
)

func listQuotaNames(entity *controller.QuotaEntity) map[string]*controller.QuotaName {
	return map[string]*controller.QuotaName{userEntityType: &entity.User, clientIDEntityType: &entity.ClientID}
}

func (c *call) handleDescribeClientQuotas(request *kmsg.DescribeClientQuotasRequest) *kmsg.DescribeClientQuotasResponse {
	defer c.limitCommandTime(alterTimeoutMillis)()
	response := &kmsg.DescribeClientQuotasResponse{Entries: []kmsg.DescribeClientQuotasResponseEntry{}}
	catalog, err := c.getAuthorizedCatalog(auth.DescribeConfigs)
	for _, component := range request.Components {
		if err == nil && (!slices.Contains([]string{userEntityType, clientIDEntityType, addressEntityType}, component.EntityType) ||
			component.MatchType > kmsg.QuotasMatchTypeAny || component.MatchType < 0 || component.MatchType == kmsg.QuotasMatchTypeExact && component.Match == nil) {
			err = refuse(kerr.InvalidRequest, fmt.Sprintf("the filter on the entity type %.40q has an unknown type or match type, or lacks its name", component.EntityType))
		}
	}
	if response.ErrorCode, response.ErrorMessage = describeClusterError(err); err != nil {
		return response
	}
	for _, quota := range catalog.ListQuotas() {
		if names := listQuotaNames(&quota.Entity); matchesQuotaFilter(request, names) {
			response.Entries = append(response.Entries, describeQuota(names, quota.Rates))
		}
	}
	return response
}

func matchesQuotaFilter(filter *kmsg.DescribeClientQuotasRequest, names map[string]*controller.QuotaName) bool {
	unmatched := maps.Clone(names)
	for _, component := range filter.Components {
		switch name := names[component.EntityType]; {
		case name == nil || *name == controller.QuotaName{}:
			return false
		case component.MatchType == kmsg.QuotasMatchTypeExact && (name.IsDefault || name.Name != *component.Match):
			return false
		case component.MatchType == kmsg.QuotasMatchTypeDefault && !name.IsDefault:
			return false
		}
		delete(unmatched, component.EntityType)
	}
	maps.DeleteFunc(unmatched, func(_ string, name *controller.QuotaName) bool { return *name == controller.QuotaName{} })
	return !filter.Strict || len(unmatched) == 0
}

func describeQuota(names map[string]*controller.QuotaName, rates map[controller.Direction]float64) (entry kmsg.DescribeClientQuotasResponseEntry) {
	for _, entityType := range []string{userEntityType, clientIDEntityType} {
		if name := names[entityType]; name.IsDefault {
			entry.Entity = append(entry.Entity, kmsg.DescribeClientQuotasResponseEntryEntity{Type: entityType})
		} else if name.Name != "" {
			entry.Entity = append(entry.Entity, kmsg.DescribeClientQuotasResponseEntryEntity{Type: entityType, Name: &name.Name})
		}
	}
	for _, direction := range slices.Sorted(maps.Keys(rates)) {
		entry.Values = append(entry.Values, kmsg.DescribeClientQuotasResponseEntryValue{Key: string(direction), Value: rates[direction]})
	}
	return entry
}

// unsupportedQuotas are Kafka's other kinds for users and clients. Declarative tools remove those that they do not set.
var unsupportedQuotas = []string{"request_percentage", "controller_mutation_rate"}

func parseQuotaChange(entry *kmsg.AlterClientQuotasRequestEntry) (controller.Quota, error) {
	change := controller.Quota{Rates: map[controller.Direction]float64{}}
	names := listQuotaNames(&change.Entity)
	for _, entity := range entry.Entity {
		switch name := names[entity.Type]; {
		case name == nil || *name != controller.QuotaName{}:
			return change, refuse(kerr.InvalidRequest, fmt.Sprintf("entity type %.40q is repeated, or is not %s or %s", entity.Type, userEntityType, clientIDEntityType))
		case entity.Name == nil:
			name.IsDefault = true
		case *entity.Name == "":
			return change, refuse(kerr.InvalidRequest, fmt.Sprintf("the name of the %s is empty", entity.Type))
		default:
			name.Name = *entity.Name
		}
	}
	for _, operation := range entry.Ops {
		if operation.Remove && slices.Contains(unsupportedQuotas, operation.Key) {
			continue
		}
		direction := controller.Direction(operation.Key)
		if _, isRepeated := change.Rates[direction]; isRepeated || !operation.Remove && operation.Value == 0 {
			return change, refuse(kerr.InvalidRequest, fmt.Sprintf("quota %.80q is repeated or 0; to stop a client, deny it the right", operation.Key))
		}
		if change.Rates[direction] = operation.Value; operation.Remove {
			change.Rates[direction] = 0
		}
	}
	if refusal := change.Check(); refusal != nil {
		return change, refusal
	}
	return change, nil
}

// handleAlterClientQuotas applies the valid entries of the request in one command.
func (c *call) handleAlterClientQuotas(request *kmsg.AlterClientQuotasRequest) *kmsg.AlterClientQuotasResponse {
	defer c.limitCommandTime(alterTimeoutMillis)()
	_, requestErr := c.getCluster5Catalog(auth.AlterConfigs, "a quota")
	command, results := controller.Command{ValidateOnly: request.ValidateOnly}, make([]error, len(request.Entries))
	for index := 0; index < len(results) && requestErr == nil; index++ {
		var change controller.Quota
		if change, results[index] = parseQuotaChange(&request.Entries[index]); results[index] == nil {
			command.AlterQuotas = append(command.AlterQuotas, change)
		}
	}
	if len(command.AlterQuotas) > 0 {
		requestErr = c.awaitCommand(command)
	}
	response := &kmsg.AlterClientQuotasResponse{}
	for index, entry := range request.Entries {
		var result kmsg.AlterClientQuotasResponseEntry
		result.ErrorCode, result.ErrorMessage = describeClusterError(cmp.Or(results[index], requestErr))
		for _, entity := range entry.Entity {
			result.Entity = append(result.Entity, kmsg.AlterClientQuotasResponseEntryEntity{Type: entity.Type, Name: entity.Name})
		}
		response.Entries = append(response.Entries, result)
	}
	return response
}
