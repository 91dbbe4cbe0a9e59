package kafka

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/node"
	"pacelog/internal/retry"
)

// maxListedEntries bounds the ACLs, users or quotas in one response, which is built in memory.
const maxListedEntries = 100_000

// findACLs returns the typed ACLs that match filter. An ACL of the type any counts as one for each type.
func findACLs(catalog *controller.Catalog, filter *aclFilter) (matches []controller.ACL, _ error) {
	if err := checkACLFilter(filter); err != nil {
		return nil, err
	}
	var candidates []controller.ACL
	if filter.Principal == nil {
		candidates = catalog.GetACLs()
	} else {
		candidates = catalog.GetUserACLs(strings.TrimPrefix(*filter.Principal, principalPrefix))
	}
	for _, stored := range candidates {
		for _, acl := range stored.ListTypedParts() {
			if matchesACLFilter(filter, new(newACLBinding(acl))) {
				matches = append(matches, acl)
			}
		}
		if len(matches) > maxListedEntries {
			return nil, refuse(kerr.InvalidRequest, fmt.Sprintf("the filter matches more than %d ACLs; name a principal or a resource, or use pacelog acl", maxListedEntries))
		}
	}
	return removeRepeats(matches, func(acl controller.ACL) controller.ACL { return acl }), nil
}

func (c *call) handleDescribeACLs(request *kmsg.DescribeACLsRequest) *kmsg.DescribeACLsResponse {
	defer c.limitCommandTime(alterTimeoutMillis)()
	var acls []controller.ACL
	catalog, err := c.getAuthorizedCatalog(auth.Describe)
	if err == nil {
		acls, err = findACLs(catalog, &aclFilter{
			ResourceType: request.ResourceType, ResourceName: request.ResourceName, ResourcePatternType: request.ResourcePatternType,
			Principal: request.Principal, Host: request.Host, Operation: request.Operation, PermissionType: request.PermissionType,
		})
	}
	response := &kmsg.DescribeACLsResponse{}
	response.ErrorCode, response.ErrorMessage = describeClusterError(err)
	indexes := map[controller.Resource]int{}
	for _, acl := range acls {
		binding := newACLBinding(acl)
		if _, isListed := indexes[acl.Resource]; !isListed {
			indexes[acl.Resource] = len(response.Resources)
			response.Resources = append(response.Resources, kmsg.DescribeACLsResponseResource{
				ResourceType: binding.ResourceType, ResourceName: binding.ResourceName, ResourcePatternType: binding.ResourcePatternType,
			})
		}
		resource := &response.Resources[indexes[acl.Resource]]
		resource.ACLs = append(resource.ACLs, kmsg.DescribeACLsResponseResourceACL{
			Principal: binding.Principal, Host: binding.Host, Operation: binding.Operation, PermissionType: binding.PermissionType,
		})
	}
	return response
}

// handleCreateACLs adds the valid ACLs of the request in one command. If it refuses a denial, it refuses the grants too,
// because they may rely on it.
func (c *call) handleCreateACLs(request *kmsg.CreateACLsRequest) *kmsg.CreateACLsResponse {
	defer c.limitCommandTime(alterTimeoutMillis)()
	catalog, requestErr := c.getCluster5Catalog(auth.Alter, "CreateAcls")
	change, results := &controller.ChangeACLs{}, make([]error, len(request.Creations))
	for index := 0; index < len(results) && requestErr == nil; index++ {
		acl, err := parseACLBinding(&request.Creations[index])
		if err != nil {
			results[index] = err
		} else if refusal := catalog.CheckACL(acl); refusal != nil {
			results[index] = refusal
		} else {
			change.ACLs = append(change.ACLs, acl)
		}
	}
	isGrant := func(index int) bool { return request.Creations[index].PermissionType == kmsg.ACLPermissionTypeAllow }
	var grantErr error
	for index, err := range results {
		if err != nil && !isGrant(index) && grantErr == nil {
			grantErr = refuse(kerr.InvalidRequest, fmt.Sprintf("the grant is not stored, because a denial of the same request was refused: %v", err))
			change.ACLs = slices.DeleteFunc(change.ACLs, func(acl controller.ACL) bool { return !acl.IsDenied })
		}
	}
	if len(change.ACLs) > 0 {
		requestErr = c.awaitCommand(controller.Command{ChangeACLs: change})
	}
	response := &kmsg.CreateACLsResponse{}
	for index, err := range results {
		if isGrant(index) {
			err = cmp.Or(err, grantErr)
		}
		code, message := describeClusterError(cmp.Or(err, requestErr))
		response.Results = append(response.Results, kmsg.CreateACLsResponseResult{ErrorCode: code, ErrorMessage: message})
	}
	return response
}

// handleDeleteACLs runs its command even without a match: the request may repeat one that some node has not confirmed,
// or revert a grant that is still on its way.
func (c *call) handleDeleteACLs(request *kmsg.DeleteACLsRequest) *kmsg.DeleteACLsResponse {
	defer c.limitCommandTime(alterTimeoutMillis)()
	response := &kmsg.DeleteACLsResponse{Results: make([]kmsg.DeleteACLsResponseResult, len(request.Filters))}
	_, err := c.getCluster5Catalog(auth.Alter, "DeleteAcls")
	if err == nil {
		err = c.removeMatchingACLs(request.Filters, response.Results)
	}
	for hasCommandError(err, controller.CodeVersionMismatch) {
		if err = node.ErrUnavailable; retry.Sleep(c.ctx, rand.N(confirmationRetryInterval)) {
			err = c.removeMatchingACLs(request.Filters, response.Results)
		}
	}
	for index := 0; index < len(response.Results) && err != nil; index++ {
		code, message := describeClusterError(err)
		response.Results[index] = kmsg.DeleteACLsResponseResult{ErrorCode: code, ErrorMessage: message}
	}
	return response
}

// removeMatchingACLs sends the version of the catalog that it has searched, so that no ACL added meanwhile remains.
func (c *call) removeMatchingACLs(filters []aclFilter, results []kmsg.DeleteACLsResponseResult) error {
	clear(results)
	searched := c.server.node.GetCommandVersion()
	catalog, change := c.server.node.GetCatalog(), &controller.ChangeACLs{IsRemoval: true}
	for index, filter := range filters {
		matches, err := findACLs(catalog, &filter)
		if err != nil {
			return err
		}
		if change.ACLs = append(change.ACLs, matches...); len(change.ACLs) > controller.MaxUsersPerCommand {
			return refuse(kerr.InvalidRequest, fmt.Sprintf("the filters match more than %d ACLs; delete them in several requests", controller.MaxUsersPerCommand))
		}
		if filter.Principal == nil {
			change.FiltersAllUsers = true
		} else {
			change.FilteredUsers = append(change.FilteredUsers, strings.TrimPrefix(*filter.Principal, principalPrefix))
		}
		for _, acl := range matches {
			binding := newACLBinding(acl)
			results[index].MatchingACLs = append(results[index].MatchingACLs, kmsg.DeleteACLsResponseResultMatchingACL{
				ResourceType: binding.ResourceType, ResourceName: binding.ResourceName, ResourcePatternType: binding.ResourcePatternType,
				Principal: binding.Principal, Host: binding.Host, Operation: binding.Operation, PermissionType: binding.PermissionType,
			})
		}
	}
	change.FilteredUsers = removeRepeats(change.FilteredUsers, func(name string) string { return name })
	return c.awaitCommand(controller.Command{ChangeACLs: change, Version: &searched})
}
