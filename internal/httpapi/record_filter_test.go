package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
)

func TestFilteredReadsWithUnorderedTimestamps(t *testing.T) {
	server := startResizeTest(t, 1).current
	server.sendPost("/v1/topics/events/batches?timeout_ms=30000", `{"records":[
		{"key":"a","value":"","timestamp_ms":10}, {"key":"b","value":"","timestamp_ms":90},
		{"key":"a","value":"","timestamp_ms":5}, {"key":"a","value":"","timestamp_ms":20},
		{"key":"","value":"","timestamp_ms":30}, {"value":"","timestamp_ms":29}]}`).requireOK()
	const path = "/v1/topics/events/partitions/0/records?timeout_ms=30000&"
	for query, expected := range map[string][]int64{
		"key=a": {0, 2, 3}, "key=": {4}, "key_base64=Yg%3D%3D": {1}, "key=c": nil, "since_ms=91": nil, "until_ms=10": {2},
		"since_ms=20&until_ms=30": {3, 5}, "since_ms=10&key=a": {0, 3}, "since_ms=10&offset=4": {4, 5},
	} {
		page := decodeResponse[api.RecordPage](server.sendGet(path + query))
		var offsets []int64
		for _, record := range page.Records {
			offsets = append(offsets, record.Offset)
		}
		require.Equal(t, expected, offsets, query)
		require.EqualValues(t, 6, page.NextOffset, query)
	}
	server.sendGet(path+"since_ms=2&until_ms=1").requireError(errInvalid, "until_ms")
}
