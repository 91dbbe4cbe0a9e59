package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/node/health"
	"pacelog/internal/retry"
	"pacelog/internal/storage/segment"
	"pacelog/internal/version"
)

const (
	// uploadBytes is the size of one request, each of which ends with a sync.
	uploadBytes = 4 << 20
	// accessBatchLength users or ACLs go into one command.
	accessBatchLength       = 10_000
	replicationPollInterval = 250 * time.Millisecond

	// Values of node.ReplicaReport.Role.
	leaderRole, learnerRole = "leader", "learner"
)

// ErrAlreadyRestored means that an earlier Restore of the same backup has finished.
var ErrAlreadyRestored = errors.New("the cluster has already been restored from this backup")

// RestoreOptions change the restored topics. A repeated Restore may omit those of the first, and fails with others.
type RestoreOptions struct {
	ReplicaCount int
	TopicConfig  map[string]string
	Credentials  api.CredentialPolicy // empty keeps them
	// Topic, if set, restores only that topic, into a running cluster. NewName may rename it.
	Topic, NewName string
}

// restoration is one run of Restore.
type restoration struct {
	*Backup
	cluster     *Cluster
	progress    Progress
	copiedBytes atomic.Int64
	// needsCompaction selects the groups whose retention by size must not start before they are as compacted as their source.
	needsCompaction map[ids.Group]bool
	isLeaving       map[ids.Node]bool
	awaitedGroups   []controller.Group // must all be replicated
	// sourceGroups maps each restored group's ID to that in the backup. It is nil if the groups keep their IDs.
	sourceGroups map[ids.Group]ids.Group
}

// Restore verifies the backup, loads it into a new cluster, and waits until all replicas hold it. Each step is
// idempotent, so a repeated call continues an interrupted one.
func (b *Backup) Restore(ctx context.Context, cluster *Cluster, options RestoreOptions, progress Progress) (*Summary, error) {
	r := &restoration{Backup: b, cluster: cluster, progress: progress}
	// A wrong address or login should not wait for the verification.
	target, err := retryRequest(ctx, cluster, func() (*api.BackupCatalog, error) { return cluster.Client.GetBackupCatalog(ctx) })
	if err != nil {
		return nil, err
	}
	if target.ClusterVersion < b.manifest.ClusterVersion {
		return nil, fmt.Errorf("the backup has cluster version %d, and the cluster has version %d; "+
			"upgrade every node, then run pacelog cluster finalize-upgrade", b.manifest.ClusterVersion, target.ClusterVersion)
	}
	if options.Topic != "" {
		if target.ClusterVersion < version.Cluster5 { // A metadata leader of an earlier release would ignore the step's topic.
			return nil, fmt.Errorf("a restore of one topic needs cluster version 5, and the cluster has version %d; "+
				"upgrade every node, then run pacelog cluster finalize-upgrade", target.ClusterVersion)
		}
		return r.restoreTopic(ctx, options)
	}
	summary, err := b.Verify(ctx, progress)
	if err != nil {
		return nil, err
	}
	placement, err := r.runStep(ctx, controller.RestoreStep{Begin: &controller.BeginRestore{
		Topics: b.catalog.Topics, NextGroup: b.catalog.NextGroup, ReplicaCount: options.ReplicaCount, SetConfig: options.TopicConfig,
	}})
	if err != nil {
		return nil, err
	}
	if placement.IsFinished {
		return summary, ErrAlreadyRestored
	}
	if err := r.findGroupsToCompact(ctx); err != nil {
		return nil, err
	}
	if err := r.restoreGroups(ctx, placement.Groups); err != nil {
		return nil, err
	}
	return b.manifest.summarize(r.copiedBytes.Load()), r.finishCatalog(ctx, options.Credentials == api.ResetCredentials)
}

// restoreGroups returns once every voter of groups holds its records.
func (r *restoration) restoreGroups(ctx context.Context, groups []controller.Group) error {
	if err := r.findLeavingNodes(ctx); err != nil {
		return err
	}
	var totalBytes int64
	for _, group := range r.manifest.Groups {
		totalBytes += group.sumChunkBytes()
	}
	r.progress.StartPhase("uploading", totalBytes)
	if err := runWorkers(ctx, groups, r.restoreGroup); err != nil {
		return err
	}
	r.progress.StartPhase("replicating", totalBytes)
	r.awaitedGroups = groups
	return r.waitForReplicas(ctx)
}

