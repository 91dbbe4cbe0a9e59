package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/version"
)

func TestSnapshotIsRefusedToAClientThatIsOlderThanTheCluster(t *testing.T) {
	const dataGroup, coordinatorGroup = 2, 3
	catalog := &controller.Catalog{ClusterVersion: version.Cluster5, Groups: map[ids.Group]*controller.Group{
		dataGroup: {Topic: "t"}, coordinatorGroup: {Topic: controller.TransactionsTopic},
	}}
	require.NoError(t, checkBackupClient(catalog, "", dataGroup, &api.SnapshotRequest{}))
	require.NoError(t, checkBackupClient(catalog, "", coordinatorGroup, &api.SnapshotRequest{ListsTransactions: true}))
	require.ErrorContains(t, checkBackupClient(catalog, "", coordinatorGroup, &api.SnapshotRequest{}), "at most version 4")
	catalog.ClusterVersion = version.Cluster6
	require.ErrorContains(t, checkBackupClient(catalog, "", dataGroup, &api.SnapshotRequest{}), "at most version 5")
	require.NoError(t, checkBackupClient(catalog, "6", dataGroup, &api.SnapshotRequest{}))
	require.ErrorContains(t, checkBackupClient(catalog, "six", dataGroup, &api.SnapshotRequest{}), "not an integer")
}
