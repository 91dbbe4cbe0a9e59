package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"pacelog/internal/api"
	"pacelog/internal/ids"
)

// forgottenGroups collects the groups that have replicas but no topic, which a backup cannot include.
type forgottenGroups struct {
	groups  map[ids.Group]bool
	lastErr error
}

func (f *forgottenGroups) collectGroups(ctx context.Context, cluster *Cluster) {
	list, err := retryRequest(ctx, cluster, func() (*api.ForgottenGroups, error) { return cluster.Client.ListForgottenGroups(ctx) })
	if f.lastErr = err; err == nil {
		for _, group := range list.Groups {
			f.groups[group.ID] = true
		}
	}
}

// checkOmissions returns an error if the committed manifest m lacks a collected group.
func (f *forgottenGroups) checkOmissions(m *manifest) error {
	omitted := slices.DeleteFunc(slices.Sorted(maps.Keys(f.groups)), func(id ids.Group) bool { return m.Groups[id] != nil })
	if len(omitted) > 0 {
		return fmt.Errorf("the backup was written and can be restored, but it lacks the groups that a metadata recovery forgot "+
			"(%d, the first with ID %d); adopt or delete them and repeat the backup, see pacelog group forgotten --help", len(omitted), omitted[0])
	}
	if f.lastErr != nil && !isNotFound(f.lastErr) { // release 0.2.0 has no such request
		return fmt.Errorf("the backup was written and can be restored, but the check for forgotten groups failed: %w", f.lastErr)
	}
	return nil
}
