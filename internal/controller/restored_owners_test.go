package controller

import (
	"errors"
	"testing"

	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
	"pacelog/internal/version"
)

func TestRestoredTopicReleasesTheProducersOfARevokedUser(t *testing.T) {
	export := createAndRevokeUser(t, foundCatalog(t, 1, version.NewestCluster), "truck").BuildExportWithoutUsers()
	m, source := newModel(t, 1, 1, 1), Topic{Name: "events", ID: [16]byte{1}, ReplicaCount: 3, Groups: []ids.Group{2}}
	source.RestoredOwners = TranslateOwners(&export, &source, nil, []int64{10})
	m.runCommand(newTopicRestore(source, false))
	m.runCommand(newTopicRestore(source, true))
	var err error
	if owner := m.catalog.GetCurrentOwner(m.catalog.Topics["events"].Groups[0], ComputeOwner("truck"), 9); !m.catalog.IsOwnerRevoked(owner) {
		err = errors.New("the producers of the revoked user are not released in the target cluster")
	}
	expectedtest.RequireFailure(t, err, "are not released")
}
