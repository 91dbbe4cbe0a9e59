package group

import (
	"encoding/json"
	"fmt"

	"pacelog/internal/replica"
)

// A committed compaction point is irrevocable: every replica compacts to it, under any cleanup policy. The exceptions
// are a cancellation that an earlier release has stored, and a restore without the compact policy. The committed point
// cannot fall, so a compactionLimit then bounds the passes until a leader commits a higher one.

// compactionLimit is part of the stored settings.
type compactionLimit struct {
	// While the committed compaction point is at most CancelledPoint, passes end at AllowedPoint.
	CancelledPoint int64 `json:"cancelled_point"`
	AllowedPoint   int64 `json:"allowed_point"`
	// IsExplicit means that these two points are the only cancellation. Without it, stored settings that lack the
	// compact policy cancel the committed point, which is how earlier releases stored a cancellation.
	IsExplicit bool `json:"has_resumed,omitempty"`
}

// compactionEnd has the Point through which a replica of release 0.4.0 compacts under any policy. Only that release sets
// IsPending, which means that its change of the policy has not succeeded yet, and has cancelled nothing.
type compactionEnd struct {
	Point     int64 `json:"point"`
	IsPending bool  `json:"is_pending,omitempty"`
}

// committedSettings caches the decoding of the settings in the replicated state.
type committedSettings struct {
	encoded replica.Settings
	decoded StoredSettings
}

// getCompactionLimit returns the explicit form of the cancellation that s stores for the committed compactionPoint.
func (s *StoredSettings) getCompactionLimit(compactionPoint int64) compactionLimit {
	limit := s.CompactionLimit
	if !limit.IsExplicit && !s.CompactionEnd.IsPending && s.DeletionSettings != (DeletionSettings{}) {
		settings := s.DeletionSettings
		if s.Lost.mergeInto(&settings); !settings.Config.Compact {
			limit = compactionLimit{CancelledPoint: compactionPoint}
		}
	}
	limit.AllowedPoint, limit.IsExplicit = max(limit.AllowedPoint, s.CompactionEnd.Point), true
	return limit
}

// getAllowedPoint is at least the purge point, through which every member has compacted.
func (l compactionLimit) getAllowedPoint(state *replica.State) int64 {
	if state.CompactionPoint > l.CancelledPoint {
		return state.CompactionPoint
	}
	return max(min(l.AllowedPoint, state.CompactionPoint), state.PurgePoint)
}

// GetAllowedCompactionPoint returns the offset to which every replica compacts.
func (g *Group) GetAllowedCompactionPoint() int64 {
	state, cached := g.GetState(), &g.settings.committed
	if state.CompactionPoint == 0 {
		return 0
	}
	if settings := g.addRestoredLimit(state.Settings); settings != cached.encoded {
		*cached = committedSettings{settings, g.decodeSettings(settings)}
	}
	return cached.decoded.getCompactionLimit(state.CompactionPoint).getAllowedPoint(state)
}

// ProposeCompactionLimit lets passes reach point, unless a retention entry with that point suffices. It requires
// CanPropose, and a point that the current settings allow.
func (g *Group) ProposeCompactionLimit(point int64) {
	stored := g.decodeSettings(g.addRestoredLimit(g.GetProposedSettings()))
	// Without an explicit limit, the stored settings may cancel point too.
	limit := stored.getCompactionLimit(max(point, g.GetState().CompactionPoint))
	if point > limit.AllowedPoint && point <= limit.CancelledPoint {
		limit.AllowedPoint = point
		stored.CompactionLimit, stored.CompactionEnd = limit, compactionEnd{}
		g.AmendSettings(g.encodeSettings(&stored))
	}
}

// addRestoredLimit completes the empty settings that the restore of an earlier release has left.
func (g *Group) addRestoredLimit(stored replica.Settings) replica.Settings {
	if stored.Data == "" && g.Config != nil && g.table.Metadata.GetCatalog().IsRestoredGroup(g.ID) {
		stored.Data = EncodeRestoredSettings(g.GetState(), g.Config.Compact)
	}
	return stored
}

// StoreRestoredLimit stores the result of addRestoredLimit, so that no later change of the policy affects it. It
// requires CanPropose.
func (g *Group) StoreRestoredLimit() {
	if settings := g.addRestoredLimit(g.GetProposedSettings()); settings != g.GetProposedSettings() {
		g.AmendSettings(settings.Data)
	}
}

// EncodeRestoredSettings returns the stored settings of the group that a restore creates from state, which are only a
// compactionLimit. Unless the restored topic has the compact policy, the group keeps every record of the backup.
// Its replicas all start from those records, so none has compacted further.
func EncodeRestoredSettings(state *replica.State, hasCompactPolicy bool) string {
	var stored StoredSettings
	_ = json.Unmarshal([]byte(state.Settings.Data), &stored) // it is empty if the group has stored no settings
	// The restore resets the purge point, and the backup may be less compacted than that.
	allowedPoint := stored.getCompactionLimit(state.CompactionPoint).getAllowedPoint(state)
	if !hasCompactPolicy {
		allowedPoint = 0
	}
	return fmt.Sprintf(`{"compaction_limit":{"cancelled_point":%d,"allowed_point":%d}}`, state.CompactionPoint, allowedPoint)
}

func (g *Group) encodeSettings(stored *StoredSettings) string {
	data, err := json.Marshal(stored)
	if err != nil {
		panic(fmt.Sprintf("node: encode the settings of group %d: %v", g.ID, err))
	}
	return string(data)
}
