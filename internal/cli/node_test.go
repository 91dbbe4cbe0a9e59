package cli

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

func TestDecommissionWarnsOfTheThirdRacksLastNode(t *testing.T) {
	var nodes []api.Node
	for index, rack := range []string{"a", "b", "c", "a"} {
		nodes = append(nodes, api.Node{Node: controller.Node{ID: ids.Node(index), Rack: rack, State: controller.NodeActive}})
	}
	require.Empty(t, describeRackLoss(nodes, 0))
	require.Contains(t, describeRackLoss(nodes, 1), "with 2 racks")
	nodes[3].State = controller.NodeDecommissioned
	require.Contains(t, describeRackLoss(nodes, 0), "with 2 racks")
}

func TestNodeSelectionRejectsARepeatedRackFlag(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	for _, name := range []string{"safe-to-stop", "drain", "undrain"} {
		exitCode, _, stderr := runCommand(t, "", "node", name, "--server", server.URL, "--rack", "a", "--rack", "b")
		require.Equal(t, exitError, exitCode)
		require.Contains(t, stderr, "--rack is given 2 times")
	}
}
