package admin

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"net/http"
	"slices"
	"strconv"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/node/snapshots"
	"pacelog/internal/node/transactions"
	"pacelog/internal/storage/producerstore"
	"pacelog/internal/storage/segment"
	"pacelog/internal/version"
)

// The requests that carry a group's data are answered by the node that holds it, and never relayed.

// restoreJobBytes is the size of one paced write of restored blocks.
const restoreJobBytes = 512 << 10

// catalogBufferBytes is the size of one write of a streamed catalog.
const catalogBufferBytes = 64 << 10

func (s *Service) getBackupRoutes() map[string]http.Handler {
	const prefix = " " + api.PathPrefix
	return map[string]http.Handler{
		"GET" + prefix + "/backup/catalog":                                           serveJSON(s.getBackupCatalog),
		"POST" + prefix + "/backup/groups/{id}/snapshot":                             serveJSON(s.takeSnapshot),
		"POST" + prefix + "/backup/snapshots":                                        serveJSON(s.takeSnapshotBatch),
		"POST" + prefix + "/backup/groups/{id}/commits":                              serveJSON(s.listCommits),
		"POST" + prefix + "/backup/groups/{id}/blocks":                               serveJSON(s.readSnapshotBlocks),
		"GET" + prefix + "/backup/groups/{id}/producers/{file}/{position}":           serveJSON(s.readProducerFile),
		"POST" + prefix + "/restore":                                                 serveJSON(s.runRestoreStep),
		"PUT" + prefix + "/restore/{backup}/groups/{id}/replica/{offset}":            serveJSON(s.restoreReplica),
		"POST" + prefix + "/restore/{backup}/groups/{id}/blocks":                     serveJSON(s.restoreBlocks),
		"PUT" + prefix + "/restore/{backup}/groups/{id}/producers/{file}/{position}": serveJSON(s.restoreProducerFile),
	}
}

// awaitResult is node.Await for an operation with a result and an error.
func awaitResult[T any](ctx context.Context, start func(done func(T, error))) (T, error) {
	type outcome struct {
		value T
		err   error
	}
	result, err := node.Await(ctx, func(done func(outcome)) {
		start(func(value T, err error) { done(outcome{value, err}) })
	})
	return result.value, errors.Join(err, result.err)
}

// classifyProducerError marks the failures that a new attempt overcomes.
func classifyProducerError(err error) error {
	if errors.Is(err, producerstore.ErrRunUnavailable) || errors.Is(err, producerstore.ErrLoading) {
		return newError(api.CodeUnavailable, "%v", err)
	}
	return err
}

func parsePathNumber(request *http.Request, name string) (int64, error) {
	number, err := strconv.ParseUint(request.PathValue(name), 10, 63)
	if err != nil {
		return 0, newError(controller.CodeInvalid, "%s %.40q is not a non-negative integer", name, request.PathValue(name))
	}
	return int64(number), nil
}

// getConfirmedCatalog returns a catalog with every change that had committed before the call.
func (s *Service) getConfirmedCatalog(ctx context.Context) (*controller.Catalog, error) {
	if _, err := s.getCatalog(); err != nil {
		return nil, err
	}
	result, err := node.Await(ctx, func(done func(node.TopicConfirmation)) { s.node.ConfirmTopics(nil, false, done) })
	if err == nil && !result.IsCatalogConfirmed {
		err = newError(api.CodeUnavailable, "node %d cannot confirm its metadata with a leader of the metadata group", s.node.GetID())
	}
	return s.node.GetCatalog(), err
}

func (s *Service) getBackupCatalog(request *http.Request, _ *api.Empty) (*api.BackupCatalog, error) {
	catalog, err := s.getConfirmedCatalog(request.Context())
	if err != nil {
		return nil, err
	}
	return &api.BackupCatalog{
		Cluster: s.node.GetCluster(), ClusterVersion: catalog.ClusterVersion, SkippedGroups: catalog.GetSkippedGroups(),
		Export: catalog.BuildExportWithoutUsers(), StreamedUsers: catalog.IterateUsers(), IsRestoring: catalog.Restore.IsRunning(),
	}, nil
}

// writeBackupCatalog encodes one user or ACL at a time, because their whole encoding can exceed the memory limit.
func writeBackupCatalog(writer io.Writer, catalog *api.BackupCatalog) error {
	otherFields, err := json.Marshal(struct {
		*api.BackupCatalog
		// These shadow the fields of BackupCatalog.
		Users     struct{} `json:"users,omitzero"`
		ACLs      struct{} `json:"acls,omitzero"`
		TypedACLs struct{} `json:"typed_acls,omitzero"`
	}{BackupCatalog: catalog})
	if err != nil {
		return err
	}
	buffer := bufio.NewWriterSize(writer, catalogBufferBytes) // it repeats its first error on every later call
	_, _ = buffer.Write(otherFields[:len(otherFields)-len("}")])
	if err := writeArrayField(buffer, "users", catalog.StreamedUsers); err != nil {
		return err
	}
	if err := writeArrayField(buffer, "acls", slices.Values(catalog.ACLs)); err != nil {
		return err
	}
	if len(catalog.TypedACLs) > 0 {
		if err := writeArrayField(buffer, "typed_acls", slices.Values(catalog.TypedACLs)); err != nil {
			return err
		}
	}
	_, _ = buffer.WriteString("}\n")
	return buffer.Flush()
}

