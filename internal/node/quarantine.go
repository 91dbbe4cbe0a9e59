package node

import (
	"errors"
	"io/fs"
	"path"
	"time"

	"pacelog/internal/ids"
)

const quarantineInterval = 5 * time.Second

// listQuarantined returns the directories of this cluster's earlier incarnations. It blocks. A directory
// without a valid identity counts: an interrupted creation or deletion leaves one.
func (n *Node) listQuarantined(current identity) (quarantined []string, err error) {
	directories, err := n.listIncarnationDirectories()
	for _, directory := range directories {
		stored, readErr := n.readIdentity(directory)
		if readErr != nil && !isMissingOrDamaged(readErr) {
			err = readErr
		} else if directory != n.getIncarnationDirectory(current.Incarnation) && (stored.Cluster == current.Cluster || stored.Cluster == 0) {
			quarantined = append(quarantined, directory)
		}
	}
	return quarantined, err
}

// listStores returns the names of the stores in an incarnation's directory. It blocks.
func (n *Node) listStores(directory string) ([]string, error) {
	names, err := n.fs.List(path.Join(directory, storesName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil // its deletion has begun
	}
	return names, err
}

// tickQuarantine deletes quarantined data group by group, once a majority holds the group without it.
func (n *Node) tickQuarantine() {
	m := &n.maintenance
	if m.isQuarantineEmpty || m.isQuarantineListed || len(m.deletedTrees) > 0 || !n.isDue(quarantineInterval, 0) || !n.isCatalogFresh() {
		return
	}
	m.isQuarantineListed = true
	current := n.identity
	var directories []string
	stores := map[string][]string{}
	var err error
	n.loop.Go(func() {
		directories, err = n.listQuarantined(current)
		for _, directory := range directories {
			names, listErr := n.listStores(directory)
			stores[directory], err = names, errors.Join(err, listErr)
		}
	}, func() {
		if m.isQuarantineListed, m.isQuarantineEmpty = false, len(directories) == 0 && err == nil; m.isQuarantineEmpty {
			n.deleteOrphanedStores()
		}
		if err != nil {
			n.logger.Warn("could not list quarantined data; will retry", "error", err)
			return
		}
		for _, directory := range directories {
			if len(stores[directory]) == 0 && n.areAllGroupsHeld() {
				n.deleteTree(path.Join(directory, walDirectoryName))
				n.deleteTree(directory)
			}
			for _, name := range stores[directory] {
				if id, _, isStore := parseStoreName(name); isStore && n.isHeldByMajority(id) {
					n.deleteTree(path.Join(directory, storesName, name))
				}
			}
		}
	})
}

func (n *Node) isHeldByMajority(id ids.Group) bool {
	view := n.GetGroupView(id)
	return n.catalog.Load().IsDeleted(id) || view.Leader != ids.NoNode && len(view.InStep) > len(view.Voters)/2
}

// areAllGroupsHeld reports that no group can need a quarantined WAL, which holds the newest entries of all.
func (n *Node) areAllGroupsHeld() bool {
	for id := range n.catalog.Load().Groups {
		if !n.isHeldByMajority(id) {
			return false
		}
	}
	return true
}

// deleteOrphanedStores deletes the stores of replicas that were removed just before the last stop. It runs
// only once the quarantine is empty: an interrupted recovery leaves its source's store without a replica too.
func (n *Node) deleteOrphanedStores() {
	directory := n.getStoresDirectory()
	var names []string
	var err error
	n.loop.Go(func() { names, err = n.fs.List(directory) }, func() {
		if n.isStopped {
			return // its list of replicas is empty
		}
		if err != nil {
			n.loop.After(deletionRetryDelay, n.deleteOrphanedStores)
			return
		}
		isLive := map[string]bool{}
		for _, g := range n.groupList {
			isLive[formatStoreName(g.id, g.storeID)] = true
		}
		n.afterSync(func() {
			for _, name := range names {
				if !isLive[name] {
					n.deleteTree(path.Join(directory, name))
				}
			}
		})
	})
}
