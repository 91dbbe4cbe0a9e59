package httpapi

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/node"
	"pacelog/internal/replica"
)

func FuzzDecodeRecords(f *testing.F) {
	f.Add([]byte(`{"records":[{"key":null,"value_base64":"AA==","timestamp_ms":1,"headers":[{"key":"a","value":"\u00e9"}]},{"value":""}]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		records, failure := decodeRecords(body, nil)
		if failure == nil {
			_, err := batch.Validate(batch.Build(records), false)
			require.NoError(t, err)
		}
	})
}

// FuzzRecordRoundTrip checks that what a read returns appends as the same record.
func FuzzRecordRoundTrip(f *testing.F) {
	f.Add([]byte("k\xff"), []byte("\u2028\"\\\t"), "h\x00", false)
	f.Fuzz(func(t *testing.T, key, value []byte, headerKey string, forceBase64 bool) {
		expected := batch.Record{Timestamp: 1, Key: key, Value: value, Headers: []batch.Header{{Key: headerKey, Value: value}}}
		encoded := appendRecordJSON(nil, &expected, forceBase64)
		require.True(t, json.Valid(encoded))
		require.NotContains(t, string(encoded), "\n")
		records, failure := decodeRecords([]byte(`{"records":[{`+string(encoded[len(`{"offset":0,`):])+`]}`), nil)
		require.Nil(t, failure)
		require.Equal(t, []batch.Record{expected}, records)
	})
}

func FuzzDecodeForwardedMessages(f *testing.F) {
	producer := &replica.NamedProducer{Name: "p", Epoch: 1, Sequence: 2, Fingerprint: 3}
	f.Add((&groupRequest{group: 5, owner: 6, producer: producer, batch: batch.Build([]batch.Record{{}})}).encode())
	f.Add((&groupResponse{err: node.ErrNotLeader, producer: producer, chunks: [][]byte{{1}}}).encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		if request, err := decodeGroupRequest(payload); err == nil {
			decoded, err := decodeGroupRequest(request.encode())
			require.NoError(t, err)
			require.Equal(t, request.encode(), decoded.encode())
		}
		if response, err := decodeGroupResponse(payload); err == nil {
			decoded, err := decodeGroupResponse(response.encode())
			require.NoError(t, err)
			require.Equal(t, response.encode(), decoded.encode())
		}
	})
}
