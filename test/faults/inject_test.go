package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/test/lab/throttle"
)

func (c *cluster) getOthers(excluded ...ids.Node) []ids.Node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(id ids.Node) bool { return slices.Contains(excluded, id) })
}

// block holds what from sends to its peers. Clients still reach every node.
func (c *cluster) block(from ids.Node, peers ...ids.Node) {
	for _, to := range peers {
		c.hardware.SetBlocked(int(from), int(to), true)
	}
}

func (c *cluster) blockIncoming(id ids.Node) {
	for _, peer := range c.getOthers(id) {
		c.block(peer, id)
	}
}

func (c *cluster) isolate(id ids.Node) {
	c.block(id, c.getOthers(id)...)
	c.blockIncoming(id)
}

func (c *cluster) healNetwork() {
	for _, from := range c.nodes {
		for _, to := range c.nodes {
			c.hardware.SetBlocked(int(from), int(to), false)
		}
	}
}

func (c *cluster) setLimits(limits throttle.Limits, nodes ...ids.Node) {
	for _, id := range nodes {
		c.hardware.SetLimits(int(id), limits)
	}
}

func (c *cluster) setDiskFault(id ids.Node, fault throttle.DiskFault) {
	c.hardware.SetDiskFault(int(id), fault)
}

// failOneSync waits until a fault that strikes once has struck.
func (c *cluster) failOneSync(id ids.Node, fault throttle.DiskFault) {
	c.t.Helper()
	c.setDiskFault(id, fault)
	c.WaitUntil(fmt.Sprintf("a sync of node %d fails", id), func(context.Context) error {
		if c.hardware.GetDiskFault(int(id)) != throttle.DiskHealthy {
			return errors.New("the node has not synced")
		}
		return nil
	})
}

// cutPower makes the nodes lose their unsynced writes at the same time, and waits for their death.
func (c *cluster) cutPower(nodes ...ids.Node) {
	c.t.Helper()
	for _, id := range nodes {
		c.hardware.SetPowerCut(int(id), true)
	}
	for _, id := range nodes {
		_ = c.GetNode(id).Signal(syscall.SIGCONT) // fails if the node has died already
		c.WaitUntil(fmt.Sprintf("node %d has lost power", id), func(context.Context) error {
			if c.GetNode(id).IsRunning() {
				return errors.New("it still runs")
			}
			return nil
		})
		c.hardware.SetPowerCut(int(id), false)
	}
}

// saveData kills a node and copies its data. The result kills the node again and rolls its disk back.
func (c *cluster) saveData(id ids.Node) (rollBack func()) {
	c.t.Helper()
	c.Kill(id)
	directory := c.GetNode(id).GetDataDirectory()
	require.NoError(c.t, os.CopyFS(directory+".saved", os.DirFS(directory)))
	return func() {
		c.Wipe(id)
		require.NoError(c.t, os.Rename(directory+".saved", directory))
	}
}

// findFiles returns a node's files whose names end with suffix, in the order of their paths.
func (c *cluster) findFiles(id ids.Node, suffix string) (paths []string) {
	// A running node may remove a directory during the walk.
	_ = filepath.WalkDir(c.GetNode(id).GetDataDirectory(), func(path string, _ fs.DirEntry, _ error) error {
		if strings.HasSuffix(path, suffix) {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func (c *cluster) getFileSize(path string) int64 {
	c.t.Helper()
	info, err := os.Stat(path)
	require.NoError(c.t, err)
	return info.Size()
}

// flipBit changes one bit of a file, in the byte that selectPosition returns.
func (c *cluster) flipBit(path string, selectPosition func(content []byte) int) {
	c.t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(c.t, err)
	if len(content) > 0 {
		content[selectPosition(content)] ^= 0x10
		require.NoError(c.t, os.WriteFile(path, content, 0o600))
	}
}

// findBlockByte returns the first nonzero byte from 30% of a segment on. A zero may be padding, which holds no data.
func findBlockByte(segment []byte) int {
	return len(segment) - len(bytes.TrimLeft(segment[len(segment)*3/10:], "\x00"))
}
