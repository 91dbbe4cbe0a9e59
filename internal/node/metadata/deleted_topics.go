package metadata

import (
	"fmt"
	"slices"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/rpc"
)

// purgeInterval lets the local catalog show a purge before the next one is decided.
const purgeInterval = 2 * time.Second

// sealGroups precedes the confirmation of a deletion that keeps its groups. It commits the hidden topic's settings in each
// group's log, so that a leader with any older catalog refuses clients too.
func (d *topicDeletion) sealGroups(deadline time.Duration, done func(unconfirmedError)) {
	s, catalog := d.service, d.service.GetCatalog()
	unconfirmed := unconfirmedError(fmt.Sprintf("topic %q is deleted, but not every one of its groups has confirmed that; its name stays reserved, "+
		"and those groups may acknowledge appends until they have a leader that this node can reach, or until pacelog topic purge", d.Name))
	switch {
	case !d.IsUndoable || catalog.IsDeleted(d.Group):
		done("")
	case catalog.IsHiddenGroup(d.Group):
		distribution := &settingsDistribution{service: s, catalog: catalog, version: s.GetCatalogVersion(), unconfirmed: map[ids.Group]bool{}, deadline: deadline}
		for _, id := range catalog.Topics[catalog.Groups[d.Group].Topic].Groups {
			distribution.unconfirmed[id] = true
		}
		distribution.done = func(err error) {
			if err != nil {
				done(unconfirmed)
				return
			}
			d.isSealed = !s.GetCatalog().IsDeleted(d.Group) // a purge ends the distribution early
			done("")
		}
		distribution.runRound()
	case s.IsStopped() || s.Now() >= deadline:
		done(unconfirmed)
	default: // The local catalog does not show the deletion yet.
		s.Loop.After(propagationRetryDelay, func() { d.sealGroups(deadline, done) })
	}
}

// purgeIfDiskIsLow gives up the oldest deleted topic that takes space on this node, before appends are refused. A purge by
// any node removes replicas here, after which Disk.IsLow needs new measurements.
func (s *Service) purgeIfDiskIsLow() {
	if s.isPurging || !s.Disk.IsLow() {
		return
	}
	for _, topic := range s.GetCatalog().ListDeletedTopics() {
		if !slices.ContainsFunc(topic.Groups, func(id ids.Group) bool { return s.Groups.FindGroup(id) != nil }) {
			continue
		}
		s.isPurging = true
		command := controller.Command{PurgeTopic: &controller.DeletedTopic{Name: topic.GetPublicName(), ID: topic.ID}}
		s.executeCommand(rpc.EncodeJSON(command), s.Now()+commandTimeout, func(err error) {
			if s.isPurging = false; err == nil {
				s.Logger.Warn("purged a deleted topic early because the disk is nearly full", "topic", topic.GetPublicName())
			}
		})
		return
	}
}
