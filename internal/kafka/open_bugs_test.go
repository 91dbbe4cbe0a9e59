package kafka

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
	"pacelog/internal/expectedtest"
)

// Clients ask for that list when they start, so it stays available although no metadata leader confirms it.
func TestUnconfirmedListOfTopicsLacksNoCreatedTopic(t *testing.T) {
	lagging := &laggingNode{}
	h := startHarness(t, func(n *fakeNode, config *Config) { lagging.fakeNode, config.Node = n, lagging })
	old, c := h.node.GetCatalog(), h.connect()
	h.execute(controller.Command{CreateTopic: &controller.CreateTopic{Name: "added", GroupCount: 1, ReplicaCount: 3}})
	expected := exchange[*kmsg.MetadataResponse](c, &kmsg.MetadataRequest{Version: 12}).Topics
	require.NotEmpty(t, expected)
	lagging.failureCount.Store(1000)
	lagging.heldCatalog.Store(old)
	var err error
	if response := exchange[*kmsg.MetadataResponse](c, &kmsg.MetadataRequest{Version: 12}); len(response.Topics) < len(expected) {
		err = errors.New("the list lacks a topic")
	}
	expectedtest.RequireFailure(t, err, "lacks a topic")
}
