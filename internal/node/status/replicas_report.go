package status

import "pacelog/internal/ids"

// GetReplicasReport returns a Report with only the node's ID and its replicas of groups. Unlike GetReport, it visits no
// other replica, so a command may ask for each group in turn.
func (r *Reporter) GetReplicasReport(groups []ids.Group, done func(*Report)) {
	r.Loop.Post(func() {
		report := &Report{ID: r.Config.ID}
		for _, id := range groups {
			if g := r.Groups.FindGroup(id); g != nil && !g.IsClosed {
				report.Replicas = append(report.Replicas, r.BuildReplicaReport(g))
			}
		}
		done(report)
	})
}
