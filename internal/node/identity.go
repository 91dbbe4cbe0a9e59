package node

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/wal"
	"pacelog/internal/transport"
	"pacelog/internal/version"
)

// A data directory holds the identity file and one directory per incarnation, each with a copy of the
// identity, a marker, a WAL and the groups' stores. Every incarnation but the identity's is quarantined, so replacing
// that one file quarantines atomically.
const (
	identityFileName  = "identity"
	incarnationPrefix = "data-"
	walDirectoryName  = "wal"
	storesName        = "groups"
	// firstMarkerFormat is the format from which a missing marker means that the directory is a copy.
	firstMarkerFormat = 2
)

// founding is how a cluster began. Every node keeps it, to pass on to nodes that have no cluster yet.
type founding struct {
	Cluster  ids.Cluster          `json:"cluster,string"`
	Founders []controller.Founder `json:"founders"`
	Seeds    []controller.Node    `json:"seeds"`
}

type identity struct {
	// Format is the cluster version. It rises before anything is written that an older build cannot read.
	Format      version.Cluster `json:"format"`
	Node        ids.Node        `json:"node"`
	Incarnation ids.Incarnation `json:"incarnation,string"`
	founding
	// ResetCause is set when the incarnation must be replaced at the next start.
	ResetCause string `json:"reset_cause,omitempty"`
}

func (n *Node) getIncarnationDirectory(incarnation ids.Incarnation) string {
	return path.Join(n.config.DataDirectory, fmt.Sprintf("%s%016x", incarnationPrefix, uint64(incarnation)))
}

func (n *Node) listIncarnationDirectories() ([]string, error) {
	names, err := n.fs.List(n.config.DataDirectory)
	var directories []string
	for _, name := range names {
		if strings.HasPrefix(name, incarnationPrefix) {
			directories = append(directories, path.Join(n.config.DataDirectory, name))
		}
	}
	return directories, err
}

func (n *Node) readIdentity(directory string) (identity, error) {
	var stored identity
	content, err := vfs.ReadSmallFile(n.fs, path.Join(directory, identityFileName))
	if err != nil {
		return stored, err
	}
	// A newer format may have changed the other fields, so it explains a decoding error.
	if err = json.Unmarshal(content, &stored); stored.Format > n.getMaxClusterVersion() {
		err = fmt.Errorf("%w: version %d, supported %d; run the newer build again", vfs.ErrNewerFormat, stored.Format, n.getMaxClusterVersion())
	}
	return stored, err
}

func (n *Node) writeIdentity(stored identity) error {
	content, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	if err := vfs.WriteSmallFile(n.fs, path.Join(n.getIncarnationDirectory(stored.Incarnation), identityFileName), content); err != nil {
		return err
	}
	return vfs.WriteSmallFile(n.fs, path.Join(n.config.DataDirectory, identityFileName), content)
}

type identityUpdate struct {
	change func(*identity)
	done   func(error)
}

// updateIdentity changes the identity file, one update at a time. The node acts on a change once it is durable.
func (n *Node) updateIdentity(change func(*identity), done func(error)) {
	n.identityUpdates = append(n.identityUpdates, identityUpdate{change, done})
	if len(n.identityUpdates) == 1 {
		n.startIdentityUpdate()
	}
}

func (n *Node) startIdentityUpdate() {
	update, stored := n.identityUpdates[0], n.identity
	update.change(&stored)
	var err error
	n.loop.Go(func() { err = n.writeIdentity(stored) }, func() {
		if err == nil {
			n.identity = stored
			n.publishIdentity()
		}
		n.identityUpdates = n.identityUpdates[1:]
		if len(n.identityUpdates) > 0 {
			n.startIdentityUpdate()
		}
		update.done(err)
		n.finishStop()
	})
}

func (n *Node) publishIdentity() {
	n.cluster.Store(uint64(n.identity.Cluster))
	n.version.current.Store(int64(n.identity.Format))
	if n.networkStartTime != 0 {
		n.configureNetwork()
	}
}

func (n *Node) configureNetwork() {
	n.network.SetCluster(transport.Cluster{ID: n.getExpectedCluster(), Version: n.identity.Format})
}

// getExpectedCluster returns 0 if the node may join any cluster.
func (n *Node) getExpectedCluster() ids.Cluster { return cmp.Or(n.identity.Cluster, n.config.Cluster) }

func (n *Node) isForeignCluster(cluster ids.Cluster) bool {
	expected := n.getExpectedCluster()
	return cluster != 0 && expected != 0 && cluster != expected
}

func isMissingOrDamaged(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, vfs.ErrDamaged)
}

// loadIdentity returns the stored identity. If there is none that can be trusted, ResetCause says why.
func (n *Node) loadIdentity() (identity, error) {
	stored, err := n.readIdentity(n.config.DataDirectory)
	if !isMissingOrDamaged(err) {
		return stored, err
	}
	directories, err := n.listIncarnationDirectories()
	for _, directory := range directories {
		if copied, err := n.readIdentity(directory); errors.Is(err, vfs.ErrNewerFormat) {
			return copied, err
		} else if err == nil && copied.Cluster != 0 {
			copied.ResetCause = "the identity file is missing or damaged"
			return copied, nil
		}
	}
	return identity{Node: n.config.ID}, err
}

