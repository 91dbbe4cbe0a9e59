package admin

import (
	"fmt"
	"maps"
	"slices"

	"pacelog/internal/api"
	"pacelog/internal/controller"
)

// describeSingleReplicaTopics warns of unreplicated topics on a cluster whose nodeCount could replicate them.
func describeSingleReplicaTopics(catalog *controller.Catalog, nodeCount int) []api.Problem {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(catalog.Topics)), func(name string) bool {
		return catalog.Topics[name].ReplicaCount != 1
	})
	if len(names) == 0 || nodeCount < 3 {
		return nil
	}
	return []api.Problem{{
		Kind: api.ProblemSingleReplica,
		Message: fmt.Sprintf("a single replica, which blocks rolling restarts: %s (%s); run pacelog topic alter TOPIC --replicas 3",
			formatCount(len(names), "topic"), formatList(names)),
	}}
}
