package status

import (
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
)

// One turn of the loop describes replicasPerTurn replicas, which takes up to 3 ms. Other work has surveyPause before the next.
const (
	replicasPerTurn = 1024
	surveyPause     = 2 * time.Millisecond
)

// replicaSurvey is the part of a Report that comes from the replicas.
type replicaSurvey struct {
	includeReplica func(ids.Group) bool
	replicas       []ReplicaReport

	leaderCount, quorumCount, inStepCount, unconfirmedCount int
	maxUncompactedBytes                                     int64

	readyCount, leavingCount int // see addReadiness
	awaitsMoreThanMoves      bool
}

func (r *Reporter) continueSurvey(groups []*group.Group, survey *replicaSurvey, done func(*Report)) {
	count := min(len(groups), replicasPerTurn)
	if r.surveyReplicas(groups[:count], survey); count == len(groups) {
		done(r.finishReport(survey))
		return
	}
	if survey.includeReplica != nil && len(survey.replicas) == count {
		survey.replicas = slices.Grow(survey.replicas, len(groups)) // or growing it would copy them in one turn
	}
	r.Loop.After(surveyPause, func() { r.continueSurvey(groups[count:], survey, done) })
}

func (r *Reporter) surveyReplicas(groups []*group.Group, survey *replicaSurvey) {
	for _, g := range groups {
		if g.IsClosed {
			continue
		}
		if g.LedTerm != 0 {
			survey.leaderCount++
		}
		survey.maxUncompactedBytes = max(survey.maxUncompactedBytes, g.GetCoverage().UncompactedBytes)
		// Most nodes are learners of the metadata group for good, which no quorum waits for.
		isMetadataLearner := g.ID == ids.MetadataGroup && g.Placement != nil && !slices.Contains(g.Placement.Voters, r.Config.ID)
		if g.IsInQuorum() || isMetadataLearner {
			survey.quorumCount++
		}
		if (!r.Rollback.IsVerified(g) || r.Rollback.IsUnconfirmedCopy(g)) && !r.Rollback.IsDiverged(g) {
			survey.unconfirmedCount++
		} else if r.Rollback.IsVerified(g) && g.IsInStep() {
			survey.inStepCount++
		}
		r.addReadiness(g, survey)
		if survey.includeReplica != nil && survey.includeReplica(g.ID) {
			survey.replicas = append(survey.replicas, r.BuildReplicaReport(g))
		}
	}
}
