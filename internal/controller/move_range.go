package controller

// moveRange includes every server to which canMove allows any group of one source. It saves a scan of those groups
// for all other servers, and changes no placement.
type moveRange struct {
	maxDistance  int
	canLeaveRack bool
}

func (l *layout) isInMoveRange(source, target *server) bool {
	return l.getDistance(source, target) <= source.moveRange.maxDistance && (source.moveRange.canLeaveRack || source.Rack == target.Rack)
}

// extendMoveRange accounts for the replica of group on source.
func (l *layout) extendMoveRange(source *server, group *placedGroup) {
	distance := len(l.ring)
	if len(group.servers) > 1 {
		// A target's excess distance is at most that of source, so both are within half of this of any other member.
		distance = 2 * (peerDistance + l.getExcessDistance(source, group.servers, nil))
	}
	source.moveRange.maxDistance = max(source.moveRange.maxDistance, distance)
	source.moveRange.canLeaveRack = source.moveRange.canLeaveRack || l.canLeaveRack(source, group)
}

// canLeaveRack reports whether an eligible server's rack, other than that of source, has room for a replica of group.
func (l *layout) canLeaveRack(source *server, group *placedGroup) bool {
	for rack := range l.rackSizes {
		memberCount := 0
		for _, member := range group.servers {
			memberCount += toInt(member.Rack == rack)
		}
		if rack != source.Rack && memberCount < l.rackLimits[len(group.servers)] {
			return true
		}
	}
	return false
}
