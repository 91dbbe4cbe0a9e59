package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/version"
)

// storedACLKey is the key that release 0.4.0 wrote.
const storedACLKey = `acl/{"user":"*","right":"consume","topic_prefix":"shipments"}`

func newCatalogWithUser(t *testing.T, clusterVersion version.Cluster, records ...batch.Record) *Catalog {
	catalog, err := NewCatalog().Apply(append(records, newFormatRecord(clusterVersion), newRecord(kindUser, "clerk", []byte("{}"))))
	require.NoError(t, err)
	return catalog
}

func TestACLCoversOnlyItsResource(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		acl                            ACL
		expectedTopics, expectedGroups []string
	}{
		{ACL{Right: Consume, Resource: Resource{TopicResource, "shipments", false}}, []string{"shipments"}, nil},
		{ACL{Right: Admin, Resource: Resource{TopicResource, "shipments", true}}, []string{"shipments", "shipments-pii"}, nil},
		{ACL{Right: Admin, Resource: Resource{TopicResource, "", true}}, []string{"ship", "shipments", "shipments-pii"}, nil},
		{ACL{Right: Consume, Resource: Resource{ConsumerGroupResource, "shipments", false}}, nil, []string{"shipments"}},
		{ACL{Right: Consume, Resource: Resource{ConsumerGroupResource, "shipments", true}}, nil, []string{"shipments", "shipments-pii"}},
		{ACL{Right: Consume, TopicPrefix: "shipments"}, []string{"shipments", "shipments-pii"}, []string{"shipments", "shipments-pii"}},
	} {
		test.acl.User = "clerk"
		records, refusal := planAddACL(newCatalogWithUser(t, version.Cluster5), test.acl)
		require.Nil(t, refusal)
		catalog := newCatalogWithUser(t, version.Cluster5, records...)
		require.Equal(t, []ACL{test.acl}, catalog.GetACLs())
		var topics, groups []string
		for _, name := range []string{"", "ship", "shipments", "shipments-pii"} { // The empty name is the cluster.
			require.Equal(t, catalog.IsAllowed("clerk", Consume, name), catalog.IsVisible("clerk", name))
			if catalog.IsAllowed("clerk", Consume, name) {
				topics = append(topics, name)
			}
			if catalog.CanUseConsumerGroup("clerk", name) {
				groups = append(groups, name)
			}
		}
		require.Equal(t, test.expectedTopics, topics, test.acl)
		require.Equal(t, test.expectedGroups, groups, test.acl)
	}
}

// Compaction keeps a stored ACL unless its tombstone has the same key.
func TestStoredACLKeepsItsKey(t *testing.T) {
	t.Parallel()
	catalog := newCatalogWithUser(t, version.Cluster5, batch.Record{Key: []byte(storedACLKey), Value: []byte("true")})
	stored := catalog.GetACLs()[0]
	require.Equal(t, Resource{AnyResource, "shipments", true}, stored.GetResource())
	records, refusal := planRemoveACL(catalog, stored)
	require.Nil(t, refusal)
	require.Equal(t, []batch.Record{{Key: []byte(storedACLKey)}}, records)

	_, refusal = planRemoveACL(catalog, ACL{User: "*", Right: Consume, Resource: Resource{TopicResource, "shipments", false}})
	require.ErrorContains(t, refusal, `one on the topics and consumer groups that start with "shipments" remains`)
}

func TestOlderReleaseGetsNoTypedACL(t *testing.T) {
	t.Parallel()
	acl := ACL{User: "clerk", Right: Consume, Resource: Resource{TopicResource, "shipments", false}}
	_, refusal := planAddACL(newCatalogWithUser(t, version.Cluster4), acl)
	require.ErrorContains(t, refusal, "needs cluster version 5")

	require.JSONEq(t, `{"user":"clerk","right":"consume","resource":{"type":"topic","name":"shipments"}}`, string(encodeJSON(acl)))
	export := newCatalogWithUser(t, version.Cluster5, newACLRecord(acl, []byte("true"))).BuildExportWithoutUsers()
	require.Empty(t, export.ACLs)
	require.Equal(t, []ACL{acl}, export.TypedACLs)
}

func TestInvalidResourceIsRefused(t *testing.T) {
	t.Parallel()
	for message, acl := range map[string]ACL{
		"not both":       {Right: Consume, TopicPrefix: "a", Resource: Resource{TopicResource, "a", false}},
		"resource type":  {Right: Consume, Resource: Resource{Name: "a"}},
		"name is empty":  {Right: Consume, Resource: Resource{Type: TopicResource}},
		"does not apply": {Right: Produce, Resource: Resource{ConsumerGroupResource, "a", false}},
		"no wildcard":    {Right: Consume, Resource: Resource{ConsumerGroupResource, "*", false}},
	} {
		acl.User = "clerk"
		_, refusal := planAddACL(newCatalogWithUser(t, version.Cluster5), acl)
		require.ErrorContains(t, refusal, message)
	}
}
