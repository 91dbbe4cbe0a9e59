package group

import (
	"encoding/json"
	"fmt"

	"pacelog/internal/replica"
)

// The end of the compact policy can cancel the passes toward the committed compaction point. That point cannot fall,
// since a replica may have reached it. Once the policy returns, passes go only as far as a leader has decided since.
// A leader whose passes outlast the policy cancels nothing: its followers' passes go on too.

// compactionLimit is part of the stored settings. Releases without it ignore it.
type compactionLimit struct {
	// While the committed compaction point is at most CancelledPoint, passes end at AllowedPoint.
	CancelledPoint int64 `json:"cancelled_point"`
	AllowedPoint   int64 `json:"allowed_point"`
	// HasResumed means that a leader has set these under a compact policy that the stored settings lack.
	HasResumed bool `json:"has_resumed,omitempty"`
}

// committedSettings caches the decoding of the settings in the replicated state.
type committedSettings struct {
	encoded          replica.Settings
	limit            compactionLimit
	end              CompactionEnd
	cancelsAllPoints bool
}

// cancelsAllPoints reports settings without the compact policy, after which no leader has decided on a compaction.
func (s StoredSettings) cancelsAllPoints() bool {
	isStored := s.DeletionSettings != DeletionSettings{}
	s.Lost.mergeInto(&s.DeletionSettings)
	return isStored && !s.Config.Compact && !s.CompactionLimit.HasResumed
}

func (g *Group) getCommittedSettings() *committedSettings {
	cached := &g.settings.committed
	if encoded := g.GetState().Settings; encoded != cached.encoded {
		decoded := g.decodeSettings(encoded)
		*cached = committedSettings{encoded, decoded.CompactionLimit, decoded.CompactionEnd, decoded.cancelsAllPoints()}
	}
	return cached
}

// IsCompactPolicyAheadOfLog reports that only the catalog knows of the compact policy's return, which may cancel passes.
func (g *Group) IsCompactPolicyAheadOfLog() bool {
	return g.Config != nil && g.Config.Compact && g.getCommittedSettings().cancelsAllPoints && !g.OutlastsCompactPolicy()
}

// GetAllowedCompactionPoint returns how far a pass may go. Every member has compacted through the purge point.
func (g *Group) GetAllowedCompactionPoint() int64 {
	state, limit := g.GetState(), g.getCommittedSettings().limit
	minPoint := max(min(g.GetCompactionEnd().Point, state.CompactionPoint), state.PurgePoint)
	switch {
	case g.IsCompactPolicyAheadOfLog():
		return minPoint
	case state.CompactionPoint <= limit.CancelledPoint:
		return max(min(limit.AllowedPoint, state.CompactionPoint), minPoint)
	}
	return state.CompactionPoint
}

// carryCompactionLimit sets the limit of the settings that follow previous.
func (g *Group) carryCompactionLimit(previous, next *StoredSettings) {
	if previous.cancelsAllPoints() && !next.cancelsAllPoints() && !g.OutlastsCompactPolicy() &&
		previous.CompactionEnd.Point < g.GetState().CompactionPoint {
		next.CompactionLimit = compactionLimit{CancelledPoint: g.GetState().CompactionPoint}
	} else {
		next.CompactionLimit = previous.CompactionLimit
		next.CompactionLimit.HasResumed = false
	}
}

// ProposeCompactionLimit lets passes reach point, unless a retention entry with that point suffices. It requires
// CanPropose, and a point that the current settings allow.
func (g *Group) ProposeCompactionLimit(point int64) {
	proposed, committedPoint := g.GetProposedSettings(), g.GetState().CompactionPoint
	stored := g.decodeSettings(proposed)
	switch limit := &stored.CompactionLimit; {
	case stored.cancelsAllPoints() && !g.OutlastsCompactPolicy():
		*limit = compactionLimit{CancelledPoint: committedPoint, AllowedPoint: point, HasResumed: true}
		stored.CompactionEnd = CompactionEnd{Point: stored.CompactionEnd.Point}
	case point > limit.AllowedPoint && point <= limit.CancelledPoint:
		limit.AllowedPoint = point
	default:
		return
	}
	g.AmendSettings(g.encodeSettings(&stored))
}

// StoreMissingPolicy stores the catalog's settings in a restored group that has a compaction point but no compact
// policy, which cancels that point.
func (g *Group) StoreMissingPolicy(catalogVersion replica.Version) {
	state, proposed := g.GetState(), g.GetProposedSettings()
	if !g.Config.Compact && state.CompactionPoint > state.LogStart && g.CanPropose() && proposed.Version == (replica.Version{}) {
		g.ProposeSettings(replica.Settings{Version: catalogVersion, Data: g.encodeSettings(&StoredSettings{DeletionSettings: g.settings.DeletionSettings})})
	}
}

// EncodeRestoredSettings returns the stored settings of the group that a restore creates from state: only the limit
// of a cancelled compaction, or nothing.
func EncodeRestoredSettings(state *replica.State) string {
	var stored StoredSettings
	if json.Unmarshal([]byte(state.Settings.Data), &stored) != nil {
		return "" // the group has stored no settings
	}
	limit := stored.CompactionLimit
	if stored.cancelsAllPoints() {
		limit = compactionLimit{CancelledPoint: state.CompactionPoint}
	}
	// The restore resets the purge point, and the backup may be less compacted than that.
	limit.AllowedPoint, limit.HasResumed = max(limit.AllowedPoint, state.PurgePoint), false
	if state.CompactionPoint > limit.CancelledPoint || state.CompactionPoint <= limit.AllowedPoint {
		return ""
	}
	return fmt.Sprintf(`{"compaction_limit":{"cancelled_point":%d,"allowed_point":%d}}`, limit.CancelledPoint, limit.AllowedPoint)
}

func (g *Group) encodeSettings(stored *StoredSettings) string {
	data, err := json.Marshal(stored)
	if err != nil {
		panic(fmt.Sprintf("node: encode the settings of group %d: %v", g.ID, err))
	}
	return string(data)
}
