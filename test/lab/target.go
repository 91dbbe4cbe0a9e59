package lab

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/test/lab/throttle"
)

type targetKind string

const (
	nodeTarget     targetKind = "node"
	rackTarget     targetKind = "rack"
	leaderTarget   targetKind = "leader of"
	followerTarget targetKind = "follower of"
	allTarget      targetKind = "all"
	previousTarget targetKind = "previous"
	othersTarget   targetKind = "others"
	clientsTarget  targetKind = "clients"
	everyoneTarget targetKind = "everyone"
)

// target selects machines. The machine of node n has index n.
type target struct {
	kind    targetKind
	numbers []int // nodes, racks or groups
}

func (s *Scenario) parseTarget(text string) (target, error) {
	if kind := targetKind(text); slices.Contains([]targetKind{allTarget, previousTarget, othersTarget, clientsTarget, everyoneTarget}, kind) {
		return target{kind: kind}, nil
	}
	for kind, bounds := range map[targetKind][2]int{
		nodeTarget: {1, s.NodeCount}, rackTarget: {1, min(s.RackCount, s.NodeCount)},
		leaderTarget: {0, s.GroupCount - 1}, followerTarget: {0, s.GroupCount - 1},
	} {
		list, ok := strings.CutPrefix(text, string(kind)+" ")
		if !ok {
			continue
		}
		parsed := target{kind: kind}
		for _, item := range strings.FieldsFunc(list, func(r rune) bool { return r == ',' || r == ' ' }) {
			number, err := strconv.Atoi(item)
			if err != nil || number < bounds[0] || number > bounds[1] {
				return target{}, fmt.Errorf("target %q: %q is not a number from %d to %d", text, item, bounds[0], bounds[1])
			}
			parsed.numbers = append(parsed.numbers, number)
		}
		if len(parsed.numbers) > 0 {
			return parsed, nil
		}
	}
	return target{}, fmt.Errorf(`target %q does not have the form "node 1", "rack 1", "leader of 0", "follower of 0", "all" or "previous"`, text)
}

func (t target) needsGroups() bool { return t.kind == leaderTarget || t.kind == followerTarget }

// resolve returns the machines of t, in order. reference is what "previous" and "others" refer to, and
// groups is needed only if needsGroups.
func (t target) resolve(scenario *Scenario, groups []api.Group, reference []int) ([]int, error) {
	var machines []int
	if t.kind == clientsTarget || t.kind == everyoneTarget {
		machines = append(machines, throttle.Clients)
	}
	for id := 1; id <= scenario.NodeCount; id++ {
		if t.kind == allTarget ||
			t.kind == nodeTarget && slices.Contains(t.numbers, id) ||
			t.kind == rackTarget && slices.Contains(t.numbers, (id-1)%scenario.RackCount+1) ||
			t.kind == previousTarget && slices.Contains(reference, id) ||
			(t.kind == othersTarget || t.kind == everyoneTarget) && !slices.Contains(reference, id) {
			machines = append(machines, id)
		}
	}
	if !t.needsGroups() {
		return machines, nil
	}
	for _, number := range t.numbers {
		group := groups[number]
		member := group.Leader
		if t.kind == followerTarget {
			member = ids.NoNode
			if index := slices.IndexFunc(group.InStep, func(id ids.Node) bool { return id != group.Leader }); index >= 0 {
				member = group.InStep[index]
			}
		}
		if member == ids.NoNode {
			return nil, fmt.Errorf("there is no %s group %d", t.kind, number)
		}
		machines = append(machines, int(member))
	}
	return slices.Compact(slices.Sorted(slices.Values(machines))), nil
}
