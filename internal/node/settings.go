package node

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/transport"
)

const methodStoreSettings = "node.store-settings"

// deletionSettings decides what a group's leader deletes. A command that changes it succeeds only once each
// affected group has committed a copy. Leaders use the newer of that copy and their own catalog, so they
// need no metadata group to delete.
type deletionSettings struct {
	Config              controller.TopicConfig `json:"config"`
	ProducerExpiry      time.Duration          `json:"producer_expiry"`
	NamedProducerExpiry time.Duration          `json:"named_producer_expiry"`
}

func newDeletionSettings(catalog *controller.Catalog, config *controller.TopicConfig) deletionSettings {
	return deletionSettings{*config, catalog.Settings.ProducerExpiry, catalog.Settings.NamedProducerExpiry}
}

func (n *Node) getCatalogVersion() replica.Version {
	g := n.groups[ids.MetadataGroup]
	if g == nil {
		return replica.Version{}
	}
	return replica.Version{Generation: raft.GetGeneration(g.GetTerm()), Number: n.control.reader.offset}
}

func (g *group) GetCatalogGeneration() uint64 { return g.node.getCatalogVersion().Generation }

// settingsUpdate asks a node to store settings in the groups that it leads.
type settingsUpdate struct {
	Version  replica.Version  `json:"version"`
	Settings deletionSettings `json:"settings"`
	Groups   []ids.Group      `json:"groups"`
}

// handleSettingsUpdate replies with the groups that have committed the update or a newer one.
func (n *Node) handleSettingsUpdate(payload []byte, reply func([]byte)) {
	var update settingsUpdate
	var confirmed []ids.Group
	if err := json.Unmarshal(payload, &update); err != nil {
		reply(nil)
		return
	}
	settings := replica.Settings{Version: update.Version, Data: string(encodeJSON(update.Settings))}
	for _, id := range update.Groups {
		switch g := n.groups[id]; {
		case g == nil:
		case !g.GetState().Settings.Version.IsBefore(update.Version):
			confirmed = append(confirmed, id)
		case g.CanPropose():
			g.ProposeSettings(settings)
		}
	}
	reply(encodeJSON(confirmed))
}

// settingsDistribution brings one version of the catalog to the groups that a command affects.
type settingsDistribution struct {
	node        *Node
	catalog     *controller.Catalog
	version     replica.Version
	unconfirmed map[ids.Group]bool
	deadline    time.Duration
	done        func(error)
}

// distributeSettings completes a committed command that the local catalog reflects.
func (n *Node) distributeSettings(command *controller.Command, deadline time.Duration, done func(error)) {
	d := &settingsDistribution{n, n.catalog.Load(), n.getCatalogVersion(), map[ids.Group]bool{}, deadline, done}
	for _, name := range slices.Sorted(maps.Keys(d.catalog.Topics)) {
		if command.AlterTopic == nil || command.AlterTopic.Name == name {
			for _, id := range d.catalog.Topics[name].Groups {
				d.unconfirmed[id] = true
			}
		}
	}
	d.runRound()
}

func (d *settingsDistribution) runRound() {
	n := d.node
	groups := slices.DeleteFunc(slices.Sorted(maps.Keys(d.unconfirmed)), n.catalog.Load().IsDeleted)
	if len(groups) == 0 {
		d.done(nil)
		return
	}
	if n.isStopped || n.now() >= d.deadline {
		d.done(unconfirmedError(fmt.Sprintf("the settings are changed, but %s has not stored them and may still delete by the previous ones (unconfirmed groups: %d); "+
			"repeat the command once each group has a leader", d.catalog.Groups[groups[0]].GetName(), len(groups))))
		return
	}
	type destination struct {
		leader ids.Node
		topic  string
	}
	var destinations []destination
	groupsByDestination := map[destination][]ids.Group{}
	for _, id := range groups {
		to := destination{n.GetGroupView(id).Leader, d.catalog.Groups[id].Topic}
		if groupsByDestination[to] == nil {
			destinations = append(destinations, to)
		}
		groupsByDestination[to] = append(groupsByDestination[to], id)
	}
	openCount, timeout := len(destinations), min(propagationCallTimeout, d.deadline-n.now())
	for _, to := range destinations {
		update := settingsUpdate{d.version, newDeletionSettings(d.catalog, &d.catalog.Topics[to.topic].Config), groupsByDestination[to]}
		n.call(to.leader, transport.Live, methodStoreSettings, encodeJSON(update), timeout, func(result CallResult) {
			var confirmed []ids.Group
			if result.Err == nil && json.Unmarshal(result.Payload, &confirmed) == nil {
				for _, id := range confirmed {
					delete(d.unconfirmed, id)
				}
			}
			if openCount--; openCount == 0 {
				n.loop.After(propagationRetryDelay, d.runRound)
			}
		})
	}
}
