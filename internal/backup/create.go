package backup

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/version"
)

// CreateOptions adjusts Create.
type CreateOptions struct {
	// SkipChecksums checks only the sizes of the files that are kept from the previous backup.
	SkipChecksums bool
	// DiscardsLostRecords replaces the previous backup instead of failing with ErrLostRecords.
	DiscardsLostRecords bool
}

// ErrLostRecords means that the previous backup may have the only copy of records that nobody has deleted.
var ErrLostRecords = errors.New("the backup holds records that the cluster has lost in a recovery")

// creation is one run of Create.
type creation struct {
	CreateOptions
	cluster        *Cluster
	directory      directory
	progress       Progress
	previous, next *manifest
	copiedBytes    atomic.Int64
	// coordinatorGroups are those of controller.TransactionsTopic in the latest catalog.
	coordinatorGroups []ids.Group
	cut               cut
	// offsetsTime precedes the snapshots of controller.OffsetsTopic in this pass.
	offsetsTime time.Time
	// earlierLogStarts were observed before offsetsTime.
	earlierLogStarts map[ids.Group]int64
	// heldGroups have had a late deletion in any pass.
	heldGroups map[ids.Group]bool
	// lastPass has the copies of the previous pass, whose files need no check.
	lastPass map[ids.Group]*groupCopy
}

// Create updates the backup at path to the cluster's current state. The previous one stays valid until then.
func Create(ctx context.Context, cluster *Cluster, path string, options CreateOptions, progress Progress) (*Summary, error) {
	c := &creation{CreateOptions: options, cluster: cluster, directory: directory(path), progress: progress}
	c.next = &manifest{Format: formatVersion, ID: rand.Text(), StartTime: time.Now().UTC(), Groups: map[ids.Group]*groupCopy{}}
	c.next.WriterVersion = version.NewestCluster
	catalog, err := c.fetchCatalog(ctx)
	if err != nil {
		return nil, err
	}
	if err := makeDirectory(path); err != nil {
		return nil, err
	}
	lock, err := vfs.LockDirectory(path, true)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	switch c.previous, err = c.directory.readManifest(); {
	case errors.Is(err, fs.ErrNotExist):
		c.previous = &manifest{}
	case errors.Is(err, ErrDamaged):
		return nil, fmt.Errorf("%w; use another directory, or delete that file to copy everything again", err)
	case err != nil:
		return nil, err
	case c.previous.Cluster != catalog.Cluster:
		return nil, fmt.Errorf("%s holds a backup of cluster %016x, and this is cluster %016x; use another directory",
			path, uint64(c.previous.Cluster), uint64(catalog.Cluster))
	}
	err = errors.Join(makeDirectory(filepath.Join(path, groupsName)), makeDirectory(c.directory.getGroupPath(ids.MetadataGroup)))
	if err != nil {
		return nil, err
	}
	// The first listing has the groups that are adopted too late for the copy, the second those of a recovery meanwhile.
	forgotten := forgottenGroups{groups: map[ids.Group]bool{}}
	forgotten.collectGroups(ctx, cluster)
	if catalog, err = c.copyWithTransactions(ctx, catalog); err != nil {
		// Runs that keep failing must not fill the disk.
		return nil, errors.Join(err, c.directory.deleteUnlistedFiles(c.previous, true))
	}
	if err := c.next.checkCoverage(&catalog.Export); err != nil {
		return nil, fmt.Errorf("the new backup is incomplete, so the previous one stays: %w", err)
	}
	if err := c.commitManifest(catalog); err != nil {
		return nil, err
	}
	forgotten.collectGroups(ctx, cluster)
	if err := forgotten.checkOmissions(c.next); err != nil {
		return nil, err
	}
	if err := c.next.checkRestorable(&catalog.Export); err != nil {
		return nil, fmt.Errorf("the backup was written, but %w", err)
	}
	return c.next.summarize(c.copiedBytes.Load()), nil
}

func (c *creation) fetchCatalog(ctx context.Context) (*api.BackupCatalog, error) {
	catalog, err := retryRequest(ctx, c.cluster, func() (*api.BackupCatalog, error) { return c.cluster.Client.GetBackupCatalog(ctx) })
	if err != nil {
		return nil, err
	}
	if catalog.ClusterVersion > version.NewestCluster {
		return nil, fmt.Errorf("the cluster has version %d, and this release would omit whatever is newer than version %d; upgrade it",
			catalog.ClusterVersion, version.NewestCluster)
	}
	if catalog.IsRestoring {
		return nil, errors.New("the cluster's restore has not finished, so it lacks users and ACLs; repeat pacelog backup restore first")
	}
	if c.next.Cluster != 0 && c.next.Cluster != catalog.Cluster {
		return nil, fmt.Errorf("the servers belong to two clusters, %016x and %016x", uint64(c.next.Cluster), uint64(catalog.Cluster))
	}
	// A coordinator's state would be from another time than the groups'. Without it, a restore aborts all open transactions.
	c.coordinatorGroups = nil
	if index := slices.IndexFunc(catalog.Topics, func(topic controller.Topic) bool { return topic.Name == controller.TransactionsTopic }); index >= 0 {
		c.coordinatorGroups = catalog.Topics[index].Groups
		catalog.Topics = slices.Delete(catalog.Topics, index, index+1)
	}
	c.next.Cluster, c.next.ClusterVersion = catalog.Cluster, catalog.ClusterVersion
	return catalog, nil
}

