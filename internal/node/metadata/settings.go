package metadata

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/rpc"
	"pacelog/internal/replica"
	"pacelog/internal/transport"
)

const methodStoreSettings = "node.store-settings"

// settingsUpdate asks a node to store settings in the groups that it leads.
type settingsUpdate struct {
	Version  replica.Version        `json:"version"`
	Settings group.DeletionSettings `json:"settings"`
	Groups   []ids.Group            `json:"groups"`
	// GroupCount, unless 0, is committed too. The groups then confirm their topic to no node that knows fewer.
	GroupCount int `json:"group_count,omitempty"`
	// AwaitsCompaction also requires that the passes by the previous settings have ended.
	AwaitsCompaction bool `json:"awaits_compaction,omitempty"`
	// RequiresLeader keeps a former leader from confirming AwaitsCompaction. Earlier releases omit it, and ask followers too.
	RequiresLeader bool `json:"requires_leader,omitempty"`
	// SetNames are the settings that the command names. Their new values replace those that a recovery has lost.
	SetNames []string `json:"set_names,omitempty"`
	// UnversionedNames replaces SetNames for a topic's change without a version. A lost value that deletes less stays.
	UnversionedNames []string `json:"unversioned_names,omitempty"`
}

// settingsRefusal answers a settingsUpdate if Group has stored it, but keeps the lost value of one of its UnversionedNames.
type settingsRefusal struct {
	Group       ids.Group `json:"group"`
	LostSetting string    `json:"lost_setting"`
}

// handleSettingsUpdate replies with the groups that have committed the update or a newer one, or with a settingsRefusal.
func (s *Service) handleSettingsUpdate(payload []byte, reply func([]byte)) {
	var update settingsUpdate
	var confirmed []ids.Group
	if err := json.Unmarshal(payload, &update); err != nil {
		reply(nil)
		return
	}
	groupCount := replica.Version{Generation: update.Version.Generation, Number: int64(update.GroupCount)}
	for _, id := range update.Groups {
		switch g := s.Groups.FindGroup(id); {
		case g == nil:
		case update.GroupCount != 0 && g.GetState().GroupCount.IsBefore(groupCount):
			g.ProposeGroupCount(groupCount)
		case !g.GetState().Settings.Version.IsBefore(update.Version):
			if index := slices.IndexFunc(update.UnversionedNames, g.HasLostSetting); index >= 0 {
				reply(rpc.EncodeJSON(settingsRefusal{id, update.UnversionedNames[index]}))
				return
			}
			if (!update.RequiresLeader || g.IsEstablishedLeader()) && (!update.AwaitsCompaction || s.Compactor.HasFinishedPreviousPasses(g)) {
				confirmed = append(confirmed, id)
			}
		case g.CanPropose():
			settings := g.BuildStoredSettings(update.Settings, update.Version.Generation, update.SetNames)
			g.ProposeSettings(replica.Settings{Version: update.Version, Data: string(rpc.EncodeJSON(settings))})
		}
	}
	reply(rpc.EncodeJSON(confirmed))
}

// settingsDistribution brings one version of the catalog to the groups that a command affects.
type settingsDistribution struct {
	service     *Service
	catalog     *controller.Catalog
	version     replica.Version
	unconfirmed map[ids.Group]bool
	deadline    time.Duration
	done        func(error)

	awaitsCompaction bool // the groups have stored the settings
	setsGroupCount   bool
	setNames         []string
	unversionedNames []string
	refusal          settingsRefusal
}

// distributeSettings completes a committed command that the local catalog reflects.
func (s *Service) distributeSettings(command *controller.Command, deadline time.Duration, done func(error)) {
	s.startDistribution(command, min(deadline, s.Now()+propagationTimeout), false, func(err error) {
		if err != nil || command.AlterTopic == nil || !command.SetsDeletionRules() {
			done(err)
			return
		}
		s.startDistribution(command, deadline, true, done)
	})
}

