package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/version"
)

func newCatalogWithACLs(t *testing.T, acls ...ACL) *Catalog {
	catalog := newCatalogWithUser(t, version.Cluster5)
	for _, acl := range acls {
		records, refusal := planAddACL(catalog, acl)
		require.Nil(t, refusal)
		var err error
		catalog, err = catalog.Apply(records)
		require.NoError(t, err)
	}
	return catalog
}

func TestRightsThatAGrantImplies(t *testing.T) {
	t.Parallel()
	topic, group := Resource{TopicResource, "a", false}, Resource{ConsumerGroupResource, "a", false}
	transactionalID, cluster := Resource{TransactionalIDResource, "a", false}, Resource{Type: ClusterResource}
	for _, test := range []struct {
		resource Resource
		granted  Right
		expected []Right
	}{
		{topic, Produce, []Right{Produce, Describe, DescribeConfigs}},
		{topic, Create, []Right{Create, Describe, DescribeConfigs}},
		{topic, Admin, rightsByType[TopicResource]},
		{group, Describe, []Right{Describe}},
		{group, Consume, []Right{Consume, Delete, Describe, DescribeConfigs}},
		{transactionalID, Produce, []Right{Produce, Describe}},
		{cluster, IdempotentWrite, []Right{IdempotentWrite}},
		{cluster, Alter, []Right{Alter, Describe}},
		{cluster, AlterConfigs, []Right{AlterConfigs, DescribeConfigs}},
	} {
		catalog := newCatalogWithACLs(t, ACL{User: "clerk", Right: test.granted, Resource: test.resource})
		for _, resource := range []Resource{topic, group, transactionalID, cluster} {
			var allowed []Right
			for _, right := range rightsByType[resource.Type] {
				if catalog.HasRight("clerk", right, resource.Type, resource.Name) {
					allowed = append(allowed, right)
				}
			}
			if resource == test.resource {
				require.ElementsMatch(t, test.expected, allowed, "%s on %s", test.granted, resource)
			} else {
				require.Empty(t, allowed, "%s on %s opens %s", test.granted, test.resource, resource)
			}
		}
	}
}

func TestStoredGrantOnEverythingGainsNoAdministration(t *testing.T) {
	t.Parallel()
	catalog := newCatalogWithACLs(t, ACL{User: "clerk", Right: Produce})
	require.True(t, catalog.IsVisible("clerk", ""))
	require.False(t, catalog.IsAllowed("clerk", Describe, ""), "that would list the ACLs")
	require.False(t, catalog.HasRight("clerk", Describe, ConsumerGroupResource, "a"))
	require.False(t, catalog.IsAllowed("clerk", Create, "a"))
}

func TestDenialOverridesEveryGrant(t *testing.T) {
	t.Parallel()
	secret := Resource{TopicResource, "secret", true}
	catalog := newCatalogWithACLs(t, ACL{User: "clerk", Right: Admin}, ACL{User: "clerk", Right: Create, Resource: Resource{Type: ClusterResource}},
		ACL{User: "cl*", Right: Consume, Resource: secret, IsDenied: true}, ACL{User: "*", Right: Create, Resource: secret, IsDenied: true})
	require.True(t, catalog.IsAllowed("clerk", Consume, "public"))
	require.True(t, catalog.IsAllowed("clerk", Produce, "secret-1"))
	for _, right := range []Right{Consume, Create, Admin} {
		require.False(t, catalog.IsAllowed("clerk", right, "secret-1"), right)
	}

	export := catalog.BuildExportWithoutUsers()
	require.Empty(t, export.ACLs, "an older command line would save the grants without the denials")
	require.True(t, export.TypedACLs[0].IsDenied && export.TypedACLs[1].IsDenied)

	denial := ACL{User: "clerk", Right: Admin, IsDenied: true}
	require.True(t, catalog.MayRevokeAccess(&Command{AddACL: &denial}))
	require.True(t, catalog.MayRevokeAccess(&Command{ChangeACLs: &ChangeACLs{ACLs: []ACL{denial}}}))
	require.ErrorContains(t, newCatalogWithUser(t, version.Cluster4).CheckACL(denial), "needs cluster version 5")
}

func TestRemovingOnePartOfAnUntypedACLKeepsTheOthers(t *testing.T) {
	t.Parallel()
	catalog := newCatalogWithACLs(t, ACL{User: "clerk", Right: Consume, TopicPrefix: "ship"})
	topics, groups := ACL{User: "clerk", Right: Consume, Resource: Resource{TopicResource, "ship", true}}, ACL{User: "clerk", Right: Consume, Resource: Resource{ConsumerGroupResource, "ship", true}}
	require.Equal(t, []ACL{topics, groups}, catalog.GetACLs()[0].ListTypedParts())
	catalog, err := catalog.Apply(planACLRemovals(catalog, []ACL{topics}))
	require.NoError(t, err)
	require.Equal(t, []ACL{groups}, catalog.GetACLs())
}

func TestKafkaACLRegistersItsUserAndKeepsAnExistingOne(t *testing.T) {
	m := newModel(t, 1)
	m.runCommand(Command{PutUsers: &PutUsers{Users: newTestUsers(t, 1), Mode: PutCreate}})
	existing := m.catalog.GetUserNames()[0]
	credentials, resource := m.catalog.GetCredentialVersion(existing), Resource{TopicResource, "a", false}
	m.runCommand(Command{ChangeACLs: &ChangeACLs{ACLs: []ACL{{User: existing, Right: Produce, Resource: resource}, {User: "later", Right: Produce, Resource: resource}}}})
	require.Equal(t, credentials, m.catalog.GetCredentialVersion(existing))
	require.True(t, m.catalog.IsAllowed("later", Produce, "a"))
	require.False(t, m.catalog.GetUser("later").HasPassword(""))
}