// recoverDataDirectory loads the identity and replays the WAL, or starts a new incarnation.
func (n *Node) recoverDataDirectory() error {
	var err error
	if n.identity, err = n.loadIdentity(); err != nil {
		return fmt.Errorf("read data directory %s: %w", n.config.DataDirectory, err)
	}
	if n.identity.Node != n.config.ID {
		return fmt.Errorf("data directory %s belongs to node %d, not node %d", n.config.DataDirectory, n.identity.Node, n.config.ID)
	}
	if n.config.Cluster != 0 && n.identity.Cluster != 0 && n.identity.Cluster != n.config.Cluster {
		return fmt.Errorf("data directory %s belongs to cluster %016x, not to cluster-id %016x",
			n.config.DataDirectory, uint64(n.identity.Cluster), uint64(n.config.Cluster))
	}
	if n.identity.Incarnation != 0 && n.identity.ResetCause == "" {
		// The previous process may have replaced the identity file, and ended before it synced the directory.
		if err := n.fs.SyncDirectory(n.config.DataDirectory); err != nil {
			return fmt.Errorf("sync data directory %s: %w", n.config.DataDirectory, err)
		}
		if err = n.replayWAL(); err == nil {
			return n.upgradeFormat()
		} else if !errors.Is(err, vfs.ErrDamaged) {
			return err
		}
		n.identity.ResetCause = err.Error()
	}
	if n.identity.ResetCause != "" {
		n.logger.Warn("quarantining this node's data; its replicas will be rebuilt from their groups", "cause", n.identity.ResetCause)
	}
	n.identity.Incarnation, n.identity.ResetCause = ids.Incarnation(n.random.Uint64()|1), ""
	n.identity.Format = max(n.identity.Format, version.OldestCluster)
	if err := n.createIncarnation(); err != nil {
		return fmt.Errorf("initialize data directory %s: %w", n.config.DataDirectory, err)
	}
	return n.replayWAL()
}

// upgradeFormat makes older builds refuse the directory, before the WAL gets a record that they cannot replay.
func (n *Node) upgradeFormat() error {
	if n.identity.Format >= version.OldestCluster {
		return nil
	}
	n.identity.Format = version.OldestCluster
	if err := n.writeIdentity(n.identity); err != nil {
		return errors.Join(fmt.Errorf("upgrade data directory %s to format %d: %w", n.config.DataDirectory, n.identity.Format, err), n.wal.log.Close())
	}
	return nil
}

// removeUnfinishedIncarnations deletes what failed or interrupted calls of createIncarnation left. Each holds a
// preallocated WAL, so a node that restarts on a nearly full disk would otherwise fill it for good.
func (n *Node) removeUnfinishedIncarnations() error {
	directories, err := n.listIncarnationDirectories()
	for _, directory := range directories {
		_, identityErr := n.readIdentity(directory)
		stores, storesErr := n.fs.List(path.Join(directory, storesName))
		isUnfinished := errors.Is(identityErr, fs.ErrNotExist) && len(stores) == 0 && (storesErr == nil || errors.Is(storesErr, fs.ErrNotExist))
		for isGone := !isUnfinished; !isGone && err == nil; {
			isGone, err = vfs.RemoveOneFile(n.fs, directory)
		}
	}
	return err
}

func (n *Node) createIncarnation() error {
	if err := n.removeUnfinishedIncarnations(); err != nil {
		return err
	}
	directory := n.getIncarnationDirectory(n.identity.Incarnation)
	for _, created := range []string{directory, path.Join(directory, storesName)} {
		if err := errors.Join(n.fs.MakeDirectory(created), n.fs.SyncDirectory(path.Dir(created))); err != nil {
			return err
		}
	}
	if err := wal.Create(n.fs, path.Join(directory, walDirectoryName), n.limits.walGeometry); err != nil {
		// Otherwise each attempt on a nearly full disk would keep the space that the next one needs.
		for isGone, removeErr := false, error(nil); !isGone && removeErr == nil; {
			isGone, removeErr = vfs.RemoveOneFile(n.fs, directory)
		}
		return err
	}
	if _, err := n.createMarker(directory, false); err != nil {
		return err
	}
	return n.writeIdentity(n.identity)
}

// resetIncarnation stops the node at once and has the next start quarantine its data.
func (n *Node) resetIncarnation(cause string) {
	n.logger.Error("this node's disk has lost confirmed writes", "cause", cause)
	n.halt()
	n.updateIdentity(func(stored *identity) { stored.ResetCause = cause }, func(err error) {
		if n.err = ErrRestart; err != nil {
			n.err = fmt.Errorf("quarantine data directory %s: %w", n.config.DataDirectory, err)
		}
		close(n.failed)
	})
}
