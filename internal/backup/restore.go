package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/node"
	"pacelog/internal/retry"
	"pacelog/internal/storage/segment"
)

const (
	// uploadBytes is the size of one request, each of which ends with a sync.
	uploadBytes = 4 << 20
	// accessBatchLength users or ACLs go into one command.
	accessBatchLength       = 10_000
	replicationPollInterval = 250 * time.Millisecond
)

// ErrAlreadyRestored means that an earlier Restore of the same backup has finished.
var ErrAlreadyRestored = errors.New("the cluster has already been restored from this backup")

// RestoreOptions change the restored topics. A repeated Restore keeps those of the first.
type RestoreOptions struct {
	ReplicaCount int
	TopicConfig  map[string]string
}

// restoration is one run of Restore.
type restoration struct {
	*Backup
	cluster     *Cluster
	progress    Progress
	copiedBytes atomic.Int64
}

// Restore verifies the backup, loads it into a new cluster, and waits until all replicas hold it. Each step is
// idempotent, so a repeated call continues an interrupted one.
func (b *Backup) Restore(ctx context.Context, cluster *Cluster, options RestoreOptions, progress Progress) (*Summary, error) {
	r := &restoration{Backup: b, cluster: cluster, progress: progress}
	if _, err := cluster.listGroups(ctx); err != nil { // a wrong address or login should not wait for the verification
		return nil, err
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
	var totalBytes int64
	for _, group := range b.manifest.Groups {
		totalBytes += group.sumChunkBytes()
	}
	progress.StartPhase("uploading", totalBytes)
	if err := runWorkers(ctx, placement.Groups, r.restoreGroup); err != nil {
		return nil, err
	}
	progress.StartPhase("replicating", totalBytes)
	if err := r.waitForReplicas(ctx); err != nil {
		return nil, err
	}
	return b.manifest.summarize(r.copiedBytes.Load()), r.finishCatalog(ctx)
}

func (r *restoration) runStep(ctx context.Context, step controller.RestoreStep) (*api.RestoreProgress, error) {
	step.BackupID = r.manifest.ID
	return retryRequest(ctx, r.cluster, func() (*api.RestoreProgress, error) { return r.cluster.Client.RunRestoreStep(ctx, step) })
}

// finishCatalog comes last, so that no restored user can log in to an incomplete cluster.
func (r *restoration) finishCatalog(ctx context.Context) error {
	var steps []controller.RestoreStep
	for owners := range slices.Chunk(r.catalog.RevokedOwners, accessBatchLength) {
		steps = append(steps, controller.RestoreStep{RevokedOwners: owners})
	}
	for users := range slices.Chunk(r.catalog.Users, accessBatchLength) {
		steps = append(steps, controller.RestoreStep{Users: users})
	}
	for acls := range slices.Chunk(r.catalog.ACLs, accessBatchLength) {
		steps = append(steps, controller.RestoreStep{ACLs: acls})
	}
	for _, step := range append(steps, controller.RestoreStep{Finish: &controller.FinishRestore{Settings: r.catalog.Settings}}) {
		if _, err := r.runStep(ctx, step); err != nil {
			return err
		}
	}
	return nil
}

// restoreGroup uploads the data to the first initial voter, and only then creates the others, which backfill from it.
func (r *restoration) restoreGroup(ctx context.Context, group controller.Group) error {
	upload := groupUpload{restoration: r, target: api.RestoreTarget{BackupID: r.manifest.ID, Group: group.ID}}
	if upload.copy = r.manifest.Groups[group.ID]; upload.copy == nil {
		return fmt.Errorf("%w: %s lacks group %s", ErrDamaged, r.directory.getManifestPath(), group.GetName())
	}
	state, err := r.directory.readVerified(group.ID, upload.copy.State)
	if err != nil {
		return err
	}
	isUploaded := false
	for _, initialVoter := range group.InitialVoters {
		err := r.cluster.retryWithProgress(ctx, &upload.reportedEnd, func() error {
			client, err := r.cluster.getNodeClient(ctx, initialVoter.Node)
			if err != nil {
				return err
			}
			needs, err := client.RestoreReplica(ctx, upload.target, state, upload.copy.Offsets.Start)
			if err != nil || isUploaded {
				return err
			}
			return upload.sendMissingData(ctx, client, needs)
		})
		if err != nil && !isNotFound(err) { // an initial voter that has lost its disk is replaced by the group's leader
			return fmt.Errorf("restore group %s on node %d: %w", group.GetName(), initialVoter.Node, err)
		}
		isUploaded = isUploaded || err == nil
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
	opened, err := u.directory.openFile(u.target.Group, producers.file)
	if err != nil {
		return err
	}
	defer opened.Close()
	for position := int64(0); position < producers.SizeBytes; position += uploadBytes {
		part := make([]byte, min(uploadBytes, producers.SizeBytes-position)) // the node verifies its checksums
		if _, err := opened.ReadAt(part, position); err != nil {
			return err
		}
		if err := client.RestoreProducerFile(ctx, u.target, producers.Name, position, part); err != nil {
			return err
		}
		u.copiedBytes.Add(int64(len(part)))
	}
	return nil
}

func (u *groupUpload) sendChunk(ctx context.Context, client *api.Client, sent chunk) error {
	content, err := u.directory.readVerified(u.target.Group, sent.file)
	if err != nil {
		return err
	}
	blocks, err := segment.DecodeBlocks(content)
	for len(blocks) > 0 && err == nil {
		count := segment.CountBlocksWithin(blocks, uploadBytes)
		part := segment.AppendEncoded(make([]byte, 0, min(len(content), uploadBytes)), blocks[:count])
		err, blocks = client.RestoreBlocks(ctx, u.target, part), blocks[count:]
		u.copiedBytes.Add(int64(len(part)))
	}
	return err
}

// waitForReplicas waits as long as backfill takes, but only for the timeout while a group lacks a leader or a voter.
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
		switch restored := r.manifest.Groups[group.ID]; {
		case restored == nil || isReplicated[restored]:
		case group.Health == api.GroupLeaderless || group.Health == api.GroupAtRisk:
			return false, newTransientError("group %s lacks a leader or a voter; see pacelog cluster status, then repeat the command", group.Name)
		case group.Health == api.GroupDegraded:
			isDone = false
		default:
			isReplicated[restored] = true
			r.progress.AddBytes(restored.sumChunkBytes())
		}
	}
	return isDone, nil
}
