package replica

import (
	"slices"

	"pacelog/internal/aborted"
)

// maxRecentAbortCount bounds the producers in recentAborts.
const maxRecentAbortCount = 256

// recentAborts is a leader's source of batch.Marker.AbortDistance. It includes the aborts that are only proposed.
type recentAborts struct {
	// floor is above every abort that list omits.
	floor int64
	list  []producerAbort // one for each producer, least recently added first
}

type producerAbort struct{ producerID, end int64 }

// newRecentAborts reads no page of index, so the aborts in its pages count for every producer.
func newRecentAborts(index *aborted.Index) recentAborts {
	aborts := recentAborts{floor: index.Start}
	for _, entry := range index.Entries {
		if entry.Level == 0 {
			aborts.addAbort(entry.ProducerID, entry.LastOffset+1)
		} else {
			aborts.floor = max(aborts.floor, entry.LastOffset+1)
		}
	}
	return aborts
}

func (a *recentAborts) findIndex(producerID int64) int {
	return slices.IndexFunc(a.list, func(abort producerAbort) bool { return abort.producerID == producerID })
}

// addAbort records that the producer has aborted offsets below end.
func (a *recentAborts) addAbort(producerID, end int64) {
	if index := a.findIndex(producerID); index >= 0 {
		end, a.list = max(end, a.list[index].end), slices.Delete(a.list, index, index+1)
	} else if len(a.list) == maxRecentAbortCount {
		a.floor, a.list = max(a.floor, a.list[0].end), slices.Delete(a.list, 0, 1)
	}
	a.list = append(a.list, producerAbort{producerID, end})
}

// getEnd returns an offset above every abort of the producer.
func (a *recentAborts) getEnd(producerID int64) int64 {
	if index := a.findIndex(producerID); index >= 0 {
		return a.list[index].end
	}
	return a.floor
}