func (r *restoration) getSourceID(id ids.Group) ids.Group {
	if r.sourceGroups == nil {
		return id
	}
	return r.sourceGroups[id]
}

// getCopy returns nil for a group that is not being restored.
func (r *restoration) getCopy(id ids.Group) *groupCopy { return r.manifest.Groups[r.getSourceID(id)] }

func (r *restoration) runStep(ctx context.Context, step controller.RestoreStep) (*api.RestoreProgress, error) {
	step.BackupID = r.manifest.ID
	return retryRequest(ctx, r.cluster, func() (*api.RestoreProgress, error) { return r.cluster.Client.RunRestoreStep(ctx, step) })
}

// finishCatalog comes last, so that no restored user can log in to an incomplete cluster.
func (r *restoration) finishCatalog(ctx context.Context, resetsCredentials bool) error {
	var steps []controller.RestoreStep
	for owners := range slices.Chunk(r.catalog.RevokedOwners, accessBatchLength) {
		steps = append(steps, controller.RestoreStep{RevokedOwners: owners})
	}
	for quotas := range slices.Chunk(r.catalog.Quotas, accessBatchLength) {
		steps = append(steps, controller.RestoreStep{Quotas: quotas})
	}
	keptUsers, keptACLs := r.catalog.Users, slices.Concat(r.catalog.ACLs, r.catalog.TypedACLs)
	if resetsCredentials {
		keptUsers, keptACLs = nil, nil
	}
	for users := range slices.Chunk(keptUsers, accessBatchLength) {
		steps = append(steps, controller.RestoreStep{Users: users})
	}
	for acls := range slices.Chunk(keptACLs, accessBatchLength) {
		steps = append(steps, controller.RestoreStep{ACLs: acls})
	}
	for _, step := range steps {
		if _, err := r.runStep(ctx, step); err != nil {
			return err
		}
	}
	if resetsCredentials { // An earlier run may have added users. A finished restore is not repeated, so this comes first.
		if err := r.cluster.Client.RevokeAll(ctx); err != nil {
			return fmt.Errorf("reset the credentials: %w", err)
		}
	}
	_, err := r.runStep(ctx, controller.RestoreStep{Finish: &controller.FinishRestore{Settings: r.catalog.Settings}})
	return err
}

// restoreGroup uploads the data to the first initial voter, and only then creates the others, which backfill from it.
func (r *restoration) restoreGroup(ctx context.Context, group controller.Group) error {
	upload := groupUpload{restoration: r, target: api.RestoreTarget{BackupID: r.manifest.ID, Group: group.ID}}
	if upload.copy = r.getCopy(group.ID); upload.copy == nil {
		return fmt.Errorf("%w: %s lacks group %s", ErrDamaged, r.directory.getManifestPath(), group.GetName())
	}
	state, err := r.directory.readVerified(r.getSourceID(group.ID), upload.copy.State)
	if err != nil {
		return err
	}
	isUploaded := false
	var lostNodes []ids.Node
	var refusal error // of a leaving node, whose disk may be full
	for _, initialVoter := range group.InitialVoters {
		attempt := func() error { return upload.restoreReplica(ctx, initialVoter.Node, state, !isUploaded) }
		if r.isLeaving[initialVoter.Node] {
			err = attempt() // it may be dead
		} else {
			err = r.cluster.retryWithProgress(ctx, &upload.reportedEnd, attempt)
		}
		switch {
		case err == nil:
			isUploaded = true
		case isNotFound(err) || r.isLeaving[initialVoter.Node] && r.cluster.IsTransient(err):
			lostNodes = append(lostNodes, initialVoter.Node) // the group's leader replaces it
		case r.cluster.IsTransient(err):
			return fmt.Errorf("restore group %s on node %d: %w; restart or decommission that node, then repeat the command",
				group.GetName(), initialVoter.Node, err)
		default:
			refusal = fmt.Errorf("restore group %s on node %d: %w", group.GetName(), initialVoter.Node, err)
			if !r.isLeaving[initialVoter.Node] || !errors.As(err, new(*api.Error)) {
				return refusal
			}
			lostNodes = append(lostNodes, initialVoter.Node)
		}
	}
	if refusal != nil && !isUploaded {
		err := r.cluster.retryWithProgress(ctx, &upload.reportedEnd, func() error { return upload.restoreReplacement(ctx, lostNodes, state) })
		if errors.Is(err, errNoReplacement) {
			return refusal
		} else if err != nil {
			return fmt.Errorf("%w; its replacement: %w", refusal, err)
		}
	}
	if 2*len(lostNodes) < len(group.InitialVoters) {
		return nil
	}
	// An earlier run may have got far enough for the group to move.
	if _, err := retryRequest(ctx, r.cluster, func() (*api.Client, error) { return r.cluster.connectLeader(ctx, group.ID) }); err != nil {
		return fmt.Errorf("group %s lost a majority of its voters (nodes %v) before it was restored: %w; "+
			"restore into a new cluster, with empty data directories", group.GetName(), lostNodes, err)
	}
	return nil
}

