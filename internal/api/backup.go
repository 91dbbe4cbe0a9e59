package api

import (
	"context"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"slices"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/node/transactions"
	"pacelog/internal/replica"
	"pacelog/internal/storage/segment"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// MaxClusterVersionHeader states the newest cluster version that the client knows.
const MaxClusterVersionHeader = "Pacelog-Max-Cluster-Version"

// BackupCatalog is a cluster's metadata, with every change that had committed before the request.
type BackupCatalog struct {
	Cluster        ids.Cluster     `json:"cluster,string"`
	ClusterVersion version.Cluster `json:"cluster_version"`
	// SkippedGroups is empty from version 0.3.0.
	SkippedGroups controller.SkippedGroups `json:"skipped_groups"`
	IsRestoring   bool                     `json:"is_restoring,omitempty"`
	controller.Export
	// StreamedUsers replaces Users on the server, which must not hold all of them decoded.
	StreamedUsers iter.Seq[controller.User] `json:"-"`
}

// SnapshotRequest asks a group's leader for a snapshot.
type SnapshotRequest struct {
	Earlier replica.History `json:"earlier"` // of the snapshot whose records the caller has
	// ListsTransactions asks the leader of a group of controller.TransactionsTopic for Snapshot.Transactions.
	ListsTransactions bool `json:"lists_transactions,omitempty"`
	// HoldsDeletions, unless nil, starts or ends a hold of the group's DeleteRecords requests, which expires after 15 s.
	HoldsDeletions *bool `json:"holds_deletions,omitempty"`
}

// MaxSnapshotBatchLength bounds SnapshotBatchRequest.Groups.
const MaxSnapshotBatchLength = 2048

// SnapshotBatchRequest asks one node for the snapshots of groups that it leads.
type SnapshotBatchRequest struct {
	Groups []GroupSnapshotRequest `json:"groups"`
}

// GroupSnapshotRequest is one element of a SnapshotBatchRequest.
type GroupSnapshotRequest struct {
	ID ids.Group `json:"id"`
	SnapshotRequest
}

// SnapshotBatch has the snapshots of the first requested groups, in their order: at least one, and all unless they are large.
type SnapshotBatch struct {
	Snapshots []*node.Snapshot `json:"snapshots"`
}

// BlocksRequest asks the node that took a snapshot for its records.
type BlocksRequest struct {
	Term    int64         `json:"term"`
	Offsets segment.Range `json:"offsets"`
}

// RestoreProgress is the state of a restore, and after its first step the placement of its groups.
type RestoreProgress struct {
	controller.RestoreState
	Groups []controller.Group `json:"groups"`
	// TopicConfig is set for a step that restores one topic. Groups is then in the order of its partitions.
	TopicConfig *controller.TopicConfig `json:"topic_config,omitempty"`
}

// EncodeSnapshotBlocks returns the response to a BlocksRequest: two varints, then the blocks as they are stored.
func EncodeSnapshotBlocks(result *node.SnapshotBlocks) *Binary {
	var header wire.Writer
	header.PutInt(result.CleanPoint)
	header.PutInt(result.PurgePoint)
	parts := []Binary{header.Buffer}
	for _, block := range result.Blocks {
		parts = append(parts, block.Encoded)
	}
	return new(slices.Concat(parts...))
}

// GetBackupCatalog returns the topics, settings, users with their SCRAM verifiers, and ACLs.
func (c *Client) GetBackupCatalog(ctx context.Context) (*BackupCatalog, error) {
	return call[BackupCatalog](ctx, c, http.MethodGet, "/backup/catalog", nil)
}

// TakeSnapshot requires that the client's node leads the group.
func (c *Client) TakeSnapshot(ctx context.Context, group ids.Group, request SnapshotRequest) (*node.Snapshot, error) {
	return call[node.Snapshot](ctx, c, http.MethodPost, fmt.Sprintf("/backup/groups/%d/snapshot", group), request)
}

// TakeSnapshotBatch requires that the client's node leads all the groups. Release 0.5.0 answers controller.CodeNotFound.
func (c *Client) TakeSnapshotBatch(ctx context.Context, groups []GroupSnapshotRequest) ([]*node.Snapshot, error) {
	batch, err := postToOptionalRoute[SnapshotBatch](ctx, c, "/backup/snapshots", SnapshotBatchRequest{Groups: groups})
	if err != nil {
		return nil, err
	}
	if count := len(batch.Snapshots); count == 0 || count > len(groups) || slices.Contains(batch.Snapshots, nil) {
		return nil, fmt.Errorf("the response has %d snapshots, expected 1 to %d that are not null", count, len(groups))
	}
	return batch.Snapshots, nil
}

// ListCommits requires that the client's node leads the group, which is one of controller.TransactionsTopic.
func (c *Client) ListCommits(ctx context.Context, group ids.Group, query transactions.CommitQuery) (*transactions.Commits, error) {
	return postToOptionalRoute[transactions.Commits](ctx, c, fmt.Sprintf("/backup/groups/%d/commits", group), query)
}

// ReadSnapshotBlocks returns the first blocks of the requested offsets, with verified checksums.
func (c *Client) ReadSnapshotBlocks(ctx context.Context, group ids.Group, request BlocksRequest) (*node.SnapshotBlocks, error) {
	content, err := call[Binary](ctx, c, http.MethodPost, fmt.Sprintf("/backup/groups/%d/blocks", group), request)
	if err != nil {
		return nil, err
	}
	r := wire.Reader{Buffer: *content}
	result := &node.SnapshotBlocks{CleanPoint: r.GetInt(), PurgePoint: r.GetInt()}
	result.Blocks, err = segment.DecodeBlocks(r.Buffer)
	if start := request.Offsets.Start; err == nil && (len(result.Blocks) == 0 || result.Blocks[0].Start > start || result.Blocks[0].End <= start) {
		err = fmt.Errorf("the response lacks offset %d", start)
	}
	return result, err
}

// ReadProducerFile returns the next part of one of a snapshot's producer files.
func (c *Client) ReadProducerFile(ctx context.Context, group ids.Group, name string, position int64) (*Binary, error) {
	path := fmt.Sprintf("/backup/groups/%d/producers/%s/%d", group, url.PathEscape(name), position)
	return call[Binary](ctx, c, http.MethodGet, path, nil)
}

// RunRestoreStep changes the catalog of a cluster that is being restored.
func (c *Client) RunRestoreStep(ctx context.Context, step controller.RestoreStep) (*RestoreProgress, error) {
	return call[RestoreProgress](ctx, c, http.MethodPost, "/restore", step)
}

// RestoreTarget is a group of a running restore, on the client's node.
type RestoreTarget struct {
	BackupID string
	Group    ids.Group
}

func (t RestoreTarget) getPath() string {
	return fmt.Sprintf("/restore/%s/groups/%d", url.PathEscape(t.BackupID), t.Group)
}

// RestoreReplica creates an initial voter's replica from a snapshot's state, unless it exists. Its log starts at logStart
// or later.
func (c *Client) RestoreReplica(ctx context.Context, target RestoreTarget, state Binary, logStart int64) (*node.RestoredReplica, error) {
	return call[node.RestoredReplica](ctx, c, http.MethodPut, fmt.Sprintf("%s/replica/%d", target.getPath(), logStart), state)
}

// RestoreBlocks durably stores concatenated blocks.
func (c *Client) RestoreBlocks(ctx context.Context, target RestoreTarget, blocks Binary) error {
	return send(ctx, c, http.MethodPost, target.getPath()+"/blocks", blocks)
}

// RestoreProducerFile stores the next part of a producer file.
func (c *Client) RestoreProducerFile(ctx context.Context, target RestoreTarget, name string, position int64, part Binary) error {
	return send(ctx, c, http.MethodPut, fmt.Sprintf("%s/producers/%s/%d", target.getPath(), url.PathEscape(name), position), part)
}
