package node

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/node/rpc"
	"pacelog/internal/transport"
)

// A command may still address a former leader, which does not know the passes of the other replicas.
func TestFollowerConfirmsItsPassesOnlyToThePreviousRelease(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	for requiresLeader, expected := range map[bool][]ids.Group{true: nil, false: {testGroup}} {
		update := rpc.EncodeJSON(map[string]any{"groups": []ids.Group{testGroup}, "awaits_compaction": true, "requires_leader": requiresLeader})
		var confirmed []ids.Group
		s.awaitCall(func(done func(error)) {
			s.leader.node.calls.StartCall(s.second.id, transport.Control, "node.store-settings", update, time.Second, func(result rpc.Result) {
				done(json.Unmarshal(result.Payload, &confirmed))
			})
		})
		require.Equal(t, expected, confirmed, "requires_leader=%t", requiresLeader)
	}
}
