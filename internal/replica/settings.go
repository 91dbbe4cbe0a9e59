package replica

import (
	"cmp"

	"pacelog/internal/raft"
	"pacelog/internal/wire"
)

// Version orders values that come from the catalog. Number grows within a generation. A recovery of the
// metadata group starts a new generation, in which Number may be lower again.
type Version struct {
	Generation uint64
	Number     int64
}

// IsBefore reports whether v is older than other.
func (v Version) IsBefore(other Version) bool {
	return cmp.Or(cmp.Compare(v.Generation, other.Generation), cmp.Compare(v.Number, other.Number)) < 0
}

func (v Version) encode(w *wire.Writer) {
	w.PutUint(v.Generation)
	w.PutInt(v.Number)
}

func decodeVersion(r *wire.Reader) Version {
	return Version{Generation: r.GetUint(), Number: r.GetInt()}
}

// Settings is a copy of the catalog's rules for deletion. It is stored in the group's own log, so that every
// later leader has it, however old that node's catalog is.
type Settings struct {
	Version Version
	Data    string // the node's encoding
}

func (s Settings) encode(w *wire.Writer) {
	s.Version.encode(w)
	w.PutString(s.Data)
}

func decodeSettings(r *wire.Reader) Settings {
	return Settings{Version: decodeVersion(r), Data: r.GetString()}
}

// applyEntry takes the settings of an entrySettings unless they are older.
func (s *Settings) applyEntry(entry *raft.Entry) {
	if proposed := decodeSettings(&wire.Reader{Buffer: entry.Data}); !proposed.Version.IsBefore(s.Version) {
		*s = proposed
	}
}

// ProposeSettings proposes settings unless the leader's log has that version or a newer one. They are in
// effect once GetState has them. It requires CanPropose.
func (r *Replica) ProposeSettings(settings Settings) {
	if r.proposedSettings.Version.IsBefore(settings.Version) {
		r.proposeSettingsEntry(settings)
	}
}

// AmendSettings proposes other data for the newest version in the leader's log. Earlier releases ignore such an entry.
// It requires CanPropose.
func (r *Replica) AmendSettings(data string) {
	r.proposeSettingsEntry(Settings{Version: r.proposedSettings.Version, Data: data})
}

func (r *Replica) proposeSettingsEntry(settings Settings) {
	var w wire.Writer
	settings.encode(&w)
	r.consensus.Propose(raft.Entry{Kind: entrySettings, Data: w.Buffer})
	r.proposedSettings = settings
}

// GetProposedSettings returns the newest settings in the leader's log.
func (r *Replica) GetProposedSettings() Settings { return r.proposedSettings }

// MayHaveDiscarded reports whether the committed log of the metadata group may lack the catalog of v, which is from
// before a recovery. The offset decides only in generation 0: a recovery from an older replica can skip any other.
func (r *Replica) MayHaveDiscarded(v Version) bool {
	return v.Generation > 0 || raft.GetGeneration(r.GetTermAt(r.GetCommitIndex())) <= v.Generation || v.Number > r.getGenerationEnd(v.Generation)
}
