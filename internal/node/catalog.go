package node

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/raft"
)

const (
	catalogReadBytes  = 4 << 20
	catalogRetryDelay = 50 * time.Millisecond
	// metadataDownTimeout is how long a starting node waits for the metadata group before it trusts its
	// own copy of the catalog.
	metadataDownTimeout = 3 * time.Second
)

// metadataConfig compacts the catalog's log, so that a node loads it in bounded time.
var metadataConfig = controller.TopicConfig{
	Compact: true, RetentionBytes: -1, RetentionMillis: -1, CompactionRetainBytes: 4 << 20,
	DeleteRetentionMillis: (24 * time.Hour).Milliseconds(),
}

// catalogReader follows the local replica of the metadata group.
type catalogReader struct {
	// generation changes when the replica is replaced, which abandons the reads in progress.
	generation uint64
	partial    *controller.Catalog
	readOffset int64
	// offset is where the published catalog ends. A prefix of a compacted log is not a past state, so a
	// catalog is published only at the replica's applied offset.
	offset int64
	// placedCount is the number of groups whose voters should include this node.
	placedCount int
}

// GetCatalog returns the latest local catalog with one atomic load. It is available while the metadata
// group is down. Until it has loaded, its Nodes map is empty.
func (n *Node) GetCatalog() *controller.Catalog { return n.catalog.Load() }

// IsCatalogCurrent reports whether the catalog has caught up with the metadata group since the process
// started, or the group is down. Until then a missing topic may exist.
func (n *Node) IsCatalogCurrent() bool { return n.isCatalogCurrent.Load() }

// IsMetadataDown reports whether the node has run for metadataDownTimeout, and knows no other node that leads the
// metadata group. Waiting would then not make its catalog current.
func (n *Node) IsMetadataDown() bool { return n.isMetadataDown.Load() }

func (n *Node) restartCatalog() {
	reader := &n.control.reader
	reader.generation++
	reader.partial, reader.readOffset, reader.offset = controller.NewCatalog(), 0, 0
	n.readCatalog(reader.generation)
}

func (n *Node) readCatalog(generation uint64) {
	reader := &n.control.reader
	if n.isStopped || generation != reader.generation || n.groups[ids.MetadataGroup] == nil {
		return
	}
	request := &ReadRequest{
		Groups:      []GroupRead{{Group: ids.MetadataGroup, Offset: reader.readOffset, MaxBytes: catalogReadBytes, Term: NoTerm}},
		Consistency: Local, MinBytes: 1, MaxBytes: catalogReadBytes, MaxWait: time.Minute,
	}
	// The prefix below a gap can be older than a catalog that this node has already acted on.
	commitOffset := n.groups[ids.MetadataGroup].GetState().NextOffset
	request.Done = func() {
		part := &request.Groups[0]
		if part.Err != nil || part.NextOffset == part.Offset {
			n.loop.After(catalogRetryDelay, func() { n.readCatalog(generation) })
			return
		}
		catalog := reader.partial
		var err error
		n.loop.Go(func() { catalog, err = applyCatalogChunks(catalog, part) }, func() {
			if n.isStopped || generation != reader.generation {
				return
			}
			if err != nil {
				n.haltWithError(err)
				return
			}
			if reader.partial, reader.readOffset = catalog, part.NextOffset; part.NextOffset >= max(part.Position.LogEnd, commitOffset) {
				reader.offset = part.NextOffset
				n.publishCatalog(catalog)
				// A node that restarts while the metadata group is down has only its saved commit index, and
				// would otherwise forget recent topics and accept recently revoked users.
				if g := n.groups[ids.MetadataGroup]; g != nil && g.SaveCommit() {
					n.wal.isNeeded = true
				}
			}
			n.readCatalog(generation)
		})
	}
	n.read(request, true)
}

func applyCatalogChunks(catalog *controller.Catalog, part *GroupRead) (*controller.Catalog, error) {
	var records []batch.Record
	for _, chunk := range part.Chunks {
		for data := range batch.Split(chunk) {
			if err := data.VisitRecords(func(record *batch.Record) bool {
				records = append(records, batch.Record{Offset: record.Offset, Key: bytes.Clone(record.Key), Value: bytes.Clone(record.Value)})
				return true
			}); err != nil {
				return nil, err
			}
		}
	}
	return catalog.Apply(records)
}

