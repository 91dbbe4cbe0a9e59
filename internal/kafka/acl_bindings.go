package kafka

import (
	"fmt"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
)

const (
	principalPrefix = "User:"
	wildcard        = "*"
	// clusterResourceName is the only name of Kafka's cluster resource.
	clusterResourceName = "kafka-cluster"
)

var (
	operationsByRight = map[controller.Right]kmsg.ACLOperation{
		controller.Produce: kmsg.ACLOperationWrite, controller.Consume: kmsg.ACLOperationRead, controller.Admin: kmsg.ACLOperationAll,
		controller.Create: kmsg.ACLOperationCreate, controller.Delete: kmsg.ACLOperationDelete, controller.Alter: kmsg.ACLOperationAlter,
		controller.Describe: kmsg.ACLOperationDescribe, controller.DescribeConfigs: kmsg.ACLOperationDescribeConfigs,
		controller.AlterConfigs: kmsg.ACLOperationAlterConfigs, controller.IdempotentWrite: kmsg.ACLOperationIdempotentWrite,
	}
	aclResourceTypes = map[controller.ResourceType]kmsg.ACLResourceType{
		controller.TopicResource: kmsg.ACLResourceTypeTopic, controller.ConsumerGroupResource: kmsg.ACLResourceTypeGroup,
		controller.TransactionalIDResource: kmsg.ACLResourceTypeTransactionalId, controller.ClusterResource: kmsg.ACLResourceTypeCluster,
	}
)

type (
	// aclBinding is a typed controller.ACL in Kafka's terms.
	aclBinding = kmsg.CreateACLsRequestCreation
	aclFilter  = kmsg.DeleteACLsRequestFilter
)

// newACLBinding takes a typed ACL. Kafka writes the empty prefix as the literal wildcard.
func newACLBinding(acl controller.ACL) aclBinding {
	binding := aclBinding{
		ResourceType: aclResourceTypes[acl.Resource.Type], ResourceName: acl.Resource.Name, ResourcePatternType: kmsg.ACLResourcePatternTypeLiteral,
		Principal: principalPrefix + acl.User, Host: wildcard, Operation: operationsByRight[acl.Right], PermissionType: kmsg.ACLPermissionTypeAllow,
	}
	switch {
	case acl.Resource.Type == controller.ClusterResource:
		binding.ResourceName = clusterResourceName
	case acl.Resource.Name == "":
		binding.ResourceName = wildcard
	case acl.Resource.IsPrefix:
		binding.ResourcePatternType = kmsg.ACLResourcePatternTypePrefixed
	}
	if acl.IsDenied {
		binding.PermissionType = kmsg.ACLPermissionTypeDeny
	}
	return binding
}

// parseACLBinding is the inverse of newACLBinding. It refuses what pacelog would not enforce.
func parseACLBinding(binding *aclBinding) (controller.ACL, error) {
	user, isUser := strings.CutPrefix(binding.Principal, principalPrefix)
	isLiteral := binding.ResourcePatternType == kmsg.ACLResourcePatternTypeLiteral
	acl := controller.ACL{
		User: user, Right: findKey(operationsByRight, binding.Operation), IsDenied: binding.PermissionType == kmsg.ACLPermissionTypeDeny,
		Resource: controller.Resource{Type: findKey(aclResourceTypes, binding.ResourceType), Name: binding.ResourceName, IsPrefix: !isLiteral},
	}
	var cause string
	switch {
	case !isUser:
		cause = fmt.Sprintf("principal %.140q does not start with %s", binding.Principal, principalPrefix)
	case binding.Host != wildcard:
		cause = fmt.Sprintf("host %.80q is not supported: an ACL applies to every address, so give the host *", binding.Host)
	case acl.Right == "":
		cause = fmt.Sprintf("operation %s is not supported: no client request needs it", binding.Operation)
	case acl.Resource.Type == "":
		cause = fmt.Sprintf("resource type %s is not TOPIC, GROUP, TRANSACTIONAL_ID or CLUSTER", binding.ResourceType)
	case !isLiteral && binding.ResourcePatternType != kmsg.ACLResourcePatternTypePrefixed:
		cause = fmt.Sprintf("pattern type %s is not LITERAL or PREFIXED", binding.ResourcePatternType)
	case !acl.IsDenied && binding.PermissionType != kmsg.ACLPermissionTypeAllow:
		cause = fmt.Sprintf("permission type %s is not ALLOW or DENY", binding.PermissionType)
	case binding.ResourceName == "":
		cause = "the resource name is empty"
	case acl.Resource.Type == controller.ClusterResource && binding.ResourceName != clusterResourceName:
		cause = fmt.Sprintf("the cluster's resource name is %s, not %.80q", clusterResourceName, binding.ResourceName)
	case acl.Resource.Type == controller.ClusterResource:
		acl.Resource.Name = ""
	case isLiteral && binding.ResourceName == wildcard:
		acl.Resource.Name, acl.Resource.IsPrefix = "", true
	}
	if cause != "" {
		return acl, refuse(kerr.InvalidRequest, cause)
	}
	return acl, nil
}

// findKey returns the zero Key if no entry has value.
func findKey[Key, Value comparable](entries map[Key]Value, value Value) (zero Key) {
	for key, candidate := range entries {
		if candidate == value {
			return key
		}
	}
	return zero
}

// checkACLFilter refuses a filter with an unknown value, which would otherwise match nothing and seem to succeed.
func checkACLFilter(filter *aclFilter) error {
	if filter.ResourceType == kmsg.ACLResourceTypeUnknown || filter.ResourcePatternType == kmsg.ACLResourcePatternTypeUnknown ||
		filter.Operation == kmsg.ACLOperationUnknown || filter.PermissionType == kmsg.ACLPermissionTypeUnknown {
		return refuse(kerr.InvalidRequest, "the filter has an unknown resource type, pattern type, operation or permission type")
	}
	return nil
}

func matchesACLFilter(filter *aclFilter, binding *aclBinding) bool {
	matchesText := func(expected *string, text string) bool { return expected == nil || *expected == text }
	matchesName := matchesText(filter.ResourceName, binding.ResourceName)
	switch filter.ResourcePatternType {
	case kmsg.ACLResourcePatternTypeAny:
	case kmsg.ACLResourcePatternTypeMatch: // every ACL that applies to the named resource
		matchesName = matchesName || binding.ResourceName == wildcard ||
			binding.ResourcePatternType == kmsg.ACLResourcePatternTypePrefixed && strings.HasPrefix(*filter.ResourceName, binding.ResourceName)
	default:
		matchesName = matchesName && filter.ResourcePatternType == binding.ResourcePatternType
	}
	return matchesName && matchesText(filter.Principal, binding.Principal) && matchesText(filter.Host, binding.Host) &&
		(filter.ResourceType == kmsg.ACLResourceTypeAny || filter.ResourceType == binding.ResourceType) &&
		(filter.Operation == kmsg.ACLOperationAny || filter.Operation == binding.Operation) &&
		(filter.PermissionType == kmsg.ACLPermissionTypeAny || filter.PermissionType == binding.PermissionType)
}
