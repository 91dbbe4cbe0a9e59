package controller

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/version"
)

func TestRevokeAllTakesBoundedSteps(t *testing.T) {
	t.Parallel()
	stored := []batch.Record{{Key: []byte(storedACLKey), Value: []byte("true")}}
	for index := range MaxUsersPerCommand {
		stored = append(stored, newRecord(kindUser, fmt.Sprint("truck-", index), []byte("{}")))
	}
	catalog, caller := newCatalogWithUser(t, version.Cluster5, stored...), &Caller{CertificateStart: time.Unix(1e9, 0)}
	_, refusal := planRevokeAll(catalog, &Caller{User: "clerk"})
	require.ErrorContains(t, refusal, "admin certificate")
	for range 2 {
		require.True(t, catalog.HasCredentials(caller))
		records, refusal := planRevokeAll(catalog, caller)
		require.Nil(t, refusal)
		require.LessOrEqual(t, len(records), MaxUsersPerCommand+1)
		var err error
		catalog, err = catalog.Apply(records)
		require.NoError(t, err)
	}
	require.False(t, catalog.HasCredentials(caller))
	require.False(t, catalog.IsOwnerRevoked(ComputeOwner("clerk")))
}
