package main

import (
	"fmt"
	"io/fs"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// A fault starts on the given nodes and returns the function that ends it.
type fault func(c *cluster, nodes ...*node) (undo func())

// transientFaults lose nothing that was synced, so any number of nodes may have them at once.
var transientFaults = map[string]fault{
	"kill":         stopWith(syscall.SIGKILL),
	"terminate":    stopWith(syscall.SIGTERM),
	"power-loss":   cutPower,
	"pause":        pauseNodes,
	"partition":    cutLinks(true, true),
	"cut-outbound": cutLinks(true, false),
	"cut-inbound":  cutLinks(false, true),
	"slow-network": delayLinks,
	"slow-disk":    delaySyncs,
	"disk-full":    fillDisks,
	"write-errors": failWrites,
}

func (c *cluster) injectFault(name string, nodes ...*node) (undo func()) {
	recordEnd, end := c.recordFault(name, nodes), transientFaults[name](c, nodes...)
	return func() {
		end()
		recordEnd()
	}
}

// recordFault logs the start of a fault, and returns the function that adds it to the history at its end.
func (c *cluster) recordFault(name string, target any) (recordEnd func()) {
	start := c.history.getTime()
	log.Printf("%v %s %v", start.Round(time.Millisecond), name, target)
	return func() {
		addEvent(c.history, &c.history.Faults, Fault{c.history.endInterval(start), name})
		log.Printf("%v end of %s %v", c.history.getTime().Round(time.Millisecond), name, target)
	}
}

// applyToEach starts a fault on each node, and returns the function that ends it on each.
func applyToEach(nodes []*node, start, end func(*node)) func() {
	for _, n := range nodes {
		start(n)
	}
	return func() {
		for _, n := range nodes {
			end(n)
		}
	}
}

func stopWith(signal syscall.Signal) fault {
	return func(c *cluster, nodes ...*node) func() {
		return applyToEach(nodes, func(n *node) { c.stopNode(n, signal) }, c.startNode)
	}
}

// cutPower slows the syncs first, so that the power fails with writes in the cache.
func cutPower(c *cluster, nodes ...*node) func() {
	restoreSpeed := setSyncDelay(nodes, 30*time.Millisecond)
	time.Sleep(200 * time.Millisecond)
	defer restoreSpeed()
	return applyToEach(nodes, func(n *node) {
		n.mayExit.Store(true)
		cutDisks(n.listDisks(), func() { n.sendSignal(syscall.SIGKILL) })
	}, func(n *node) {
		<-n.exited
		for _, d := range n.listDisks() {
			d.restorePower()
		}
		c.startNode(n)
	})
}

// cutDisks cuts the power of all disks at one time, at which it calls killProcess.
func cutDisks(disks []*disk, killProcess func()) {
	if len(disks) == 0 {
		killProcess()
		return
	}
	disks[0].cutPower(func() { cutDisks(disks[1:], killProcess) })
}

// failWrites fails every write and then reboots the machine, as an operator would after the file system aborts.
func failWrites(c *cluster, nodes ...*node) func() {
	for _, n := range nodes {
		n.mayExit.Store(true)
		n.listDisks()[rand.N(1+len(n.extraDisks))].failsIO.Store(true)
	}
	return func() { cutPower(c, nodes...)() }
}

func pauseNodes(_ *cluster, nodes ...*node) func() {
	return applyToEach(nodes, func(n *node) { n.sendSignal(syscall.SIGSTOP) }, func(n *node) { n.sendSignal(syscall.SIGCONT) })
}

func (c *cluster) visitLinks(inside []*node, visit func(outbound, inbound *link)) {
	for _, n := range inside {
		for _, other := range c.nodes {
			if !slices.Contains(inside, other) {
				visit(n.getLink(other), other.getLink(n))
			}
		}
	}
}

func cutLinks(cutsOutbound, cutsInbound bool) fault {
	return func(c *cluster, nodes ...*node) func() {
		c.visitLinks(nodes, func(outbound, inbound *link) { outbound.isCut.Store(cutsOutbound); inbound.isCut.Store(cutsInbound) })
		return func() { cutLinks(false, false)(c, nodes...) }
	}
}

func delayLinks(c *cluster, nodes ...*node) func() {
	setDelay := func(delay time.Duration) {
		c.visitLinks(nodes, func(outbound, inbound *link) { outbound.delay.Store(int64(delay)); inbound.delay.Store(int64(delay)) })
	}
	setDelay(20*time.Millisecond + rand.N(300*time.Millisecond))
	return func() { setDelay(0) }
}

func setSyncDelay(nodes []*node, delay time.Duration) func() {
	setDelay := func(n *node, delay time.Duration) {
		for _, d := range n.listDisks() {
			d.syncDelay.Store(int64(delay))
		}
	}
	return applyToEach(nodes, func(n *node) { setDelay(n, delay) }, func(n *node) { setDelay(n, 0) })
}

func delaySyncs(_ *cluster, nodes ...*node) func() {
	return setSyncDelay(nodes, 50*time.Millisecond+rand.N(800*time.Millisecond))
}

// fillDisks takes all free space, also from a wiped node that is still initializing its data directory.
func fillDisks(c *cluster, nodes ...*node) func() {
	hasExited := map[*node]bool{}
	return applyToEach(nodes, func(n *node) {
		isInitializing := n.isWiped.Swap(false) && !n.isAnswering("/healthz")
		n.mayExit.Store(isInitializing)
		fillDisk(n, 0)
		hasExited[n] = isInitializing && !c.checkStartOnFullDisk(n)
	}, func(n *node) {
		freeDisk(n)
		if hasExited[n] {
			c.startNode(n)
		}
	})
}

func getFillerPath(n *node) string { return filepath.Join(n.disk.getMountPoint(), "filler") }

func fillDisk(n *node, freeBytes int64) {
	_ = runCommand("fallocate", "-l", "5G", getFillerPath(n)) // Takes all space, then fails with ENOSPC.
	if freeBytes > 0 {
		filler, err := os.Stat(getFillerPath(n))
		mustSucceed(err)
		mustSucceed(os.Truncate(getFillerPath(n), filler.Size()-freeBytes))
	}
}

// freeDisk syncs the removal, which a power loss would otherwise undo.
func freeDisk(n *node) {
	mustSucceed(os.RemoveAll(getFillerPath(n)))
	mustSucceed(runCommand("sync", n.disk.getMountPoint()))
}

// checkStartOnFullDisk requires a starting node that needs a new WAL either to serve and keep running, or to exit
// with code 1 and name the cause. The caller has set mayExit.
func (c *cluster) checkStartOnFullDisk(n *node) (isRunning bool) {
	isDecided := waitUntil(recoveryTimeout, func() bool { return n.processID.Load() == 0 || n.isAnswering("/healthz") })
	c.history.addAssertion(promiseFullStart, fmt.Sprintf("node %v serves or exits", n), true, isDecided)
	if n.processID.Load() != 0 {
		n.mayExit.Store(false)
		return true
	}
	<-n.exited
	n.isWiped.Store(true) // The next start initializes the directory.
	lastLine := c.readLastLogLine(n)
	log.Printf("node %v exited: %s", n, lastLine)
	c.history.addAssertion(promiseFullStart, fmt.Sprintf("exit code of node %v, and whether %q names the cause", n, lastLine),
		[]any{1, true}, []any{n.exitCode, strings.Contains(lastLine, "no space left")})
	return false
}

func (c *cluster) readLastLogLine(n *node) string {
	messages, err := os.ReadFile(c.getLogPath(n))
	mustSucceed(err)
	lines := strings.Split(strings.TrimSpace(string(messages)), "\n")
	return lines[len(lines)-1]
}

// The functions below destroy data, and need a stopped node.

func wipeData(n *node) {
	log.Printf("wipe %v", n)
	n.isWiped.Store(true)
	for _, directory := range n.listDataDirectories() {
		emptyDirectory(directory)
	}
}

func emptyDirectory(directory string) {
	mustSucceed(runCommand("find", directory, "-mindepth", "1", "-delete"))
	mustSucceed(runCommand("sync", "-f", directory))
}

// copyData copies the data directory of a briefly paused or a stopped node to the new directory destination.
func (c *cluster) copyData(n *node, destination string) {
	defer c.injectFault("pause", n)()
	time.Sleep(100 * time.Millisecond)
	mustSucceed(runCommand("cp", "-a", "--sparse=never", n.dataDirectory, destination))
}

// backUpData returns the function that restores a copy of the data directory, as new files or over the existing ones.
func (c *cluster) backUpData(n *node) (restore func()) { return c.backUpDataFor(n, rand.N(2) == 0) }

func (c *cluster) backUpDataFor(n *node, isInPlace bool) (restore func()) {
	backup := filepath.Join(n.disk.directory, "backup")
	c.copyData(n, backup)
	return func() {
		log.Printf("roll back %v, in place: %v", n, isInPlace)
		if !isInPlace {
			mustSucceed(os.RemoveAll(n.dataDirectory))
		}
		mustSucceed(runCommand("cp", "-aT", "--sparse=never", backup, n.dataDirectory))
		mustSucceed(os.RemoveAll(backup))
		mustSucceed(runCommand("sync", "-f", n.dataDirectory))
	}
}

// damageFiles overwrites bytes of, truncates or deletes a share of the files whose path contains pattern.
func damageFiles(n *node, pattern string, share float64) {
	if pattern != ".seg" {
		n.isWiped.Store(true) // After damage to its WAL or identity, the node initializes a new directory.
	}
	mustSucceed(filepath.WalkDir(n.dataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !strings.Contains(strings.TrimPrefix(path, n.dataDirectory), pattern) || rand.Float64() >= share {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil || len(content) == 0 {
			return err
		}
		switch rand.N(6) {
		case 0:
			log.Printf("delete %s", path)
			return os.Remove(path)
		case 1:
			log.Printf("truncate %s", path)
			return os.Truncate(path, int64(rand.N(len(content))))
		}
		log.Printf("flip bits in %s", path)
		for range 3 {
			content[rand.N(len(content))] ^= 1 << rand.N(8)
		}
		return os.WriteFile(path, content, 0o600)
	}))
	mustSucceed(runCommand("sync", "-f", n.dataDirectory))
}