func (r *restoration) findLeavingNodes(ctx context.Context) error {
	list, err := retryRequest(ctx, r.cluster, func() (*api.Nodes, error) { return r.cluster.Client.ListNodes(ctx) })
	if err != nil {
		return err
	}
	r.isLeaving = map[ids.Node]bool{}
	for _, member := range list.Nodes {
		r.isLeaving[member.ID] = member.State == controller.NodeDecommissioning || member.State == controller.NodeDecommissioned
	}
	return nil
}

// findGroupsToCompact reads the target's settings, which the options of any run may have changed from the backup's.
func (r *restoration) findGroupsToCompact(ctx context.Context) error {
	target, err := retryRequest(ctx, r.cluster, func() (*api.BackupCatalog, error) { return r.cluster.Client.GetBackupCatalog(ctx) })
	if err != nil {
		return err
	}
	r.needsCompaction = map[ids.Group]bool{}
	for _, topic := range target.Topics {
		for _, id := range topic.Groups {
			r.needsCompaction[id] = limitsCompactedSize(&topic.Config)
		}
	}
	return nil
}

type groupUpload struct {
	*restoration
	target api.RestoreTarget
	copy   *groupCopy
	// reportedEnd is the offset below which the chunks are counted in the progress.
	reportedEnd int64
}

// restoreReplica creates the replica of target from state unless it exists, and with shouldUpload sends what it lacks.
func (u *groupUpload) restoreReplica(ctx context.Context, target ids.Node, state []byte, shouldUpload bool) error {
	client, err := u.cluster.getNodeClient(ctx, target)
	if err != nil {
		return err
	}
	var needs *node.RestoredReplica
	err = u.cluster.runUpload(ctx, func() (err error) {
		needs, err = client.RestoreReplica(ctx, u.target, state, u.copy.Offsets.Start)
		return err
	})
	if err != nil || !shouldUpload {
		return err
	}
	return u.sendMissingData(ctx, client, needs)
}

var errNoReplacement = errors.New("no other node is to get the group")

// restoreReplacement uploads to the node that takes the group from leavingNodes. Its replica can copy only what they hold,
// and they cannot leave before it is complete.
func (u *groupUpload) restoreReplacement(ctx context.Context, leavingNodes []ids.Node, state []byte) error {
	group, err := u.cluster.describeReplicas(ctx, u.target.Group)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(group.TargetVoters, func(id ids.Node) bool { return !slices.Contains(leavingNodes, id) })
	if index < 0 {
		return errNoReplacement
	}
	target := group.TargetVoters[index]
	// A replica that has not had its first checkpoint lacks nothing yet.
	if !slices.ContainsFunc(group.Replicas, func(replica api.Replica) bool {
		return replica.Node == target && replica.Report != nil && (hasGaps(replica.Report) || replica.Report.Position.LogEnd >= u.copy.Offsets.End)
	}) {
		return newTransientError("node %d has no replica of the group yet; repeat the command", target)
	}
	return u.restoreReplica(ctx, target, state, true)
}

func (u *groupUpload) sendMissingData(ctx context.Context, client *api.Client, needs *node.RestoredReplica) error {
	for _, producers := range u.copy.Producers {
		if needs.LacksProducers {
			if err := u.sendProducers(ctx, client, producers); err != nil {
				return err
			}
		}
	}
	for _, next := range u.copy.Chunks {
		if slices.ContainsFunc(needs.MissingOffsets, func(gap segment.Range) bool { return gap.Start < next.End && next.Start < gap.End }) {
			if err := u.sendChunk(ctx, client, next); err != nil {
				return err
			}
		}
		if next.End > u.reportedEnd {
			u.reportedEnd = next.End
			u.progress.AddBytes(next.SizeBytes)
		}
	}
	return nil
}

