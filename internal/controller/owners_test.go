package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/version"
)

func createAndRevokeUser(t *testing.T, catalog *Catalog, name string) *Catalog {
	catalog, err := catalog.Apply([]batch.Record{newRecord(kindUser, name, encodeJSON(User{Name: name}))})
	require.NoError(t, err)
	records, refusal := planDeleteUser(catalog, name)
	require.Nil(t, refusal)
	catalog, err = catalog.Apply(records)
	require.NoError(t, err)
	return catalog
}

func TestNoCatalogTakesARecreatedUserForARevokedOne(t *testing.T) {
	initial := foundCatalog(t, 1, version.Cluster3)
	first := createAndRevokeUser(t, initial, "truck")
	second := createAndRevokeUser(t, first, "truck")
	require.False(t, initial.IsOwnerRevoked(ComputeOwner("truck")))
	require.ElementsMatch(t, []uint64{ComputeOwner("truck"), first.GetNameOwner("truck")}, second.BuildExportWithoutUsers().RevokedOwners)
	for _, catalog := range []*Catalog{initial, first, second} {
		require.False(t, catalog.IsOwnerRevoked(second.GetNameOwner("truck")))
	}
}

func TestRecreatedUserIsTheSameAsEachOfItsRevokedOwners(t *testing.T) {
	initial := createAndRevokeUser(t, foundCatalog(t, 1, version.Cluster3), "van")
	first := createAndRevokeUser(t, initial, "truck")
	catalog, err := createAndRevokeUser(t, first, "truck").Apply([]batch.Record{newRecord(kindUser, "truck", encodeJSON(User{Name: "truck"}))})
	require.NoError(t, err)
	require.True(t, catalog.IsSameUser(initial.GetNameOwner("truck"), "truck"))
	require.True(t, catalog.IsSameUser(first.GetNameOwner("truck"), "truck"))
	require.False(t, catalog.IsSameUser(ComputeOwner("van"), "truck"))
	require.False(t, catalog.IsSameUser(ComputeOwner("truck"), "bus"))
	require.False(t, catalog.IsSameUser(ComputeOwner("truck"), ""))
	require.True(t, first.IsSameUser(ComputeOwner("truck"), "truck"))
	require.False(t, first.IsSameUser(ComputeOwner("van"), "truck"))
}
