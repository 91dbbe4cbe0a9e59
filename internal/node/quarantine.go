package node

import (
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

const (
	quarantineInterval = 5 * time.Second
	// A leader of version 0.2.0 refuses methodConfirmMajorities, so the quarantine stays until it is upgraded.
	methodConfirmMajorities = "node.confirm-majorities"
)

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
		if err != nil {
			n.logger.Warn("could not list quarantined data; will retry", "error", err)
		}
		if len(directories) == 0 || err != nil {
			if m.isQuarantineListed, m.isQuarantineEmpty = false, err == nil; m.isQuarantineEmpty {
				n.deleteOrphanedStores()
			}
			return
		}
		n.confirmMajorities(func(isHeld map[ids.Group]bool) {
			m.isQuarantineListed = false
			for _, directory := range directories {
				n.deleteQuarantined(directory, stores[directory], isHeld)
			}
		})
	})
}

// deleteQuarantined deletes the stores of the groups in isHeld, and the rest of directory once it has no store.
func (n *Node) deleteQuarantined(directory string, storeNames []string, isHeld map[ids.Group]bool) {
	if n.isStopped {
		return
	}
	if len(storeNames) == 0 && n.areAllGroupsHeld(isHeld) {
		n.deleteTree(path.Join(directory, walDirectoryName))
		n.deleteTree(directory)
	}
	for _, name := range storeNames {
		if id, _, isStore := parseStoreName(name); isStore && (isHeld[id] || n.catalog.Load().IsDeleted(id)) {
			n.deleteTree(path.Join(directory, storesName, name))
		}
	}
}

// areAllGroupsHeld reports that no group can need a quarantined WAL, which holds the newest entries of all.
func (n *Node) areAllGroupsHeld(isHeld map[ids.Group]bool) bool {
	for id := range n.catalog.Load().Groups {
		if !isHeld[id] {
			return false
		}
	}
	return true
}

// confirmMajorities asks the leaders of all groups whether a majority durably holds everything. The announced in-step
// set cannot tell: it is Kafka's ISR, which always has the leader and keeps a replica that has just fallen behind.
func (n *Node) confirmMajorities(done func(isHeld map[ids.Group]bool)) {
	groupsByLeader, isHeld := map[ids.Node][]ids.Group{}, map[ids.Group]bool{}
	for _, id := range n.catalog.Load().GetGroupIDs() {
		leader := n.GetGroupView(id).Leader // a call to ids.NoNode fails at once
		groupsByLeader[leader] = append(groupsByLeader[leader], id)
	}
	openCount := len(groupsByLeader)
	for _, leader := range slices.Sorted(maps.Keys(groupsByLeader)) {
		groups := groupsByLeader[leader]
		n.call(leader, transport.Control, methodConfirmMajorities, encodeGroupIDs(groups), quarantineInterval, func(result CallResult) {
			reply := wire.Reader{Buffer: result.Payload}
			for _, id := range groups {
				isHeld[id] = reply.GetBool() // false without an answer
			}
			if openCount--; openCount == 0 {
				done(isHeld)
			}
		})
	}
}

func (n *Node) serveMajorityConfirmations(payload []byte, reply func([]byte)) {
	n.confirmLedGroups(payload, func(g *group) bool { return g.IsLogHeldByMajority() }, reply)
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