func (n *Node) publishCatalog(catalog *controller.Catalog) {
	n.noteActivity()
	n.catalog.Store(catalog)
	n.raiseClusterVersion(catalog.ClusterVersion)
	n.topology.update(func() {
		maps.DeleteFunc(n.topology.views, func(id ids.Group, _ GroupView) bool { return catalog.IsDeleted(id) })
	})
	maps.DeleteFunc(n.directory.entries, func(id ids.Group, _ *directoryEntry) bool { return catalog.IsDeleted(id) })
	maps.DeleteFunc(n.tombstones, func(id ids.Group, _ raft.ReplicaID) bool { return catalog.IsDeleted(id) })
	n.applySettings()
	n.connectCatalogNodes()
	for _, g := range n.groupList {
		if g.applyCatalog(catalog); catalog.IsDeleted(g.id) {
			n.removeGroup(g, true)
		}
	}
	var missing []ids.Group
	n.control.reader.placedCount = 0
	for id, placement := range catalog.Groups {
		if slices.Contains(placement.Voters, n.config.ID) {
			n.control.reader.placedCount++
		}
		if n.groups[id] == nil && slices.ContainsFunc(placement.Founders, func(f controller.Founder) bool { return f.Node == n.config.ID }) {
			missing = append(missing, id)
		}
	}
	slices.Sort(missing)
	for _, id := range missing {
		n.foundGroup(id, catalog.Groups[id].Founders)
	}
	n.checkCatalogCurrent()
	n.releaseCatalogWaiters()
}

func (g *group) applyCatalog(catalog *controller.Catalog) {
	var config *controller.TopicConfig
	if g.placement = catalog.Groups[g.id]; g.id == ids.MetadataGroup {
		config = &metadataConfig
	} else if g.placement != nil && catalog.Topics[g.placement.Topic] != nil {
		config = &catalog.Topics[g.placement.Topic].Config
	}
	g.selectSettings(config)
}

func (n *Node) applySettings() {
	settings := n.catalog.Load().Settings
	if len(n.catalog.Load().Nodes) == 0 {
		settings.CatchUpMaxInflightBytes = controller.MinCatchUpInflightBytes // the cluster's cap is not known yet
	}
	n.backfill.SetLimits(settings.CatchUpMaxInflightBytes, settings.LatencyTarget)
}

func (n *Node) connectCatalogNodes() {
	if n.networkStartTime == 0 {
		return
	}
	nodes := n.catalog.Load().Nodes
	for _, id := range slices.Sorted(maps.Keys(nodes)) {
		p := n.getPeer(id)
		switch {
		case id == n.config.ID:
		case nodes[id].State == controller.NodeDecommissioned && !p.link.IsAlive:
			n.network.SetPeerAddress(id, "")
		case p.link.IsAlive:
			n.network.SetPeerAddress(id, p.witness.address)
		default:
			n.network.SetPeerAddress(id, nodes[id].PeerAddress)
		}
	}
}

// isCatalogFresh reports whether the local catalog reflects the metadata group to within about a second.
func (n *Node) isCatalogFresh() bool {
	g := n.groups[ids.MetadataGroup]
	return g != nil && g.IsInStep() && g.GetLeader() != ids.NoNode && n.control.reader.offset > 0 &&
		n.control.reader.offset == g.GetState().NextOffset && (g.ledTerm == 0 || g.IsEstablishedLeader())
}

func (n *Node) checkCatalogCurrent() {
	leader, hasWaited := n.GetGroupView(ids.MetadataGroup).Leader, n.now()-n.startTime > metadataDownTimeout
	n.isMetadataDown.Store(hasWaited && (leader == ids.NoNode || leader == n.config.ID))
	if !n.isCatalogCurrent.Load() && (n.isCatalogFresh() || hasWaited && leader == ids.NoNode && n.control.reader.offset > 0) {
		n.isCatalogCurrent.Store(true)
		n.topology.update(func() {})
	}
}
