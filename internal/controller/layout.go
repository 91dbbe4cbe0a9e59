package controller

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"pacelog/internal/ids"
)

// peerDistance is how far apart on the ring a group's members should be at most, so that a node has
// about twice as many peers. It is a variable for the measurement in journal/placement.md only.
var peerDistance = 8

// newDiskDuration is the time that an operator has to notice a node whose new disk is the bare mount point of its volume.
// Peers cannot always tell the two apart, and mounting the volume hides what the node has stored since.
const newDiskDuration = 24 * time.Hour

// HasNewDisk reports whether the node was rebuilt within newDiskDuration before timeMillis.
func (n *Node) HasNewDisk(timeMillis int64) bool {
	return n.DiskReplacementMillis != 0 && timeMillis-n.DiskReplacementMillis < newDiskDuration.Milliseconds()
}

// goldenRatio is 2^64 divided by the golden ratio. Its multiples spread evenly over the uint64 range.
const goldenRatio = 0x9e3779b97f4a7c15

// server is a node that has not been decommissioned, with its load.
type server struct {
	*Node
	ringIndex int
	weight    int // see assignWeights
	isAlive   bool
	isFull    bool // see View.FullNodes
	isFailed  bool // see View.FailedNodes
	// lacksSoleReplica means that a group whose only voter it is has no leader, as when its volume is not mounted.
	lacksSoleReplica bool
	// hasNewDisk means that the node was rebuilt within newDiskDuration. It gets sole replicas only if no other node can.
	hasNewDisk bool
	// isEligible means that the node keeps its replicas: it is neither leaving nor dead for too long.
	isEligible     bool
	groups         []*placedGroup // data groups only
	unlistedCount  int            // replicas of the groups that the layout omits; see newTopicLayout
	topicLoads     map[string]int // len(groups) by topic
	incomingBytes  int64          // getMoveBytes of the moves to this node that have not finished
	offloadedCount int            // offloads from this node, less those to it
	moveRange      moveRange      // only balanceLoad maintains it
}

// getReplicaCount returns the load that balancing by count sees.
func (s *server) getReplicaCount() int { return len(s.groups) + s.unlistedCount + s.offloadedCount }

// isBalancingTarget reports whether s may receive a replica that need not move. One that it stored on an empty mount
// point would be hidden when its volume returns.
func (l *layout) isBalancingTarget(s *server) bool {
	return s.isAlive && s.State == NodeActive && !s.isFull && !s.isFailed && !s.lacksSoleReplica && !l.isBusy(s)
}

// placedGroup is a group with the placement that is being planned.
type placedGroup struct {
	*Group
	servers   []*server
	offloads  []offload
	view      GroupView
	moveBytes int64
	assigned  []*server // see findAssignedServers
}

// layout is the working state of one planning step.
type layout struct {
	catalog          *Catalog
	generation       uint64
	loads            *Loads
	ring             []*server
	servers          map[ids.Node]*server
	groups           []*placedGroup // by ID
	rackSizes        rackSizes      // of the eligible nodes
	stayingRackSizes rackSizes      // also of the dead ones
	eligibleWeight   int
	rackLimits       [maxReplicaCount + 1]int
}

func newAllAliveView() View {
	return View{
		GetDowntime: func(ids.Node) time.Duration { return 0 },
		GetGroup:    func(ids.Group) GroupView { return GroupView{Leader: ids.NoNode} },
	}
}

func newLayout(catalog *Catalog, view View) *layout {
	l := newEmptyLayout(catalog, view)
	l.listGroups(view, catalog.GetGroupIDs())
	return l
}

// newEmptyLayout returns a layout with the servers, and without groups.
func newEmptyLayout(catalog *Catalog, view View) *layout {
	l := &layout{catalog: catalog, generation: view.Generation, servers: map[ids.Node]*server{}, rackSizes: rackSizes{}, stayingRackSizes: rackSizes{}}
	l.loads = view.Loads
	for index, node := range buildRing(catalog) {
		downtime := view.GetDowntime(node.ID)
		isStaying := node.State != NodeDecommissioning
		isLost := downtime >= catalog.Settings.DeadNodeTimeout && !catalog.Settings.Maintenance
		s := &server{Node: node, ringIndex: index, isAlive: downtime == 0, isEligible: isStaying && !isLost, topicLoads: map[string]int{}}
		if incarnation, isKnown := view.Incarnations[node.ID]; isKnown && incarnation != node.Incarnation {
			s.isAlive = false // an initial voter with the registered incarnation would never exist
		}
		s.hasNewDisk = node.HasNewDisk(view.TimeMillis)
		s.isFull = slices.Contains(view.FullNodes, node.ID)
		s.isFailed = slices.Contains(view.FailedNodes, node.ID)
		l.ring, l.servers[node.ID] = append(l.ring, s), s
		if isStaying {
			l.stayingRackSizes[node.Rack]++
		}
		if s.isEligible {
			l.rackSizes[node.Rack]++
		}
	}
	l.assignWeights()
	for replicaCount := range l.rackLimits {
		l.rackLimits[replicaCount] = l.rackSizes.getRackLimit(replicaCount)
	}
	return l
}

