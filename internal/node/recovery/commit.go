package recovery

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/raft"
	"pacelog/internal/version"
)

const (
	// commitTimeout bounds each wait of commitRecovery for the identity file, the catalog or the participants.
	commitTimeout = 10 * time.Second
	// maxKnownTerm leaves the other half of Kafka's leader epochs for elections.
	maxKnownTerm = math.MaxInt32 / 2
)

func checkKnownTerm(id ids.Group, knownTerm uint64) error {
	if knownTerm > maxKnownTerm {
		return fmt.Errorf("group %d must exceed term %d, and another recovery could overflow its Kafka leader epoch", id, knownTerm)
	}
	return nil
}

// commitRecovery orders a recovery after all earlier ones, before its replica exists: that of a data group through the
// catalog, and that of the metadata group through the lineage. It calls checkSafety before and after that, and raises
// request.KnownTerm to the term after which the recovered replica starts. sourceTerm is the source's highest,
// and endOffset its committed log end.
func (s *Service) commitRecovery(request *Request, sourceTerm uint64, endOffset int64, checkSafety func() error, done func(error)) {
	if err := cmp.Or(checkSafety(), s.CheckBuilds()); err != nil {
		done(err)
		return
	}
	finish := func(previousTerm uint64, err error) {
		if err = cmp.Or(err, checkSafety()); err == nil {
			request.KnownTerm = previousTerm
		}
		done(err)
	}
	s.finalizeUpgrade(func(err error) {
		switch knownTerm := max(request.KnownTerm, sourceTerm); {
		case err != nil:
			done(err)
		case request.Group == ids.MetadataGroup:
			s.extendLineage(request, knownTerm, finish)
		default:
			s.recordRecovery(request.Group, knownTerm, endOffset, finish)
		}
	})
}

// finalizeUpgrade raises this node to version.Cluster5, and with its frames every connected one. An earlier build knows
// neither lineages nor recorded recoveries, and can then no longer connect.
func (s *Service) finalizeUpgrade(done func(error)) {
	isFinalized, deadline := func() bool { return s.Directory.GetClusterVersion() >= version.Cluster5 }, s.Now()+commitTimeout
	s.WaitUntil(func() bool {
		s.Peers.RaiseClusterVersion(version.Cluster5)
		return isFinalized() || s.IsStopped() || s.Now() > deadline
	}, func() {
		if isFinalized() {
			done(nil)
		} else {
			done(fmt.Errorf("node %d could not store cluster version %d: %w", s.Config.ID, version.Cluster5, nodeerr.ErrUnavailable))
		}
	})
}

// CheckBuilds returns an error if a connected node runs a build that cannot take part in a recovery.
func (s *Service) CheckBuilds() error {
	versions := s.Peers.GetMaxClusterVersions()
	for _, id := range slices.Sorted(maps.Keys(versions)) {
		if versions[id] < version.Cluster5 {
			return &controller.Error{Code: controller.CodeConflict, Message: fmt.Sprintf(
				"node %d supports cluster version %d, and a recovery needs version %d on every running node; upgrade it", id, versions[id], version.Cluster5)}
		}
	}
	return nil
}

// recordRecovery commits the recovery of a data group to the catalog. The recovery of the metadata group may have lost
// earlier records of that kind, but its generation is above theirs.
func (s *Service) recordRecovery(id ids.Group, knownTerm uint64, endOffset int64, done func(previousTerm uint64, err error)) {
	previousTerm := max(knownTerm, raft.GetFirstTerm(s.Directory.GetIdentity().Lineage.GetGeneration()))
	command := &controller.RecordRecovery{
		Group: id, KnownTerm: knownTerm, EndOffset: endOffset,
		Recovery: controller.Recovery{Source: s.Config.ID, FirstTerm: raft.GetRecoveredTerm(previousTerm)},
	}
	s.Metadata.RecordRecovery(command, commitTimeout, func(err error) {
		if err != nil {
			err = fmt.Errorf("record the recovery in the catalog: %w", err)
		}
		done(previousTerm, err)
	})
}
