package api

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// DeleteTopicResponse has a PurgeTime if the topic can be undeleted until then.
type DeleteTopicResponse struct {
	PurgeTime time.Time `json:"purge_time,omitzero"`
}

// DeletedTopic is a topic that can be undeleted until PurgeTime, unless a disk fills.
type DeletedTopic struct {
	Name         string    `json:"name"`
	ID           string    `json:"topic_id"`
	GroupCount   int       `json:"group_count"`
	DeletionTime time.Time `json:"deletion_time"`
	PurgeTime    time.Time `json:"purge_time"`
}

// DeletedTopics lists topics in the order of their deletions.
type DeletedTopics struct {
	Topics        []DeletedTopic `json:"topics"`
	IsUnconfirmed bool           `json:"is_unconfirmed,omitempty"` // as in Topics
}

// DeletedTopicRequest selects among the deleted topics of one name. Without TopicID, an undeletion takes the last that
// was deleted, and a purge takes all.
type DeletedTopicRequest struct {
	TopicID string `json:"topic_id,omitempty"`
}

// DeleteTopic deletes a topic, which can be undeleted for a while.
func (c *Client) DeleteTopic(ctx context.Context, name string) error {
	return c.DeleteTopicWithID(ctx, name, "")
}

// DeleteTopicWithID is DeleteTopic for the topic with that TopicDetail.ID only, unless id is empty.
func (c *Client) DeleteTopicWithID(ctx context.Context, name, id string) error {
	_, err := c.DeleteOrPurgeTopic(ctx, name, id, false)
	return err
}

// DeleteOrPurgeTopic is DeleteTopicWithID. With isPurge, the records are removed at once.
func (c *Client) DeleteOrPurgeTopic(ctx context.Context, name, id string, isPurge bool) (*DeleteTopicResponse, error) {
	query := url.Values{}
	if id != "" {
		query.Set("topic_id", id)
	}
	if isPurge {
		query.Set("purge", "true")
	}
	return callTopic[DeleteTopicResponse](ctx, c, http.MethodDelete, name, (&url.URL{RawQuery: query.Encode()}).String(), nil)
}

// ListDeletedTopics returns the topics that can be undeleted.
func (c *Client) ListDeletedTopics(ctx context.Context) (*DeletedTopics, error) {
	return call[DeletedTopics](ctx, c, http.MethodGet, "/deleted-topics", nil)
}

// UndeleteTopic gives a deleted topic its name back. id may be empty.
func (c *Client) UndeleteTopic(ctx context.Context, name, id string) (*Topic, error) {
	return callTopic[Topic](ctx, c, http.MethodPost, name, "/undelete", DeletedTopicRequest{TopicID: id})
}

// PurgeTopic removes the records of deleted topics. id may be empty.
func (c *Client) PurgeTopic(ctx context.Context, name, id string) error {
	_, err := callTopic[Empty](ctx, c, http.MethodPost, name, "/purge", DeletedTopicRequest{TopicID: id})
	return err
}
