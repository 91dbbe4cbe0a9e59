package api

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"pacelog/internal/ids"
)

// Lag is the number of offsets from committed offsets to the ends of their logs. It covers the partitions in which
// a consumer group has committed.
type Lag struct {
	OffsetCount int64 `json:"lag"`
	// UnreportedPartitionCount counts the partitions that OffsetCount omits because no leader reported their end.
	UnreportedPartitionCount int `json:"unreported_partition_count"`
}

// TopicLag is a consumer group's lag in one topic.
type TopicLag struct {
	Topic string `json:"topic"`
	Lag
}

// ConsumerGroup summarizes a consumer group.
type ConsumerGroup struct {
	Name           string    `json:"name"`
	State          string    `json:"state"` // as Kafka names it
	Coordinator    ids.Node  `json:"coordinator"`
	MemberCount    int       `json:"member_count"`
	LastCommitTime time.Time `json:"last_commit_time,omitzero"`
	Lag
	Topics []TopicLag `json:"topics"` // by name
}

// ConsumerGroups lists consumer groups by name.
type ConsumerGroups struct {
	ConsumerGroups []ConsumerGroup `json:"consumer_groups"`
	// IsIncomplete means that a coordinator did not answer, so consumer groups may be missing.
	IsIncomplete bool `json:"is_incomplete"`
}

// ConsumerMember is a member of a consumer group.
type ConsumerMember struct {
	ID       string `json:"id"`
	ClientID string `json:"client_id"`
	Host     string `json:"host"`
}

// ConsumerPartition is a partition that has a committed offset or is assigned to a member.
type ConsumerPartition struct {
	Topic           string    `json:"topic"`
	Partition       int32     `json:"partition"`
	Group           ids.Group `json:"group"`
	MemberID        string    `json:"member_id,omitempty"`
	CommittedOffset *int64    `json:"committed_offset"` // nil before the first commit
	LogEnd          *int64    `json:"log_end"`          // nil if no leader reported it
	Lag             *int64    `json:"lag"`              // nil if either is nil
}

// ConsumerGroupDetail adds the members and partitions.
type ConsumerGroupDetail struct {
	ConsumerGroup
	Members    []ConsumerMember    `json:"members"`
	Partitions []ConsumerPartition `json:"partitions"` // by topic and partition
}

// ListConsumerGroups returns every consumer group with its lag.
func (c *Client) ListConsumerGroups(ctx context.Context) (*ConsumerGroups, error) {
	return call[ConsumerGroups](ctx, c, http.MethodGet, "/consumer-groups", nil)
}

// DescribeConsumerGroup returns a consumer group's members and its lag in each partition.
func (c *Client) DescribeConsumerGroup(ctx context.Context, name string) (*ConsumerGroupDetail, error) {
	// A path segment cannot carry every legal name, such as "..".
	return call[ConsumerGroupDetail](ctx, c, http.MethodGet, "/consumer-groups/detail?name="+url.QueryEscape(name), nil)
}
