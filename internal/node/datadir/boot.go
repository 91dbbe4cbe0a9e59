package datadir

import (
	"slices"

	"pacelog/internal/version"
	"pacelog/internal/wire"
)

const (
	// recentBootCount is the part of the history that has no gaps.
	recentBootCount = 128
	// unconfirmedBootCount boots are kept after each that a peer has confirmed last. The peer may have recorded one of them
	// while its confirmation was lost, and it contradicts a history that lacks its boot.
	unconfirmedBootCount = 4
)

// Boot is one start of a node's process on this incarnation. It ends where the next one starts.
type Boot struct {
	Number        uint64
	ID            uint64
	StartSequence uint64 // of its first WAL write, or of that of the omitted boots before it
	Time          int64  // Unix seconds
}

// EncodeBoots writes a history of boots, for the WAL and for peers.
func EncodeBoots(w *wire.Writer, boots []Boot) {
	w.PutCount(len(boots))
	for _, b := range boots {
		w.PutUint(b.Number)
		w.PutUint(b.ID)
		w.PutUint(b.StartSequence)
		w.PutInt(b.Time)
	}
}

// DecodeBoots fails r if the history is empty.
func DecodeBoots(r *wire.Reader) []Boot {
	var boots []Boot
	for count := r.GetCount(); count > 0 && r.Err == nil; count-- {
		boots = append(boots, Boot{r.GetUint(), r.GetUint(), r.GetUint(), r.GetInt()})
	}
	if len(boots) == 0 {
		r.Fail()
	}
	return boots
}

func (d *Directory) GetBoot() Boot { return d.boots[len(d.boots)-1] }

// AddBoot appends this process to the replayed boots. startSequence is that of its first WAL write. confirmedNumbers has
// the newest boot that each peer has confirmed. The history keeps those and the first, however often the node starts.
func (d *Directory) AddBoot(replayed []Boot, startSequence uint64, confirmedNumbers []uint64) {
	d.boots = replayed
	current := Boot{
		Number: 1, ID: d.Random.Uint64() | 1, StartSequence: startSequence, Time: d.Loop.GetWallTime().Unix(),
	}
	if len(d.boots) > 0 {
		current.Number = d.GetBoot().Number + 1
	}
	d.boots = append(d.boots, current)
	if d.identity.Format < version.Cluster6 {
		d.boots = d.boots[max(0, len(d.boots)-recentBootCount):]
	} else {
		d.boots = omitOldBoots(d.boots, append(confirmedNumbers, d.boots[0].Number))
	}
}

func omitOldBoots(boots []Boot, keptNumbers []uint64) (kept []Boot) {
	for index, boot := range boots {
		isKept := len(boots)-index <= recentBootCount || slices.ContainsFunc(keptNumbers, func(number uint64) bool {
			return number <= boot.Number && boot.Number-number <= unconfirmedBootCount
		})
		if isKept {
			kept = append(kept, boot)
		} else {
			boots[index+1].StartSequence = boot.StartSequence // where the last kept boot ends
		}
	}
	return kept
}

// SelectBoots returns the recent boots, and the older ones from confirmedNumber on. A peer that has confirmed that boot
// accepts any earlier position, which it can have only after a rollback of its own disk.
func SelectBoots(boots []Boot, confirmedNumber uint64) []Boot {
	for len(boots) > recentBootCount && boots[1].Number <= confirmedNumber {
		boots = boots[1:]
	}
	return boots
}