// copyCluster copies the groups, and returns a catalog that has exactly those.
func (c *creation) copyCluster(ctx context.Context, catalog *api.BackupCatalog) (_ *api.BackupCatalog, err error) {
	isIncluded := map[[16]byte]bool{}
	// Committed offsets come first, so that none refers to a topic or a record that is newer than the backup.
	for _, isOffsetsPhase := range []bool{true, false} {
		// With a cut, the snapshots of the committed offsets have been taken already.
		if !isOffsetsPhase || len(c.cut.snapshots) > 0 {
			if err := c.copyHeldTopics(ctx, catalog, isIncluded); err != nil {
				return nil, err
			}
		}
		for _, topic := range catalog.Topics {
			if (topic.Name == controller.OffsetsTopic) == isOffsetsPhase {
				isIncluded[topic.ID] = true
			}
		}
		if _, err := c.copyNewGroups(ctx, catalog, isIncluded, workerCount); err != nil {
			return nil, err
		}
		if catalog, err = c.fetchCatalog(ctx); err != nil {
			return nil, err
		}
	}
	// A snapshot may know of groups that its topic has gained meanwhile, and would refuse keys without them.
	for {
		if copiedCount, err := c.copyNewGroups(ctx, catalog, isIncluded, workerCount); err != nil || copiedCount == 0 {
			catalog.Topics = slices.DeleteFunc(catalog.Topics, func(topic controller.Topic) bool { return !isIncluded[topic.ID] })
			return catalog, err
		}
		if catalog, err = c.fetchCatalog(ctx); err != nil {
			return nil, err
		}
	}
}

// copyNewGroups makes the next manifest's groups those of the included topics, apart from any that are being deleted.
func (c *creation) copyNewGroups(ctx context.Context, catalog *api.BackupCatalog, isIncluded map[[16]byte]bool, concurrency int) (int, error) {
	if err := c.checkForgottenGroups(catalog); err != nil {
		return 0, err
	}
	var copiers []*groupCopier
	isLive := map[ids.Group]bool{}
	for _, topic := range catalog.Topics {
		for partition, id := range topic.Groups {
			if isLive[id] = true; isIncluded[topic.ID] && c.next.Groups[id] == nil {
				group := controller.Group{ID: id, Topic: topic.Name, Partition: int32(partition)}
				copiers = append(copiers, &groupCopier{creation: c, id: id, name: group.GetName(), config: topic.Config})
			}
		}
	}
	maps.DeleteFunc(c.next.Groups, func(id ids.Group, _ *groupCopy) bool { return !isLive[id] })
	if len(copiers) == 0 {
		return 0, nil
	}
	if err := c.startCopyPhase(ctx, copiers); err != nil {
		return 0, err
	}
	// A snapshot of the cut cannot be taken again, so compaction and retention get the least time to pass it.
	isAtCut := func(copier *groupCopier) bool { return c.cut.snapshots[copier.id].Snapshot != nil }
	isOther := func(copier *groupCopier) bool { return !isAtCut(copier) }
	copiers = slices.Concat(slices.DeleteFunc(slices.Clone(copiers), isOther), slices.DeleteFunc(copiers, isAtCut))
	err := runWorkersWithLimit(ctx, concurrency, copiers, func(ctx context.Context, copier *groupCopier) error { return copier.copyGroup(ctx) })
	for _, copier := range copiers {
		if !copier.isDeleted {
			c.next.Groups[copier.id] = &copier.copy
		}
	}
	return len(copiers), err
}

// checkForgottenGroups refuses to drop a group that the catalog lacks although its topic was not deleted.
func (c *creation) checkForgottenGroups(catalog *api.BackupCatalog) error {
	isLive := map[ids.Group]bool{}
	for _, topic := range catalog.Topics {
		for _, id := range topic.Groups {
			isLive[id] = true
		}
	}
	for _, id := range slices.Sorted(maps.Keys(c.previous.Groups)) {
		if !c.DiscardsLostRecords && !isLive[id] && (id >= catalog.NextGroup || catalog.SkippedGroups.HasGroup(id)) {
			return fmt.Errorf("group %s (ID %d): %w", c.previous.Groups[id].Name, id, ErrLostRecords)
		}
	}
	return nil
}

func (c *creation) startCopyPhase(ctx context.Context, copiers []*groupCopier) error {
	groups, err := c.cluster.listGroups(ctx)
	storedBytes, totalBytes := map[ids.Group]int64{}, int64(0)
	for _, group := range groups {
		storedBytes[group.ID] = group.StoredBytes
	}
	for _, copier := range copiers {
		copier.unreportedBytes = storedBytes[copier.id]
		totalBytes += copier.unreportedBytes
	}
	c.progress.StartPhase("copying", totalBytes)
	return err
}

func (c *creation) commitManifest(catalog *api.BackupCatalog) error {
	for index, topic := range catalog.Topics {
		for _, id := range topic.Groups {
			c.next.Groups[id].lostSettings.ApplyToTopic(&catalog.Topics[index])
		}
	}
	encoded, err := json.Marshal(catalog.Export)
	if err != nil {
		return err
	}
	if c.next.Catalog, err = c.directory.addSmallFile(ids.MetadataGroup, encoded); err != nil {
		return err
	}
	if err := writeChecksummedJSON(c.directory.getManifestPath(), c.next); err != nil {
		return err
	}
	if err := c.directory.deleteUnlistedFiles(c.next, false); err != nil {
		return fmt.Errorf("the backup is complete, but obsolete files remain: %w", err)
	}
	return nil
}
