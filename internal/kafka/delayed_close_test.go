package kafka

import (
	"io"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
)

func TestDeletionDoesNotStartIfTheCloseFollowsItByARoundTrip(t *testing.T) {
	require.Equal(t, io.EOF, dispatchDeletionBeforeClose(t))
}

func dispatchDeletionBeforeClose(t *testing.T) (result error) {
	h := startHarness(t)
	client := h.connect()
	inputTime := time.Now()
	exchange[kmsg.Response](client, newMetadata(12, testTopic))
	// A second connection on the same socket dispatches in virtual time.
	dispatcher := &connection{server: h.server, principal: auth.Anonymous, output: io.Discard}
	dispatcher.responseMemory = h.server.config.Memory.Responses.NewReservation(dispatcher)
	h.server.mutex.Lock()
	for c := range h.server.connections {
		dispatcher.socket = c.socket
	}
	h.server.mutex.Unlock()
	frame := kmsg.NewRequestFormatter().AppendRequest(nil, &kmsg.DeleteRecordsRequest{Version: 2}, 1)[4:]
	synctest.Test(t, func(t *testing.T) {
		time.AfterFunc(time.Millisecond, func() {
			_ = client.Close()
			for !dispatcher.socket.isClosedByClient() {
				runtime.Gosched()
			}
		})
		result = dispatcher.dispatch(frame)
	})
	// The kernel measures the input's age in real time, so after a stall of the host the request rightly does not wait.
	if time.Since(inputTime) > 150*time.Millisecond {
		return dispatchDeletionBeforeClose(t)
	}
	return result
}

func TestOnlyCommandsAndFirstStaticJoinsWaitForAClose(t *testing.T) {
	for _, key := range []kmsg.Key{kmsg.DeleteTopics, kmsg.AlterConfigs, kmsg.IncrementalAlterConfigs, kmsg.DeleteGroups, kmsg.OffsetDelete} {
		require.True(t, mayUndoLaterRequest(key.Request()), key.Name())
	}
	for _, key := range []kmsg.Key{kmsg.Fetch, kmsg.Metadata, kmsg.OffsetCommit, kmsg.Heartbeat, kmsg.JoinGroup} {
		require.False(t, mayUndoLaterRequest(key.Request()), key.Name())
	}
	require.True(t, mayUndoLaterRequest(&kmsg.JoinGroupRequest{InstanceID: new("worker")}))
	require.False(t, mayUndoLaterRequest(&kmsg.JoinGroupRequest{InstanceID: new("worker"), MemberID: "member"}))
}
