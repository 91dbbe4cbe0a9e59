package kafka

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/replica"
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
	isGrant := func(index int) bool { return request.Creations[index].PermissionType == kmsg.ACLPermissionTypeAllow }
	for index := 0; index < len(results) && requestErr == nil; index++ {
		acl, err := parseACLBinding(&request.Creations[index])
		if err != nil {
			results[index] = err
		} else if refusal := cmp.Or(catalog.CheckACL(acl), catalog.CheckDeniedUser(acl)); refusal != nil {
			results[index] = refusal
		} else {
			change.ACLs = append(change.ACLs, acl)
		}
	}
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
	// The first command outdates every grant that is on its way. The second removes those that ran after the first search.
	for round := 0; round < 2 && err == nil; round++ {
		var change *controller.ChangeACLs
		if change, err = buildACLRemoval(c.server.node.GetCatalog(), request.Filters, response.Results); err == nil && (round == 0 || len(change.ACLs) > 0) {
			err = c.awaitCommand(controller.Command{ChangeACLs: change})
		}
	}
	for index := 0; index < len(response.Results) && err != nil; index++ {
		code, message := describeClusterError(err)
		response.Results[index] = kmsg.DeleteACLsResponseResult{ErrorCode: code, ErrorMessage: message}
	}
	return response
}

// buildACLRemoval also appends the matches of each filter to its result.
func buildACLRemoval(catalog *controller.Catalog, filters []aclFilter, results []kmsg.DeleteACLsResponseResult) (*controller.ChangeACLs, error) {
	change := &controller.ChangeACLs{IsRemoval: true}
	for index, filter := range filters {
		matches, err := findACLs(catalog, &filter)
		if err != nil {
			return nil, err
		}
		if change.ACLs = append(change.ACLs, matches...); len(change.ACLs) > controller.MaxUsersPerCommand {
			return nil, refuse(kerr.InvalidRequest, fmt.Sprintf("the filters match more than %d ACLs; delete them in several requests", controller.MaxUsersPerCommand))
		}
		switch name := filter.ResourceName; {
		case filter.Principal != nil:
			change.FilteredUsers = append(change.FilteredUsers, strings.TrimPrefix(*filter.Principal, principalPrefix))
		case name == nil || filter.ResourcePatternType == kmsg.ACLResourcePatternTypeMatch:
			change.FiltersAllUsers = true
		case *name == wildcard || *name == clusterResourceName: // as newACLBinding writes the empty name
			change.FilteredNames = append(change.FilteredNames, "", *name)
		case len(*name) <= replica.MaxTransactionalIDBytes: // no ACL has a longer one
			change.FilteredNames = append(change.FilteredNames, *name)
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
	change.FilteredNames = removeRepeats(change.FilteredNames, func(name string) string { return name })
	return change, nil
}