func (l *layout) listGroups(view View, groupIDs []ids.Group) {
	l.groups = slices.Grow(l.groups, len(groupIDs))
	for _, id := range groupIDs {
		storedBytes, isMeasured := view.StoredBytes[id]
		group := &placedGroup{Group: l.catalog.Groups[id], view: view.GetGroup(id), moveBytes: getMoveBytes(storedBytes, isMeasured)}
		servers := make([]*server, 0, len(group.Voters))
		for _, voter := range group.Voters {
			if s := l.servers[voter]; s != nil {
				servers = append(servers, s)
			}
		}
		group.setServers(servers)
		if len(servers) == 1 && group.view.Leader == ids.NoNode {
			servers[0].lacksSoleReplica = true
		}
		group.assigned = l.findAssignedServers(group)
		for _, stored := range group.Offloads {
			voter, origin := l.servers[stored.Voter], l.servers[stored.Origin]
			if slices.Contains(servers, voter) && origin != nil && origin.isEligible {
				group.addOffload(voter, origin)
			}
		}
		l.groups = append(l.groups, group)
	}
}

// buildRing orders the nodes so that racks interleave, and so that adding or removing a node with a higher
// ID than the others of its rack keeps the order of the rest. A rack's n-th node lies at the bit reversal
// of n, which bisects the rack's earlier positions, and each rack is rotated by a different angle.
func buildRing(catalog *Catalog) []*Node {
	rotations, ranks, positions := map[string]uint64{}, map[string]uint64{}, map[ids.Node]uint64{}
	var ring []*Node
	for _, id := range catalog.GetNodeIDs() {
		node := catalog.Nodes[id]
		if ranks[node.Rack] == 0 {
			rotations[node.Rack] = uint64(len(rotations)) * goldenRatio
		}
		positions[id] = bits.Reverse64(ranks[node.Rack]) + rotations[node.Rack]
		ranks[node.Rack]++
		if node.State != NodeDecommissioned {
			ring = append(ring, node)
		}
	}
	slices.SortStableFunc(ring, func(a, b *Node) int { return cmp.Compare(positions[a.ID], positions[b.ID]) })
	return ring
}

func (l *layout) getDistance(a, b *server) int {
	distance := max(a.ringIndex-b.ringIndex, b.ringIndex-a.ringIndex)
	return min(distance, len(l.ring)-distance)
}

// getExcessDistance returns how far beyond peerDistance candidate is from the farthest of members, not
// counting ignored.
func (l *layout) getExcessDistance(candidate *server, members []*server, ignored *server) int {
	excess := 0
	for _, member := range members {
		if member != ignored {
			excess = max(excess, l.getDistance(candidate, member)-peerDistance)
		}
	}
	return excess
}

// canJoin reports whether candidate is not one of members, and whether its rack holds fewer than rackLimit
// of them, not counting ignored.
func canJoin(candidate *server, members []*server, ignored *server, rackLimit int) bool {
	rackCount := 0
	for _, member := range members {
		if member == candidate {
			return false
		}
		if member != ignored && member.Rack == candidate.Rack {
			rackCount++
		}
	}
	return rackCount < rackLimit
}

// setServers changes the planned placement, and the servers' loads with it.
func (g *placedGroup) setServers(servers []*server) {
	isData := g.ID != ids.MetadataGroup
	for _, s := range g.servers {
		if isData && !slices.Contains(servers, s) {
			s.groups = slices.DeleteFunc(s.groups, func(other *placedGroup) bool { return other == g })
			s.topicLoads[g.Topic]--
			g.removeOffload(s)
		}
	}
	for _, s := range servers {
		if slices.Contains(g.servers, s) {
			continue
		}
		if isData {
			s.groups = append(s.groups, g)
			s.topicLoads[g.Topic]++
		}
		// A group without a leader makes no progress, so it must not block the moves of others.
		if g.view.Leader != ids.NoNode && len(g.view.Voters) > 0 && !slices.Contains(g.view.Voters, s.ID) {
			s.incomingBytes += g.moveBytes
		}
	}
	g.servers = servers
}

// getMetadataVoterCount returns the most voters, up to 5, that the nodes can hold under the rack rule.
// Dead nodes count, so that an outage never shrinks the group.
func (l *layout) getMetadataVoterCount() int {
	for _, voterCount := range []int{maxReplicaCount, defaultReplicaCount} {
		if l.stayingRackSizes.checkReplicaCount(voterCount) == nil {
			return voterCount
		}
	}
	return 1
}

func hasLiveMajority(servers []*server) bool {
	liveCount := 0
	for _, s := range servers {
		liveCount += toInt(s.isAlive)
	}
	return liveCount > len(servers)/2
}

func toInt(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func compareServerIDs(a, b *server) int { return cmp.Compare(a.ID, b.ID) }

func getInitialVoters(servers []*server) []InitialVoter {
	initialVoters := make([]InitialVoter, len(servers))
	for i, s := range servers {
		initialVoters[i] = InitialVoter{Node: s.ID, Incarnation: s.Incarnation}
	}
	return initialVoters
}
