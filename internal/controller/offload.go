package controller

import "slices"

// offload is an Offload within a layout.
type offload struct{ voter, origin *server }

func (g *placedGroup) addOffload(voter, origin *server) {
	if voter != origin {
		g.offloads = append(g.offloads, offload{voter, origin})
		voter.offloadedCount--
		origin.offloadedCount++
	}
}

// findOffload returns -1 if the replica of voter counts as its own.
func (g *placedGroup) findOffload(voter *server) int {
	return slices.IndexFunc(g.offloads, func(candidate offload) bool { return candidate.voter == voter })
}

// removeOffload returns the server for which the replica of voter has counted until now.
func (g *placedGroup) removeOffload(voter *server) (origin *server) {
	index := g.findOffload(voter)
	if index < 0 {
		return voter
	}
	origin = g.offloads[index].origin
	g.offloads = slices.Delete(g.offloads, index, index+1)
	voter.offloadedCount++
	origin.offloadedCount--
	return origin
}

func (g *placedGroup) listOffloads() (offloads []Offload) {
	for _, current := range g.offloads {
		offloads = append(offloads, Offload{current.voter.ID, current.origin.ID})
	}
	return offloads
}