// writeArrayField continues a JSON object that has a field already.
func writeArrayField[T any](buffer *bufio.Writer, name string, elements iter.Seq[T]) error {
	_, _ = buffer.WriteString(`,"` + name + `":[`)
	separator := ""
	for element := range elements {
		encoded, err := json.Marshal(element)
		if err != nil {
			return err
		}
		_, _ = buffer.WriteString(separator)
		if _, err := buffer.Write(encoded); err != nil {
			return err
		}
		separator = ","
	}
	return buffer.WriteByte(']')
}

// checkBackupClient refuses a client that would leave out what it does not know of the catalog. Releases up to 0.5.0 do
// not state their version. Only those before 0.5.0 copy controller.TransactionsTopic.
func checkBackupClient(catalog *controller.Catalog, statedVersion string, id ids.Group, body *api.SnapshotRequest) error {
	clientVersion := version.Cluster5
	if group := catalog.Groups[id]; statedVersion != "" {
		number, err := strconv.Atoi(statedVersion)
		if err != nil {
			return newError(controller.CodeInvalid, "%s %.40q is not an integer", api.MaxClusterVersionHeader, statedVersion)
		}
		clientVersion = version.Cluster(number)
	} else if group != nil && group.Topic == controller.TransactionsTopic && !body.ListsTransactions {
		clientVersion = version.Cluster4
	}
	if clientVersion < catalog.ClusterVersion {
		return newError(controller.CodeConflict, "the cluster has version %d, and this client supports at most version %d, so its backup would be incomplete; "+
			"use the release of the nodes", catalog.ClusterVersion, clientVersion)
	}
	return nil
}

func (s *Service) takeSnapshot(request *http.Request, body *api.SnapshotRequest) (*node.Snapshot, error) {
	id, err := parsePathNumber(request, "id")
	if err != nil {
		return nil, err
	}
	return s.takeGroupSnapshot(request, ids.Group(id), body)
}

func (s *Service) takeGroupSnapshot(request *http.Request, id ids.Group, body *api.SnapshotRequest) (*node.Snapshot, error) {
	if err := checkBackupClient(s.node.GetCatalog(), request.Header.Get(api.MaxClusterVersionHeader), id, body); err != nil {
		return nil, err
	}
	if body.HoldsDeletions != nil {
		s.node.GetSnapshots().SetDeletionHold(id, *body.HoldsDeletions)
	}
	snapshot, err := awaitResult(request.Context(), func(done func(*node.Snapshot, error)) {
		s.node.GetSnapshots().TakeSnapshot(id, body.Earlier, done)
	})
	if err != nil {
		return nil, err
	}
	snapshot.Cluster = s.node.GetCluster()
	if body.ListsTransactions {
		snapshot.Transactions, err = awaitResult(request.Context(), func(done func([]transactions.Description, error)) {
			s.node.GetTransactions().ListGroupTransactions(id, done)
		})
	}
	return snapshot, err
}

func (s *Service) listCommits(request *http.Request, query *transactions.CommitQuery) (*transactions.Commits, error) {
	id, err := parsePathNumber(request, "id")
	if err != nil {
		return nil, err
	}
	if query.HoldMillis < 0 || query.HoldMillis > transactions.MaxCommitHold.Milliseconds() {
		return nil, newError(controller.CodeInvalid, "hold_ms is %d, expected 0 to %d", query.HoldMillis, transactions.MaxCommitHold.Milliseconds())
	}
	return awaitResult(request.Context(), func(done func(*transactions.Commits, error)) { s.node.ListCommits(ids.Group(id), *query, done) })
}

func (s *Service) readSnapshotBlocks(request *http.Request, body *api.BlocksRequest) (*api.Binary, error) {
	id, err := parsePathNumber(request, "id")
	if err != nil {
		return nil, err
	}
	if body.Offsets.Start >= body.Offsets.End {
		return nil, newError(controller.CodeInvalid, "offsets.start %d must be below offsets.end %d", body.Offsets.Start, body.Offsets.End)
	}
	result, err := awaitResult(request.Context(), func(done func(*node.SnapshotBlocks, error)) {
		s.node.GetSnapshots().ReadSnapshotBlocks(ids.Group(id), body.Term, body.Offsets, done)
	})
	if err != nil {
		return nil, err
	}
	return api.EncodeSnapshotBlocks(result), nil
}

