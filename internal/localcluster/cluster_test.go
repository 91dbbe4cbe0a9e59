package localcluster

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func openScriptCluster(t *testing.T, directory, script string) (*Cluster, error) {
	cluster, err := Open(Options{Directory: directory, Command: []string{"sh", "-c", script, "sh"}, NodeCount: 4, RackCount: 3})
	if err == nil {
		t.Cleanup(cluster.Close)
	}
	return cluster, err
}

func TestAddressesAreExclusiveAndKeptForTheNextOpen(t *testing.T) {
	directory := t.TempDir()
	first, err := openScriptCluster(t, directory, "")
	require.NoError(t, err)
	require.Len(t, first.GetRack("rack-1"), 2)
	_, err = openScriptCluster(t, directory, "")
	require.ErrorContains(t, err, "is that cluster already running?")

	first.Close()
	second, err := openScriptCluster(t, directory, "")
	require.NoError(t, err)
	require.Equal(t, first.Nodes[3].GetCommand(), second.Nodes[3].GetCommand())
}

func TestStartReportsTheLastLineOfANodeThatExits(t *testing.T) {
	cluster, err := openScriptCluster(t, t.TempDir(), "echo starting; echo no disk >&2; exit 1")
	require.NoError(t, err)
	require.EqualError(t, StartNodes(t.Context(), cluster.Nodes[0]), "node 1 exited: no disk")
}

func TestStopKillsANodeThatIgnoresSIGTERM(t *testing.T) {
	cluster, err := openScriptCluster(t, t.TempDir(), "trap '' TERM; echo ready; exec sleep 600")
	require.NoError(t, err)
	node := cluster.Nodes[0]
	require.NoError(t, node.Start())
	require.Eventually(t, func() bool { return strings.Contains(node.GetLogTail(1), "ready") }, time.Minute, 10*time.Millisecond)
	require.ErrorContains(t, node.Stop(10*time.Millisecond), "did not exit within")
	require.False(t, node.IsRunning())
}
