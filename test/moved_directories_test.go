package test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

// Each copy needs the other's confirmation, and neither is a seed.
func TestTwoDirectoriesMoveToNewAddressesAtOnce(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 5, RackCount: 5})
	c.WaitUntilHealthy()
	c.CreateTopic(api.CreateTopicRequest{Name: "t", ReplicaCount: 5})
	c.RequireEqualReplicas()
	c.Terminate(4, 5)
	for _, moved := range c.Nodes[3:] {
		directory := moved.GetDataDirectory()
		copyDirectory(t, directory, directory+".new")
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.Rename(directory+".new", directory))
		moved.PeerAddress = strings.Replace(moved.PeerAddress, "127.0.0.1", "127.0.0.2", 1)
	}
	c.Restart(4, 5)
	c.WaitUntilHealthy()
}