func (s *Service) startDistribution(command *controller.Command, deadline time.Duration, awaitsCompaction bool, done func(error)) {
	d := &settingsDistribution{s, s.GetCatalog(), s.GetCatalogVersion(), map[ids.Group]bool{}, deadline, done, awaitsCompaction, command.SetsGroupCount(), command.ListSettingNames(), nil, settingsRefusal{}}
	// The metadata leader has compared the new values with the catalog's, but only the groups know the lost ones. The
	// refusal waits until all groups have stored the update.
	if command.KeepsRecords && command.AlterTopic != nil {
		if d.setNames = nil; awaitsCompaction {
			d.unversionedNames = command.ListSettingNames()
		}
	}
	names := []string{command.GetTopicName()}
	if command.AlterTopic == nil {
		names = slices.Sorted(maps.Keys(d.catalog.Topics))
	}
	for _, name := range names {
		if topic := d.catalog.Topics[name]; topic != nil {
			groups, counts := topic.Groups, topic.PreviousGroupCounts
			if !command.SetsDeletionRules() { // only a group of an older catalog can confirm an older count
				groups = groups[:slices.Max(append([]int{0}, counts...))]
			}
			for _, id := range groups {
				d.unconfirmed[id] = true
			}
		}
	}
	d.runRound()
}

// settingsDestination is the receiver of one settingsUpdate.
type settingsDestination struct {
	node  ids.Node
	topic string
}

func (d *settingsDistribution) runRound() {
	s := d.service
	groups := slices.DeleteFunc(slices.Sorted(maps.Keys(d.unconfirmed)), s.GetCatalog().IsDeleted)
	if len(groups) == 0 {
		d.done(nil)
		return
	}
	if d.refusal.LostSetting != "" {
		cause := unconfirmedError(fmt.Sprintf("the catalog has the new settings, but %s keeps more records by a value of %s that a recovery of the metadata group has lost",
			d.catalog.Groups[d.refusal.Group].GetName(), d.refusal.LostSetting))
		d.done(fmt.Errorf("%w; %w", cause, nodeerr.ErrLostSetting))
		return
	}
	if d.awaitsCompaction && s.Now() >= d.deadline {
		d.done(unconfirmedError(fmt.Sprintf("the settings are changed, but %s has not finished a compaction by the previous ones (unconfirmed groups: %d); "+
			"repeat the command to wait for it", d.catalog.Groups[groups[0]].GetName(), len(groups))))
		return
	}
	if s.IsStopped() || s.Now() >= d.deadline {
		d.done(unconfirmedError(fmt.Sprintf("the settings are changed, but %s has not stored them and may still delete by the previous ones (unconfirmed groups: %d); "+
			"repeat the command once each group has a leader", d.catalog.Groups[groups[0]].GetName(), len(groups))))
		return
	}
	var destinations []settingsDestination
	groupsByDestination := map[settingsDestination][]ids.Group{}
	for _, id := range groups {
		to := settingsDestination{s.Indirect.GetClientGroupView(id).Leader, d.catalog.Groups[id].Topic}
		if groupsByDestination[to] == nil {
			destinations = append(destinations, to)
		}
		groupsByDestination[to] = append(groupsByDestination[to], id)
	}
	openCount, timeout := len(destinations), min(propagationCallTimeout, d.deadline-s.Now())
	for _, to := range destinations {
		topic := d.catalog.Topics[to.topic]
		update := settingsUpdate{
			Version: d.version, Settings: group.NewDeletionSettings(d.catalog, &topic.Config),
			Groups: groupsByDestination[to], SetNames: d.setNames, UnversionedNames: d.unversionedNames,
			AwaitsCompaction: d.awaitsCompaction, RequiresLeader: d.awaitsCompaction,
		}
		if d.setsGroupCount && len(topic.PreviousGroupCounts) > 0 {
			update.GroupCount = len(topic.Groups)
		}
		s.Indirect.CallByAnyRoute(to.node, transport.Live, methodStoreSettings, rpc.EncodeJSON(update), timeout,
			func(result rpc.Result) {
				var confirmed []ids.Group
				if result.Err == nil && json.Unmarshal(result.Payload, &confirmed) == nil {
					for _, id := range confirmed {
						delete(d.unconfirmed, id)
					}
				} else if refusal := new(settingsRefusal); result.Err == nil && json.Unmarshal(result.Payload, refusal) == nil {
					d.refusal = *refusal
				}
				openCount--
				if openCount == 0 {
					s.Loop.After(propagationRetryDelay, d.runRound)
				}
			})
	}
}
