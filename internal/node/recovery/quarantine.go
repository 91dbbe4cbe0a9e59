package recovery

import (
	"errors"
	"maps"
	"path"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/access"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/group"
	"pacelog/internal/node/rpc"
	"pacelog/internal/node/stores"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

const (
	// QuarantineInterval is how often quarantined data is considered for deletion.
	QuarantineInterval      = 5 * time.Second
	methodConfirmMajorities = "node.confirm-majorities"
)

// TickQuarantine deletes quarantined data group by group, once a majority holds the group without it.
func (s *Service) TickQuarantine() {
	s.tickDisplaced()
	if s.isQuarantineEmpty || s.isQuarantineListed || len(s.Stores.ListPendingDeletions()) > 0 ||
		!s.IsDue(QuarantineInterval, 0) || !s.Metadata.IsCatalogCaughtUp() {
		return
	}
	s.isQuarantineListed = true
	current := s.Directory.GetIdentity()
	var directories []string
	stores := map[string][]string{}
	var err error
	s.Loop.Go(func() {
		directories, err = s.Directory.ListQuarantined(current)
		for _, directory := range directories {
			names, listErr := s.Directory.ListStores(directory)
			stores[directory], err = names, errors.Join(err, listErr)
		}
	}, func() {
		if err != nil {
			s.Logger.Warn("could not list quarantined data; will retry", "error", err)
		}
		if len(directories) == 0 || err != nil {
			s.isQuarantineListed, s.isQuarantineEmpty = false, err == nil
			if s.isQuarantineEmpty {
				s.deleteOrphanedStores()
			}
			return
		}
		s.confirmMajorities(s.Metadata.GetCatalog().GetGroupIDs(), func(isHeld map[ids.Group]bool) {
			s.isQuarantineListed = false
			// A store that was moved out of one quarantine still refers to its WAL, and may be in another by now.
			isWALNeeded := len(s.recoveringGroups) > 0 || s.Deferral.MayNeedQuarantinedWAL() ||
				slices.ContainsFunc(directories, func(directory string) bool { return len(stores[directory]) > 0 })
			for _, directory := range directories {
				s.deleteQuarantined(directory, stores[directory], isHeld, isWALNeeded)
			}
		})
	})
}

// deleteQuarantined deletes the stores of the groups in isHeld, and the rest of directory once no store needs it.
func (s *Service) deleteQuarantined(directory string, storeNames []string, isHeld map[ids.Group]bool, isWALNeeded bool) {
	if s.IsStopped() {
		return
	}
	if !isWALNeeded && s.areAllGroupsHeld(isHeld) {
		s.Stores.DeleteTree(path.Join(directory, datadir.WALDirectoryName))
		s.Stores.DeleteTree(directory)
	}
	for _, name := range storeNames {
		store := path.Join(directory, datadir.StoresName, name)
		if id, _, isStore := datadir.ParseStoreName(name); isStore &&
			(isHeld[id] || s.Metadata.GetCatalog().IsDeleted(id)) && !s.Reuse.PostponeDeletion(store) {
			s.Stores.DeleteTree(store)
		}
	}
}

// areAllGroupsHeld reports that no group can need a quarantined WAL, which holds the newest entries of all.
func (s *Service) areAllGroupsHeld(isHeld map[ids.Group]bool) bool {
	for id := range s.Metadata.GetCatalog().Groups {
		if !isHeld[id] {
			return false
		}
	}
	return true
}

// ConfirmMajority tells whether a majority holds the group without any quarantined data.
func (s *Service) ConfirmMajority(id ids.Group, done func(isHeld bool)) {
	s.confirmMajorities([]ids.Group{id}, func(isHeld map[ids.Group]bool) { done(isHeld[id]) })
}

// confirmMajorities asks the leaders of groupIDs whether a majority durably holds everything. The announced in-step
// set cannot tell: it is Kafka's ISR, which always has the leader and keeps a replica that has just fallen behind.
func (s *Service) confirmMajorities(groupIDs []ids.Group, done func(isHeld map[ids.Group]bool)) {
	groupsByLeader, isHeld := map[ids.Node][]ids.Group{}, map[ids.Group]bool{}
	for _, id := range groupIDs {
		leader := s.Routes.GetGroupView(id).Leader // a call to ids.NoNode fails at once
		groupsByLeader[leader] = append(groupsByLeader[leader], id)
	}
	openCount := len(groupsByLeader)
	for _, leader := range slices.Sorted(maps.Keys(groupsByLeader)) {
		groups := groupsByLeader[leader]
		s.Calls.StartCall(leader, transport.Control, methodConfirmMajorities, access.EncodeGroupIDs(groups),
			QuarantineInterval, func(result rpc.Result) {
				reply := wire.Reader{Buffer: result.Payload}
				for _, id := range groups {
					isHeld[id] = reply.GetBool() // false without an answer
				}
				openCount--
				if openCount == 0 {
					s.excludeUncompared(groupIDs, isHeld)
					done(isHeld)
				}
			})
	}
}

func (s *Service) serveMajorityConfirmations(payload []byte, reply func([]byte)) {
	s.Access.ConfirmLedGroups(payload, func(g *group.Group) bool { return g.IsLogHeldByMajority() }, reply)
}

// deleteOrphanedStores deletes the stores of replicas that were removed just before the last stop. It runs
// only once the quarantine is empty, and deletes nothing beside fenced data: an interrupted recovery leaves its source's
// store without a replica too.
func (s *Service) deleteOrphanedStores() {
	directory := s.Directory.GetStoresDirectory()
	// A replica that is displaced during the listing is in neither list.
	isLive := map[string]bool{}
	addLiveStores := func() {
		for _, g := range s.Groups.ListGroups() {
			isLive[datadir.FormatStoreName(g.ID, g.StoreID)] = true
		}
	}
	addLiveStores()
	var names, displacedNames, fencedPaths []string
	var err error
	s.Loop.Go(func() {
		if names, err = s.FS.List(directory); err == nil {
			displacedNames, err = s.listDisplacedNames()
		}
		if err == nil {
			fencedPaths, err = s.listFencedPaths(datadir.Identity{})
		}
	}, func() {
		if s.IsStopped() {
			return // its list of replicas is empty
		}
		if err != nil {
			s.Loop.After(stores.DeletionRetryDelay, s.deleteOrphanedStores)
			return
		}
		addLiveStores()
		s.WAL.AfterSync(func() {
			for _, name := range names {
				switch {
				case isLive[name]:
				case slices.Contains(displacedNames, name):
					s.moveDisplacedStore(name)
				case len(fencedPaths) == 0:
					s.Stores.DeleteTree(path.Join(directory, name))
				}
			}
		})
	})
}
