package api

import (
	"context"
	"net/http"
	"time"

	"pacelog/internal/controller"
)

// CreateTopicRequest creates a topic. A count of 0 selects the default.
type CreateTopicRequest struct {
	Name         string            `json:"-"`
	GroupCount   int               `json:"group_count,omitempty"`
	ReplicaCount int               `json:"replica_count,omitempty"`
	Config       map[string]string `json:"config"` // must set cleanup.policy
}

// AlterTopicRequest changes a topic. A count of 0 is left unchanged.
type AlterTopicRequest struct {
	Name         string            `json:"-"`
	GroupCount   int               `json:"group_count,omitempty"` // can only grow; keys then map to other groups
	ReplicaCount int               `json:"replica_count,omitempty"`
	SetConfig    map[string]string `json:"set_config,omitempty"`
	UnsetConfig  []string          `json:"unset_config,omitempty"`
	// ClearsAssignments returns the groups that a Kafka request has assigned to nodes to automatic placement.
	ClearsAssignments bool `json:"clears_assignments,omitempty"`
}

// Topic is a topic as the catalog has it.
type Topic struct {
	Name                 string `json:"name"`
	GroupCount           int    `json:"group_count"`
	ReplicaCount         int    `json:"replica_count"`
	CleanupPolicy        string `json:"cleanup_policy"`
	IsInternal           bool   `json:"is_internal"`
	LeaderlessGroupCount int    `json:"leaderless_group_count"`
	// Rate is set in a list or a description, if the leaders of all groups have answered.
	Rate *AppendRate `json:"rate,omitempty"`
}

// AppendRate is the committed traffic of the last few seconds.
type AppendRate struct {
	RecordsPerSecond float64 `json:"records_per_second"`
	BytesPerSecond   float64 `json:"bytes_per_second"`
}

// Topics lists topics by name.
type Topics struct {
	Topics []Topic `json:"topics"`
	// IsUnconfirmed means that the answering node reached no metadata leader, and may lack recent changes.
	IsUnconfirmed bool `json:"is_unconfirmed,omitempty"`
}

// TopicDetail adds what the groups' leaders report.
type TopicDetail struct {
	Topic
	ID            string                   `json:"id,omitempty"`
	IsUnconfirmed bool                     `json:"is_unconfirmed,omitempty"` // as in Topics
	Config        []controller.ConfigValue `json:"config"`
	StoredBytes   int64                    `json:"stored_bytes"` // of one replica of each group
	RawBytes      int64                    `json:"raw_bytes"`
	// WholeHistorySince is the time from which every group still has every record. It is absent if
	// nothing was ever compacted or deleted.
	WholeHistorySince time.Time `json:"whole_history_since,omitzero"`
	Groups            []Group   `json:"groups"` // by partition
}

// CompactRequest compacts a topic now.
type CompactRequest struct {
	// RetainBytes is the newest part of each group that stays whole; default compaction.retain.bytes.
	RetainBytes *int64 `json:"retain_bytes,omitempty"`
}

// CompactResponse says that every group has committed a compaction point. Replicas rewrite their files
// in the background.
type CompactResponse struct {
	GroupCount  int   `json:"group_count"`
	RetainBytes int64 `json:"retain_bytes"`
}

// callTopic validates name first, because a path cannot carry every invalid name.
func callTopic[Response any](ctx context.Context, c *Client, method, name, suffix string, body any) (*Response, error) {
	if err := controller.ValidateTopicName(name); err != nil {
		return nil, &Error{StatusCode: http.StatusBadRequest, Code: string(err.Code), Message: err.Message}
	}
	return call[Response](ctx, c, method, "/topics/"+name+suffix, body)
}

// CreateTopic creates a topic, and waits up to 10 s for its groups to elect leaders.
func (c *Client) CreateTopic(ctx context.Context, request CreateTopicRequest) (*Topic, error) {
	return callTopic[Topic](ctx, c, http.MethodPut, request.Name, "", request)
}

// ListTopics returns all topics.
func (c *Client) ListTopics(ctx context.Context) (*Topics, error) {
	return call[Topics](ctx, c, http.MethodGet, "/topics", nil)
}

// DescribeTopic returns a topic's settings and groups.
func (c *Client) DescribeTopic(ctx context.Context, name string) (*TopicDetail, error) {
	return callTopic[TopicDetail](ctx, c, http.MethodGet, name, "", nil)
}

// AlterTopic changes a topic. A new replica count is reached in the background.
func (c *Client) AlterTopic(ctx context.Context, request AlterTopicRequest) (*Topic, error) {
	return callTopic[Topic](ctx, c, http.MethodPatch, request.Name, "", request)
}

// CompactTopic discards all but the latest record per key of a compacted topic's older history.
func (c *Client) CompactTopic(ctx context.Context, name string, request CompactRequest) (*CompactResponse, error) {
	return callTopic[CompactResponse](ctx, c, http.MethodPost, name, "/compact", request)
}
