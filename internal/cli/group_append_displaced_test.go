package cli

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/batch"
)

// listDisplacedProducers returns the producer of each request that appends data to an empty log.
func listDisplacedProducers(t *testing.T, data batch.Batch) (producers []string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		producers = append(producers, r.URL.Query().Get("producer"))
		fmt.Fprintf(w, `{"offset":%d}`, len(producers))
	}))
	defer server.Close()
	appender := &displacedAppender{
		session: &session{ctx: t.Context(), connection: &connectionFlags{timeout: time.Minute}, client: api.NewClient(server.URL, server.Client())},
		group:   &api.Group{ID: 2, Topic: "t"}, page: &api.RecordPage{}, firstAppendedOffset: math.MaxInt64,
	}
	require.NoError(t, appender.appendBatch(data))
	return producers
}

func TestDisplacedRecordHasTheSameProducerInAPartOfItsBatch(t *testing.T) {
	t.Parallel()
	records := []batch.Record{{Key: []byte("a"), Value: []byte("kept"), Timestamp: 1}, {Key: []byte("b"), Value: []byte("removed"), Timestamp: 1}}
	whole, part := listDisplacedProducers(t, batch.Build(records)), listDisplacedProducers(t, batch.Build(records[:1]))
	require.Len(t, whole, 2)
	require.NotEqual(t, whole[0], whole[1])
	require.Equal(t, whole[:1], part)
}

func TestRecordThatAKafkaProducerHasRepublishedIsNoCopy(t *testing.T) {
	t.Parallel()
	original := batch.Record{Value: []byte("value"), Timestamp: 1}
	data := batch.Build([]batch.Record{original})
	original.Headers = []batch.Header{{Key: originHeader, Value: fmt.Appendf(nil, "2:%d:0:1", data.GetLeaderEpoch())}}
	copied := batch.Build([]batch.Record{original})
	require.Equal(t, listDisplacedProducers(t, data), listDisplacedProducers(t, copied))
	binary.BigEndian.PutUint64(copied[43:], 7) // the producer's ID
	require.NotEqual(t, listDisplacedProducers(t, data), listDisplacedProducers(t, copied))
}
