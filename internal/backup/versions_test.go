package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/version"
)

func TestCreateRefusesANewerCluster(t *testing.T) {
	f := startFakeNode(t)
	f.catalog.ClusterVersion = version.NewestCluster + 1
	require.ErrorContains(t, f.createBackup(), "upgrade it")
	require.NoDirExists(t, f.path)
}

func TestIncompleteBackupsOfOtherReleasesAreNotRestorable(t *testing.T) {
	require.NoError(t, (&manifest{ClusterVersion: version.Cluster5}).checkRestorable(&controller.Export{}))
	require.ErrorIs(t, (&manifest{ClusterVersion: version.Cluster6}).checkRestorable(&controller.Export{}), ErrOlderWriter)
	withCoordinators := &controller.Export{Topics: []controller.Topic{newTopic(controller.TransactionsTopic, 2)}}
	require.ErrorContains(t, (&manifest{ClusterVersion: version.Cluster5}).checkRestorable(withCoordinators), controller.TransactionsTopic)
	withNewSetting := &controller.Export{Settings: map[string]string{"deleted.topic.retention": "0"}}
	require.NoError(t, (&manifest{ClusterVersion: version.Cluster5}).checkRestorable(withNewSetting))
	require.ErrorContains(t, (&manifest{ClusterVersion: version.Cluster4}).checkRestorable(withNewSetting), "deleted.topic.retention")
}
