package main

import (
	"bytes"
	"fmt"
	"io/fs"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const reusedBytesMetric = "pacelog_reused_bytes_total"

// reuseQuarantinedSegments makes a node quarantine its data, part of which may be damaged or compacted differently
// by now. It must reuse segments, and crashes while it does.
func reuseQuarantinedSegments(c *cluster, deadline time.Time) {
	const minReusedBytes = 20 << 20 // A fifth of the backlog.
	flood := c.createFloodTopic(3)
	defer flood.finishFlood()
	flood.appendBacklog()
	c.waitUntilHealthy()
	repeatRound(func(c *cluster) {
		n, previousBytes := c.pickNode(), c.reusedBytes.Load()
		restart := c.damageRecentWrites(n)
		if rand.N(2) == 0 {
			damageFiles(n, ".seg", 0.3)
		}
		sleepRandomly(12 * time.Second)
		restoreSpeed := setSyncDelay([]*node{n}, 20*time.Millisecond) // Lengthens the reuse.
		restart()
		crashBytes := rand.N[int64](minReusedBytes)
		waitUntil(recoveryTimeout, func() bool { return c.reusedBytes.Load()-previousBytes > crashBytes })
		c.injectFault(pickCrashName(), n)()
		restoreSpeed()
		injectOverlappingFaults(c)
		c.waitUntilRepaired()
		reusedBytes := c.reusedBytes.Load() - previousBytes
		subject := fmt.Sprintf("node %v has reused %d bytes", n, reusedBytes)
		log.Print(subject)
		c.history.addAssertion(promiseReuse, subject, true, reusedBytes >= minReusedBytes)
	})(c, deadline)
}

// damageRecentWrites kills nodes, and damages another recent write in the WAL of each.
func (c *cluster) damageRecentWrites(nodes ...*node) (restart func()) {
	const windowLength = 400 * time.Millisecond
	start := c.history.getTime()
	time.Sleep(time.Duration(2*len(nodes)+1) * windowLength)
	restart = c.injectFault("kill", nodes...)
	for index, n := range nodes {
		windowStart := start + time.Duration(2*index)*windowLength
		isDamaged := damageWALValue(n, c.listNamedValues(windowStart))
		c.history.addAssertion(promiseRecovery, fmt.Sprintf("the WAL of node %v holds a recent value", n), true, isDamaged)
	}
	return restart
}

// listNamedValues returns the first incompressible values that were sent after start and acknowledged.
func (c *cluster) listNamedValues(start time.Duration) (values [][]byte) {
	c.history.mutex.Lock()
	defer c.history.mutex.Unlock()
	for _, attempt := range c.history.Appends {
		if attempt.Start >= start && attempt.Outcome == outcomeAcknowledged && strings.HasPrefix(attempt.Client, "named") && len(values) < 200 {
			values = append(values, []byte(buildValue(attempt.Records[0].ID)))
		}
	}
	return values
}

// readFiles returns the content by path of a node's files whose path contains pattern. It skips those that a running
// node has just deleted.
func readFiles(n *node, pattern string) map[string][]byte {
	contents := map[string][]byte{}
	mustSucceed(filepath.WalkDir(n.dataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && strings.Contains(strings.TrimPrefix(path, n.dataDirectory), pattern) {
			contents[path], err = os.ReadFile(path)
		}
		if os.IsNotExist(err) {
			return nil
		}
		return err
	}))
	return contents
}

// damageWALValue flips a bit in the first of values that a WAL file holds.
func damageWALValue(n *node, values [][]byte) (isDamaged bool) {
	n.isWiped.Store(true)
	contents := readFiles(n, "/wal/")
	return slices.ContainsFunc(values, func(value []byte) (isFound bool) {
		for path, content := range contents {
			if position := bytes.LastIndex(content, value[:32]); position >= 0 {
				log.Printf("flip a bit at %d of %s", position, path)
				content[position] ^= 1
				mustSucceed(os.WriteFile(path, content, 0o600))
				mustSucceed(runCommand("sync", path))
				isFound = true
			}
		}
		return isFound
	})
}

// salvageAllWALs damages the WAL of each of three nodes, and recovers the groups from the quarantined data. Each
// append is intact in two WALs, so none may be lost.
func salvageAllWALs(c *cluster) {
	c.damageRecentWrites(c.shuffleNodes()...)()
	c.recoverGroups(c.pickNode(), nil)
	injectOverlappingFaults(c)
}

// repairAfter waits for the repair that a round leaves unfinished.
func repairAfter(runRound func(*cluster)) func(*cluster) {
	return func(c *cluster) {
		runRound(c)
		c.waitUntilRepaired()
	}
}
