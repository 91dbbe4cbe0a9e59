package api

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
)

// CodeOffsetOutOfRange refuses a read outside the log.
const CodeOffsetOutOfRange = "offset_out_of_range"

// TopicPartitions is the part of the data API's topic description that a reader needs.
type TopicPartitions struct {
	TopicID       string  `json:"topic_id"` // empty from an older node
	Partitions    []Empty `json:"partitions"`
	KeyPartitions []int32 `json:"key_partitions"`
	// KafkaAddresses is empty from an older node.
	KafkaAddresses []string `json:"kafka_addresses"`
}

// KeyValue belongs to a record or a header. nil is a missing key, or a tombstone.
type KeyValue struct {
	Key   []byte `json:"key_base64"`
	Value []byte `json:"value_base64"`
}

// Record is an element of a RecordPage.
type Record struct {
	KeyValue
	Offset          int64      `json:"offset"`
	TimestampMillis int64      `json:"timestamp_ms"`
	Headers         []KeyValue `json:"headers"`
}

// AppendResponse locates an append of the data API.
type AppendResponse struct {
	Offset      int64 `json:"offset"`
	IsDuplicate bool  `json:"is_duplicate"`
}

// AppendRecords appends one batch through the data API. It ignores the offsets. A negative timestamp becomes the time of arrival.
func (c *Client) AppendRecords(ctx context.Context, topic string, query url.Values, records []Record) (*AppendResponse, error) {
	type newRecord struct {
		KeyValue
		TimestampMillis *int64     `json:"timestamp_ms,omitempty"`
		Headers         []KeyValue `json:"headers,omitempty"`
	}
	body := make([]newRecord, len(records))
	for index, record := range records {
		if body[index] = (newRecord{KeyValue: record.KeyValue, Headers: record.Headers}); record.TimestampMillis >= 0 {
			body[index].TimestampMillis = &record.TimestampMillis
		}
	}
	path := "/v1/topics/" + url.PathEscape(topic) + "/batches?" + query.Encode()
	return callPath[AppendResponse](ctx, c, http.MethodPost, path, map[string]any{"records": body})
}

// RecordPage is a page of the data API, read with encoding=base64.
type RecordPage struct {
	Records         []Record `json:"records"`
	TopicID         string   `json:"topic_id"` // empty from an older node
	NextOffset      int64    `json:"next_offset"`
	LogStart        int64    `json:"log_start"`
	LogEnd          int64    `json:"log_end"`
	StableEnd       *int64   `json:"stable_end"` // nil from an older node
	IsCompacted     bool     `json:"is_compacted"`
	CompactionPoint int64    `json:"compaction_point"`
}

// GetTopicPartitions calls the data API, which needs no admin right.
func (c *Client) GetTopicPartitions(ctx context.Context, topic string, query url.Values) (*TopicPartitions, error) {
	return callPath[TopicPartitions](ctx, c, http.MethodGet, "/v1/topics/"+url.PathEscape(topic)+"?"+query.Encode(), nil)
}

// ReadRecords returns one page of a group from the data API.
func (c *Client) ReadRecords(ctx context.Context, topic string, group int32, query url.Values) (*RecordPage, error) {
	path := fmt.Sprintf("/v1/topics/%s/partitions/%d/records?%s", url.PathEscape(topic), group, query.Encode())
	return callPath[RecordPage](ctx, c, http.MethodGet, path, nil)
}