func (u *groupUpload) sendProducers(ctx context.Context, client *api.Client, producers producerFile) error {
	opened, err := u.directory.openFile(u.getSourceID(u.target.Group), producers.file)
	if err != nil {
		return err
	}
	defer opened.Close()
	for position := int64(0); position < producers.SizeBytes; position += uploadBytes {
		part := make([]byte, min(uploadBytes, producers.SizeBytes-position)) // the node verifies its checksums
		if _, err := opened.ReadAt(part, position); err != nil {
			return err
		}
		if err := u.cluster.runUpload(ctx, func() error { return client.RestoreProducerFile(ctx, u.target, producers.Name, position, part) }); err != nil {
			return err
		}
		u.copiedBytes.Add(int64(len(part)))
	}
	return nil
}

func (u *groupUpload) sendChunk(ctx context.Context, client *api.Client, sent chunk) error {
	content, err := u.directory.readVerified(u.getSourceID(u.target.Group), sent.file)
	if err != nil {
		return err
	}
	blocks, err := segment.DecodeBlocks(content)
	for len(blocks) > 0 && err == nil {
		count := segment.CountBlocksWithin(blocks, uploadBytes)
		part := segment.AppendEncoded(make([]byte, 0, min(len(content), uploadBytes)), blocks[:count])
		err, blocks = u.cluster.runUpload(ctx, func() error { return client.RestoreBlocks(ctx, u.target, part) }), blocks[count:]
		u.copiedBytes.Add(int64(len(part)))
	}
	return err
}

// waitForReplicas waits as long as backfill takes, but only for the timeout while a group lacks a leader, a voter
// or disk space.
func (r *restoration) waitForReplicas(ctx context.Context) error {
	isReplicated := map[*groupCopy]bool{}
	for {
		isDone, err := retryRequest(ctx, r.cluster, func() (bool, error) { return r.pollReplicas(ctx, isReplicated) })
		if err != nil || isDone {
			return err
		}
		if !retry.Sleep(ctx, replicationPollInterval) {
			return ctx.Err()
		}
	}
}

func (r *restoration) pollReplicas(ctx context.Context, isReplicated map[*groupCopy]bool) (isDone bool, err error) {
	list, err := r.cluster.Client.ListGroups(ctx, "")
	if err != nil {
		return false, err
	}
	isDone = true
	for _, group := range list.Groups {
		switch restored := r.getCopy(group.ID); {
		case restored == nil || isReplicated[restored]:
		case group.Health != api.GroupHealthy && group.Health != api.GroupMoving && !isDone: // one such group per poll is inspected
		default:
			isComplete, err := r.areVotersComplete(ctx, group.ID)
			if isNotFound(err) {
				return false, newUnlistedError(group.Name)
			}
			if err != nil {
				return false, err
			}
			if isReplicated[restored] = isComplete; isComplete {
				r.progress.AddBytes(restored.sumChunkBytes())
			} else {
				isDone = false
			}
		}
	}
	// The list is from one node's catalog, which may be outdated.
	if index := slices.IndexFunc(r.awaitedGroups, func(group controller.Group) bool { return !isReplicated[r.getCopy(group.ID)] }); isDone && index >= 0 {
		return false, newUnlistedError(r.awaitedGroups[index].GetName())
	}
	return isDone, nil
}

func newUnlistedError(groupName string) error {
	return newTransientError("the server does not list group %s; unless its topic was deleted, repeat the command with a server that reaches its peers", groupName)
}

