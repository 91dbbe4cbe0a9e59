package admin

import (
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/internal/auth/authtest"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

func TestSnapshotBatchRefusesATopicThatIsDenied(t *testing.T) {
	catalog := authtest.NewCatalog(t)
	for _, name := range []string{"events", "salaries"} { // groups 2 and 3
		catalog.Execute(controller.Command{CreateTopic: &controller.CreateTopic{Name: name, GroupCount: 1, ReplicaCount: 3}})
	}
	catalog.Execute(controller.Command{AddACL: &controller.ACL{User: "*", Right: auth.Consume, TopicPrefix: "salaries", IsDenied: true}})
	request := newOperatorRequest(t, catalog, http.MethodPost, api.PathPrefix+"/backup/snapshots", nil)
	_, err := new(Service).takeSnapshotBatch(request, &api.SnapshotBatchRequest{Groups: []api.GroupSnapshotRequest{{ID: 2}, {ID: 3}}})
	require.ErrorContains(t, err, "denied the consume right on the topic of group 3")
}

func TestSnapshotBatchKeepsItsOrderAndBoundsItsSize(t *testing.T) {
	groups := make([]api.GroupSnapshotRequest, 2*snapshotWorkerCount+1)
	for index := range groups {
		groups[index].ID = ids.Group(index)
	}
	for stateBytes, expectedCount := range map[int]int{1: len(groups), maxSnapshotBatchBytes / snapshotWorkerCount: snapshotWorkerCount} {
		state := make([]byte, stateBytes)
		batch, err := collectSnapshots(groups, func(group *api.GroupSnapshotRequest) (*node.Snapshot, error) {
			return &node.Snapshot{Term: int64(group.ID), State: state}, nil
		})
		require.NoError(t, err)
		require.Len(t, batch.Snapshots, expectedCount)
		for index, snapshot := range batch.Snapshots {
			require.EqualValues(t, index, snapshot.Term)
		}
	}
	_, err := collectSnapshots(groups, func(*api.GroupSnapshotRequest) (*node.Snapshot, error) { return nil, errors.ErrUnsupported })
	require.ErrorIs(t, err, errors.ErrUnsupported)
}
