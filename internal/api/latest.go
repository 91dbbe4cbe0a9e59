package api

import (
	"context"
	"net/http"
	"net/url"
)

// LatestRecord is the newest record of a key, read with encoding=base64.
type LatestRecord struct {
	Record    Record `json:"record"`
	TopicID   string `json:"topic_id"`
	Partition int32  `json:"partition"`
}

// GetLatestRecord calls the data API. query names the key.
func (c *Client) GetLatestRecord(ctx context.Context, topic string, query url.Values) (*LatestRecord, error) {
	return callPath[LatestRecord](ctx, c, http.MethodGet, "/v1/topics/"+url.PathEscape(topic)+"/latest?"+query.Encode(), nil)
}