// areVotersComplete asks the replicas themselves, because the announced in-step set always includes the leader, and a
// group's health depends on the links of the node that reports it.
func (r *restoration) areVotersComplete(ctx context.Context, id ids.Group) (bool, error) {
	group, err := r.cluster.describeReplicas(ctx, id)
	if err != nil {
		return false, err
	}
	var leader *node.ReplicaReport
	voters, hasSource := map[ids.Node]*node.ReplicaReport{}, false
	for _, replica := range group.Replicas {
		report := replica.Report
		if report == nil {
			continue
		}
		hasSource = hasSource || !hasGaps(report)
		if replica.Node == group.Leader || report.Role == leaderRole {
			leader = report
		}
		if slices.Contains(group.Voters, replica.Node) && report.Role != learnerRole {
			voters[replica.Node] = report
		}
	}
	if leader == nil || len(voters) < len(group.Voters) {
		return false, newTransientError("group %s lacks a leader or a voter; see pacelog cluster status, then repeat the command", group.Name)
	}
	if !hasSource {
		return false, newTransientError("no running replica of group %s holds all of its records; repeat the command", group.Name)
	}
	if err := r.checkFreeSpace(ctx, group.Name, voters); err != nil {
		return false, err
	}
	var requiredPoint int64
	end := r.getCopy(id).Offsets.End
	if r.needsCompaction[id] {
		requiredPoint = min(leader.Position.CompactionPoint, end)
		if leader.AllowedCompactionPoint != nil {
			requiredPoint = min(requiredPoint, *leader.AllowedCompactionPoint)
		}
	}
	for _, report := range voters {
		voterPoint := requiredPoint
		if report.AllowedCompactionPoint != nil { // only after a cancelled compaction
			voterPoint = min(voterPoint, *report.AllowedCompactionPoint)
		}
		if hasGaps(report) || report.Position.LogEnd < end || max(report.CompactedThrough, leader.Position.LogStart) < voterPoint {
			return false, nil
		}
	}
	for voter, report := range voters {
		if report.IsInStep { // which implies that its records are synced
			continue
		}
		if isSynced, err := r.hasSyncedRecords(ctx, voter, id); err != nil || !isSynced {
			return false, err
		}
	}
	return true, nil
}

// checkFreeSpace fails if a full or failing disk stops the backfill of one of voters, unless that voter is leaving and
// another node can replace it.
func (r *restoration) checkFreeSpace(ctx context.Context, groupName string, voters map[ids.Node]*node.ReplicaReport) error {
	if !slices.ContainsFunc(slices.Collect(maps.Values(voters)), hasGaps) {
		return nil
	}
	list, err := r.cluster.Client.ListNodes(ctx)
	if err != nil {
		return err
	}
	canReplace := func(member api.Node) bool {
		return voters[member.ID] == nil && member.IsAlive && (member.State == controller.NodeActive || member.State == controller.NodeDrained) &&
			(len(member.Problems) == 0 || r.checkVoterDisk(ctx, groupName, member) == nil)
	}
	for _, member := range list.Nodes {
		report := voters[member.ID]
		if report != nil && hasGaps(report) && len(member.Problems) > 0 && (member.State != controller.NodeDecommissioning || !slices.ContainsFunc(list.Nodes, canReplace)) {
			if err := r.checkVoterDisk(ctx, groupName, member); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *restoration) checkVoterDisk(ctx context.Context, groupName string, voter api.Node) error {
	problem := "full; free space on it"
	if !slices.Contains(voter.Problems, health.ProblemDiskFull) {
		if report, err := r.cluster.Client.GetNodeReport(ctx, voter.ID, false); err != nil || !report.HasDiskProblem {
			return err
		}
		problem = "failing; repair it"
	}
	return newTransientError("group %s cannot be copied to node %d, whose disk is %s, or add a node and decommission this one, then repeat the command",
		groupName, voter.ID, problem)
}

// hasSyncedRecords reports whether a voter's restored records survive a power loss. Its report lists only unwritten ones
// as gaps, but a repeated RestoreReplica lists all that are not durable.
func (r *restoration) hasSyncedRecords(ctx context.Context, voter ids.Node, id ids.Group) (bool, error) {
	restored := r.getCopy(id)
	state, err := r.directory.readVerified(r.getSourceID(id), restored.State)
	if err != nil {
		return false, err
	}
	client, err := r.cluster.getNodeClient(ctx, voter)
	if err != nil {
		return false, err
	}
	needs, err := client.RestoreReplica(ctx, api.RestoreTarget{BackupID: r.manifest.ID, Group: id}, state, restored.Offsets.Start)
	if isNotFound(err) {
		return false, newTransientError("node %d has lost its replica of group %s; repeat the command", voter, restored.Name)
	}
	if err != nil {
		return false, fmt.Errorf("check group %s on node %d: %w", restored.Name, voter, err)
	}
	isRestored := func(missing segment.Range) bool { return missing.Start < restored.Offsets.End }
	return !needs.LacksProducers && !slices.ContainsFunc(needs.MissingOffsets, isRestored), nil
}

func hasGaps(report *node.ReplicaReport) bool { return len(report.Gaps) > 0 || report.HasProducerGap }
