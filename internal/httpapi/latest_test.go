package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/version"
)

func TestLatestRecordIsRefusedOnlyForKeysBeyondTheMemoryLimit(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.Execute(controller.Command{FinalizeUpgrade: new(version.Cluster5)})
	leader := cluster.startServer(1, Config{Limits: Limits{KeyIndexBytes: keyIndexOverheadBytes + 2*indexedKeyBytes}})
	follower := cluster.startServer(2, Config{})
	for _, key := range []string{"a", "b"} {
		leader.sendPost("/v1/topics/events/records?key="+key, "old").requireOK()
	}
	follower.sendGet("/v1/topics/events/latest?key=c").requireError(errUnknownKey, `key "c" has no value`)
	for _, key := range []string{"c", "a"} {
		leader.sendPost("/v1/topics/events/records?key="+key, "new").requireOK()
	}
	require.Contains(t, follower.sendGet("/v1/topics/events/latest?key=a").requireOK(), `"value":"new"`)
	follower.sendGet("/v1/topics/events/latest?key=c").requireError(errOverloaded, "memory-limit")
	follower.sendGet("/v1/topics/events/latest").requireError(errInvalid, "give key")
	follower.sendGet("/v1/topics/events/latest?key=a&partition=1").requireError(errUnknownPartition, "not 1")
}
