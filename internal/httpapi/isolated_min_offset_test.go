package httpapi

import (
	"fmt"
	"net/http"
	"testing"

	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
)

func TestIsolatedNodeServesAnAppliedMinOffset(t *testing.T) {
	const path = readPath + "?consistency=local&min_offset=0"
	cluster := newFakeCluster(t)
	server := cluster.startServer(1, Config{})
	server.sendPost(appendPath, "v").requireOK()
	server.sendGet(path).requireOK()

	cluster.confirmCatalog.Store(new(func() bool { return false }))
	cluster.update(func() { cluster.leader = ids.NoNode })
	cluster.arePeersSilent.Store(true)
	var err error
	if response := server.sendGet(path); response.status != http.StatusOK {
		err = fmt.Errorf("status %d: %s", response.status, response.body)
	}
	expectedtest.RequireFailure(t, err, "no leader has confirmed")
}
