package httpapi

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/memory"
	"pacelog/internal/version"
)

func TestOneUserCannotHoldAllTails(t *testing.T) {
	const maxTailCount = 8
	cluster := newFakeCluster(t)
	for _, name := range []string{"heavy", "light"} {
		cluster.PutUser(name, "password")
		cluster.AddACL(name, auth.Consume, "events")
		cluster.AddACL(name, auth.Produce, "events")
	}
	budgets := memory.NewClientBudgets(512 << 20)
	budgets.Responses = memory.NewBudget(memory.Limits{SmallPoolBytes: 100 * requestOverheadBytes, LargePoolBytes: 64 << 20, IdlePercent: maxTailCount})
	server := cluster.startServer(1, Config{Authenticator: cluster.StartAuthenticator(), Memory: budgets})
	heavy, light := server.withLogin("heavy", "password"), server.withLogin("light", "password")
	var heavyStreams []eventStream
	for index := range maxTailCount {
		heavyStreams = append(heavyStreams, heavy.openTail(""))
		heavyStreams[index].requireEvent("event: position")
	}
	heavy.sendGet(tailPath).requireError(errOverloaded, "as many tails")

	stream := light.openTail("")
	stream.requireEvent("event: position")
	light.sendPost(appendPath, "value").requireOK()
	stream.requireEvent(`"value":"value"`)
	heavyStreams = slices.DeleteFunc(heavyStreams, func(s eventStream) bool { return !s.skipToValue("value") })
	light.sendPost(appendPath, "later").requireOK() // each tail checks its share between two pages
	heavyStreams = slices.DeleteFunc(heavyStreams, func(s eventStream) bool { return !s.skipToValue("later") })
	require.Len(t, heavyStreams, maxTailCount-1)
	require.True(t, stream.skipToValue("later"))
}

// skipToValue returns false if the tail is ended for lack of memory first.
func (s eventStream) skipToValue(value string) bool {
	for {
		line, err := s.reader.ReadString('\n')
		require.NoError(s.t, err)
		if isEnd := strings.Contains(line, "as many tails"); isEnd || strings.Contains(line, `"value":"`+value+`"`) {
			return !isEnd
		}
	}
}

func TestOneUserCannotHoldAllPositionsInTheQueueForMemory(t *testing.T) {
	var waiters memoryWaiters
	for range maxMemoryWaiterCount {
		require.True(t, waiters.addWaiter(1))
	}
	require.False(t, waiters.addWaiter(1))
	waiters.removeWaiter(1)
	for owner := range uint64(maxMemoryWaiterCount) {
		require.True(t, waiters.addWaiter(2+owner))
	}
	require.False(t, waiters.addWaiter(0))
}

func TestOneTopicCannotHoldAllMemoryForKeys(t *testing.T) {
	const keyCount = 100
	cluster := newFakeCluster(t)
	cluster.Execute(controller.Command{FinalizeUpgrade: new(version.Cluster5)})
	for _, name := range []string{"heavy", "light"} {
		cluster.Execute(controller.Command{CreateTopic: &controller.CreateTopic{Name: name, GroupCount: 3, ReplicaCount: 3}})
	}
	const limitBytes = 3 * (keyIndexOverheadBytes + keyCount*indexedKeyBytes)
	server := cluster.startServer(1, Config{Limits: Limits{KeyIndexBytes: limitBytes}})
	fillPartition := func(topic string, partition int) {
		for key := range keyCount {
			server.sendPost(fmt.Sprintf("/v1/topics/%s/records?partition=%d&key=%d", topic, partition, key), "value").requireOK()
		}
		server.sendGet(fmt.Sprintf("/v1/topics/%s/latest?partition=%d&key=%d", topic, partition, keyCount-1)).requireOK()
	}
	for partition := range 3 {
		fillPartition("heavy", partition)
	}
	require.EqualValues(t, limitBytes, server.keyIndexes.usedBytes.Load())

	fillPartition("light", 0)
	require.Eventually(t, func() bool { return server.keyIndexes.usedBytes.Load() <= limitBytes }, time.Minute, time.Millisecond)
	server.sendGet("/v1/topics/light/latest?partition=0&key=0").requireOK()
}
