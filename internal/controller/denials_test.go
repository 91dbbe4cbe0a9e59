package controller

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/version"
)

var (
	sampledUsers = []string{"clerk", "client", "revoked"}
	sampledNames = []string{"a", "ab", "b"}
	sampledTypes = []ResourceType{TopicResource, ConsumerGroupResource, TransactionalIDResource, ClusterResource}
)

// listAllowedRequests returns every decision of the catalog that is positive for sampledUsers and sampledNames.
func listAllowedRequests(catalog *Catalog) map[string]bool {
	allowed := map[string]bool{}
	for _, user := range sampledUsers {
		addDecision := func(isAllowed bool, description ...any) {
			if isAllowed {
				allowed[fmt.Sprintln(user, description)] = true
			}
		}
		addDecision(catalog.GetCredentialVersion(user) != "", "login")
		addDecision(catalog.IsVisible(user, ""), "all names")
		addDecision(catalog.HasRightOnAny(user, Produce), "producer ID")
		for _, resourceType := range sampledTypes {
			names := sampledNames
			if resourceType == ClusterResource {
				names = []string{""}
			}
			for _, name := range names {
				addDecision(catalog.IsListed(user, resourceType, name), "listing", resourceType, name)
				for _, right := range rightsByType[resourceType] {
					addDecision(catalog.HasRight(user, right, resourceType, name), right, resourceType, name)
				}
			}
		}
	}
	return allowed
}

func drawElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

func drawACL(random *rand.Rand, isDenied bool, users ...string) ACL {
	acl, resourceType := ACL{User: drawElement(random, users...), IsDenied: isDenied}, drawElement(random, append(sampledTypes[:4:4], AnyResource)...)
	acl.Right = drawElement(random, rightsByType[resourceType]...)
	switch name := drawElement(random, "", "a", "ab", "b"); resourceType {
	case AnyResource:
		acl.TopicPrefix = name
	case ClusterResource:
		acl.Resource.Type = resourceType
	default:
		acl.Resource = Resource{resourceType, name, name == "" || random.IntN(2) == 0}
	}
	return acl
}

func applyCommand(t *testing.T, catalog *Catalog, command Command) *Catalog {
	records, refusal := Plan(catalog, newAllAliveView(), command)
	require.Nil(t, refusal)
	next, err := catalog.Apply(records)
	require.NoError(t, err)
	return next
}

func addACLs(t *testing.T, catalog *Catalog, acls ...ACL) *Catalog {
	return applyCommand(t, catalog, Command{ChangeACLs: &ChangeACLs{ACLs: acls}})
}

func TestDenialOrRemovedGrantAllowsNoRefusedRequest(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		catalog := newCatalogWithUser(t, version.NewestCluster)
		for range 8 {
			catalog = addACLs(t, catalog, drawACL(random, false, "clerk", "client", "cl*", "*"))
		}
		before := listAllowedRequests(catalog)
		for range 10 {
			change := &ChangeACLs{ACLs: []ACL{drawACL(random, true, "clerk", "client", "revoked", "cl*", "*")}}
			if grants := slices.DeleteFunc(catalog.GetACLs(), func(acl ACL) bool { return acl.IsDenied }); len(grants) > 0 && random.IntN(3) == 0 {
				change = &ChangeACLs{IsRemoval: true, ACLs: []ACL{drawElement(random, drawElement(random, grants...).ListTypedParts()...)}}
			}
			catalog = applyCommand(t, catalog, Command{ChangeACLs: change})
			after := listAllowedRequests(catalog)
			maps.DeleteFunc(before, func(request string, _ bool) bool { return !after[request] })
			require.Equal(t, before, after, "seed %d, change %+v", seed, change)
		}
	}
}

func TestDenialCancelsEverythingThatItsGrantImplies(t *testing.T) {
	t.Parallel()
	withoutACLs := newCatalogWithUser(t, version.NewestCluster)
	for resourceType, rights := range rightsByType {
		for _, right := range rights {
			grant := ACL{User: "clerk", Right: right}
			if resourceType != AnyResource {
				grant.Resource = Resource{Type: resourceType, IsPrefix: resourceType != ClusterResource}
			}
			denial := grant
			denial.User, denial.IsDenied = "*", true
			require.Equal(t, listAllowedRequests(withoutACLs), listAllowedRequests(addACLs(t, withoutACLs, grant, denial)), "%s on %s", right, resourceType)
		}
	}
}

func TestDenialLeavesWhatAnotherGrantImplies(t *testing.T) {
	t.Parallel()
	topic, cluster := Resource{TopicResource, "a", false}, Resource{Type: ClusterResource}
	catalog := addACLs(t, newCatalogWithUser(t, version.NewestCluster),
		ACL{User: "clerk", Right: Produce, Resource: topic}, ACL{User: "*", Right: Consume, Resource: topic, IsDenied: true},
		ACL{User: "clerk", Right: Create, Resource: topic}, ACL{User: "*", Right: Admin, Resource: cluster, IsDenied: true})
	require.True(t, catalog.IsAllowed("clerk", Describe, "a"))
	require.True(t, catalog.IsAllowed("clerk", Create, "a"))
	require.True(t, catalog.HasRightOnAny("clerk", Produce))
}

func TestDenialOfAnUnknownUserAppliesOnceItExistsAndCanBeRestored(t *testing.T) {
	t.Parallel()
	denial := ACL{User: "later", Right: Consume, Resource: Resource{TopicResource, "a", false}, IsDenied: true}
	_, refusal := Plan(newCatalogWithUser(t, version.Cluster5), View{}, Command{ChangeACLs: &ChangeACLs{ACLs: []ACL{denial}}})
	require.ErrorContains(t, refusal, "needs cluster version 6")

	for _, command := range []Command{{ChangeACLs: &ChangeACLs{ACLs: []ACL{denial}}}, {Restore: &RestoreStep{BackupID: "backup", ACLs: []ACL{denial}}}} {
		catalog := applyCommand(t, newRestoringCatalog(t, nil), command)
		require.Nil(t, catalog.GetUser("later"))
		catalog = addACLs(t, catalog, ACL{User: "later", Right: Consume})
		require.False(t, catalog.IsAllowed("later", Consume, "a"))
		require.True(t, catalog.IsAllowed("later", Consume, "b"))
	}
}

func TestNoStepOfRevokeAllLeavesAGrantWithoutItsDenial(t *testing.T) {
	t.Parallel()
	stored := []batch.Record{newACLRecord(ACL{User: "*", Right: Consume, IsDenied: true}, []byte("true")), newACLRecord(ACL{User: "clerk", Right: Consume}, []byte("true"))}
	for index := range MaxUsersPerCommand {
		stored = append(stored, newACLRecord(ACL{User: fmt.Sprint("agent-", index), Right: Produce}, []byte("true")))
	}
	catalog := applyCommand(t, newCatalogWithUser(t, version.NewestCluster, stored...), Command{RevokeAll: &struct{}{}, Caller: &Caller{CertificateStart: time.Unix(1e9, 0)}})
	require.NotNil(t, catalog.GetUser("clerk"))
	require.False(t, catalog.IsAllowed("clerk", Consume, "a"))
}

func TestACLTakesTheLongestTransactionalID(t *testing.T) {
	t.Parallel()
	acl := ACL{User: "clerk", Right: Produce, Resource: Resource{Type: TransactionalIDResource, Name: strings.Repeat("a", 512)}}
	require.Nil(t, newCatalogWithUser(t, version.Cluster6).CheckACL(acl))
	require.ErrorContains(t, newCatalogWithUser(t, version.Cluster5).CheckACL(acl), "needs cluster version 6")
}
