package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/version"
)

// ErrTopicAlreadyRestored means that an earlier Restore of the same topic and backup has finished.
var ErrTopicAlreadyRestored = errors.New("the topic has already been restored from this backup; to restore it again, delete it or use --as")

// restoreTopic loads options.Topic into new groups, and then gives it its name. Damage to other topics does not matter.
func (r *restoration) restoreTopic(ctx context.Context, options RestoreOptions) (*Summary, error) {
	index := slices.IndexFunc(r.catalog.Topics, func(topic controller.Topic) bool { return topic.Name == options.Topic })
	if index < 0 {
		return nil, fmt.Errorf("the backup has no topic %.260q", options.Topic)
	}
	source := r.catalog.Topics[index]
	r.Backup = r.selectGroups(source.Groups)
	summary, err := r.Verify(ctx, r.progress)
	if err != nil {
		return nil, err
	}
	step := &controller.RestoreTopic{Name: cmp.Or(options.NewName, source.Name), Source: source, ReplicaCount: options.ReplicaCount, SetConfig: options.TopicConfig}
	for _, id := range source.Groups {
		step.EndOffsets = append(step.EndOffsets, r.manifest.Groups[id].Offsets.End)
	}
	if step.Source.RestoredOwners, err = r.translateOwners(ctx, &source, step.EndOffsets); err != nil {
		return nil, err
	}
	placement, err := r.runStep(ctx, controller.RestoreStep{Topic: step})
	if err != nil {
		return nil, err
	}
	if placement.IsFinished {
		return summary, ErrTopicAlreadyRestored
	}
	r.sourceGroups, r.needsCompaction = map[ids.Group]ids.Group{}, map[ids.Group]bool{}
	for partition, group := range placement.Groups {
		r.sourceGroups[group.ID], r.needsCompaction[group.ID] = source.Groups[partition], limitsCompactedSize(placement.TopicConfig)
	}
	if err := r.restoreGroups(ctx, placement.Groups); err != nil {
		return nil, err
	}
	step.IsFinish = true
	_, err = r.runStep(ctx, controller.RestoreStep{Topic: step})
	return r.manifest.summarize(r.copiedBytes.Load()), err
}

// translateOwners returns nil for a cluster below version.Cluster6, whose nodes may refuse the field.
func (r *restoration) translateOwners(ctx context.Context, source *controller.Topic, ends []int64) (*controller.RestoredOwners, error) {
	if len(r.catalog.RevokedOwners) == 0 && source.RestoredOwners == nil {
		return nil, nil
	}
	target, err := retryRequest(ctx, r.cluster, func() (*api.BackupCatalog, error) { return r.cluster.Client.GetBackupCatalog(ctx) })
	if err != nil || target.ClusterVersion < version.Cluster6 {
		return nil, err
	}
	return controller.TranslateOwners(&r.catalog, source, target.RevokedOwners, ends), nil
}

// selectGroups returns a view of the backup whose manifest has only groups.
func (b *Backup) selectGroups(groups []ids.Group) *Backup {
	selected, partial := *b, *b.manifest
	selected.manifest, partial.Groups = &partial, map[ids.Group]*groupCopy{}
	for _, id := range groups {
		partial.Groups[id] = b.manifest.Groups[id]
	}
	return &selected
}
