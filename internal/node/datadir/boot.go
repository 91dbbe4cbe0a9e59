package datadir

import (
	"pacelog/internal/wire"
)

const maxBootCount = 128

// Boot is one start of a node's process on this incarnation. It ends where the next one starts.
type Boot struct {
	Number        uint64
	ID            uint64
	StartSequence uint64 // of its first WAL write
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

// AddBoot appends this process to the replayed boots. startSequence is that of its first WAL write.
func (d *Directory) AddBoot(replayed []Boot, startSequence uint64) {
	d.boots = replayed
	current := Boot{
		Number: 1, ID: d.Random.Uint64() | 1, StartSequence: startSequence, Time: d.Loop.GetWallTime().Unix(),
	}
	if len(d.boots) > 0 {
		current.Number = d.GetBoot().Number + 1
	}
	d.boots = append(d.boots[max(0, len(d.boots)+1-maxBootCount):], current)
}
