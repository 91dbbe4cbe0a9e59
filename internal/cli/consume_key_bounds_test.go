package cli

import (
	"bufio"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
)

func TestFollowedKeyCountsOnlyDeletionsAfterItMappedToTheGroup(t *testing.T) {
	for logStart, expectedCount := range map[int64]int64{40: 0, 50: 0, 55: 5} {
		var hasGrown atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			topic, logEnd := api.TopicPartitions{Partitions: make([]api.Empty, 2), KeyPartitions: []int32{0}}, int64(50)
			if hasGrown.Load() {
				topic.KeyPartitions, logEnd = []int32{0, 1}, 60
			}
			var response any = api.RecordPage{LogStart: logStart, NextOffset: logEnd, LogEnd: logEnd}
			switch request.URL.Query().Get("offset") {
			case "":
				response = topic
			case "0":
				w.WriteHeader(http.StatusConflict)
				response = api.Error{Code: api.CodeOffsetOutOfRange, Message: "offset 0 is below the log start"}
			}
			_ = json.NewEncoder(w).Encode(response)
		}))
		t.Cleanup(server.Close)
		c := &filteredConsumer{server: api.NewClient(server.URL, server.Client()), topicName: "events", filter: url.Values{"key": {"k"}}, consumer: consumer{
			options: consumeOptions{isFollowing: true}, timeout: time.Minute, ranges: map[int32]*offsetRange{},
			output: bufio.NewWriter(io.Discard), warnings: io.Discard,
		}}
		c.sampleKeyBounds(t.Context(), 0)
		hasGrown.Store(true)
		c.sampleKeyBounds(t.Context(), 0)
		require.NoError(t, c.readGroup(t.Context(), 1))
		require.Equal(t, expectedCount, c.deletedCount, "log start %d", logStart)
	}
}