func (s *Service) readProducerFile(request *http.Request, _ *api.Empty) (*api.Binary, error) {
	id, idErr := parsePathNumber(request, "id")
	position, err := parsePathNumber(request, "position")
	if err = errors.Join(idErr, err); err != nil {
		return nil, err
	}
	content, err := awaitResult(request.Context(), func(done func([]byte, error)) {
		s.node.GetSnapshots().ReadProducerFile(ids.Group(id), request.PathValue("file"), position, done)
	})
	return new(api.Binary(content)), classifyProducerError(err)
}

func (s *Service) runRestoreStep(request *http.Request, step *controller.RestoreStep) (*api.RestoreProgress, error) {
	catalog, err := s.execute(request.Context(), controller.Command{Restore: step})
	if err != nil {
		return nil, err
	}
	if step.Topic != nil {
		return describeTopicRestore(catalog, step)
	}
	if catalog.Restore.BackupID != step.BackupID {
		return nil, newError(api.CodeOutcomeUnknown, "node %d has not applied the start of the restore yet", s.node.GetID())
	}
	progress := &api.RestoreProgress{RestoreState: catalog.Restore, Groups: []controller.Group{}}
	for _, id := range catalog.GetGroupIDs() {
		if step.Begin != nil && catalog.Restore.HasGroup(id) {
			progress.Groups = append(progress.Groups, *catalog.Groups[id])
		}
	}
	return progress, nil
}

func describeTopicRestore(catalog *controller.Catalog, step *controller.RestoreStep) (*api.RestoreProgress, error) {
	topic := catalog.FindRestoredTopic(step.BackupID, step.Topic)
	if topic == nil {
		return nil, newError(controller.CodeConflict, "the restored topic %q has been deleted", step.Topic.Name)
	}
	progress := &api.RestoreProgress{RestoreState: controller.RestoreState{BackupID: step.BackupID, IsFinished: !topic.IsRestoring()}, TopicConfig: &topic.Config}
	for _, id := range topic.Groups {
		progress.Groups = append(progress.Groups, *catalog.Groups[id])
	}
	return progress, nil
}

// getRestoreTarget returns the group of the running restore that the request's path names.
func (s *Service) getRestoreTarget(request *http.Request) (ids.Group, error) {
	id, err := parsePathNumber(request, "id")
	if err != nil {
		return 0, err
	}
	catalog, err := s.getCatalog()
	if err == nil && catalog.Groups[ids.Group(id)] == nil { // another node has begun the restore
		catalog, err = s.getConfirmedCatalog(request.Context())
	}
	if err != nil {
		return 0, err
	}
	if group := ids.Group(id); catalog.GetRestoringBackup(group) == request.PathValue("backup") && catalog.Groups[group] != nil {
		return group, nil
	}
	if refusal := catalog.Restore.CheckRunning(request.PathValue("backup")); refusal != nil {
		return 0, refusal
	}
	return 0, newError(controller.CodeNotFound, "group ID %d is not being restored", id)
}

func (s *Service) restoreReplica(request *http.Request, state *api.Binary) (*node.RestoredReplica, error) {
	group, err := s.getRestoreTarget(request)
	if err != nil {
		return nil, err
	}
	logStart, err := parsePathNumber(request, "offset")
	if err != nil {
		return nil, err
	}
	result, err := awaitResult(request.Context(), func(done func(*node.RestoredReplica, error)) {
		s.node.GetSnapshots().RestoreReplica(group, *state, logStart, done)
	})
	if errors.Is(err, snapshots.ErrNotInitialVoter) {
		return nil, newError(controller.CodeNotFound, "%v", err)
	}
	return result, err
}

func (s *Service) restoreBlocks(request *http.Request, content *api.Binary) (*api.Empty, error) {
	group, err := s.getRestoreTarget(request)
	if err != nil {
		return nil, err
	}
	blocks, err := segment.DecodeBlocks(*content)
	if err != nil {
		return nil, newError(controller.CodeInvalid, "invalid blocks: %v", err)
	}
	for len(blocks) > 0 && err == nil {
		count := segment.CountBlocksWithin(blocks, restoreJobBytes)
		job, isLast := blocks[:count], count == len(blocks)
		err = awaitError(request.Context(), func(done func(error)) {
			s.node.GetSnapshots().RestoreBlocks(group, job, isLast, done)
		})
		blocks = blocks[count:]
	}
	return &api.Empty{}, err
}

func (s *Service) restoreProducerFile(request *http.Request, content *api.Binary) (*api.Empty, error) {
	group, groupErr := s.getRestoreTarget(request)
	position, err := parsePathNumber(request, "position")
	if err = errors.Join(groupErr, err); err != nil {
		return nil, err
	}
	return &api.Empty{}, classifyProducerError(awaitError(request.Context(), func(done func(error)) {
		s.node.GetSnapshots().RestoreProducerFile(group, request.PathValue("file"), position, *content, done)
	}))
}
