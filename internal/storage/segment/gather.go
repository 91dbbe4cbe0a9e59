package segment

import (
	"cmp"
	"slices"

	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/wal"
)

// GatherReferences advances jobs by about maxBytes of reads. It reads the earliest part of a retained file that any of
// them needs, for all of them, so repeated calls read each file once and in order. No job may have a pending write.
func GatherReferences(jobs []*Materializer, maxBytes int64) (usage vfs.Usage) {
	var earliest *Materializer
	for _, job := range jobs {
		if len(job.missing) == 0 {
			if job.err = job.startBlock(&usage); usage.ReadBytes >= maxBytes {
				return usage
			}
		}
		if len(job.missing) > 0 && (earliest == nil || job.comparePosition(earliest) < 0) {
			earliest = job
		}
	}
	if earliest != nil {
		window := earliest.missing[0]
		window.Length = maxBytes
		gatherWindow(jobs, earliest.content.logID, window, &usage)
	}
	return usage
}

func (m *Materializer) comparePosition(other *Materializer) int {
	return cmp.Or(cmp.Compare(m.content.logID, other.content.logID),
		cmp.Compare(m.missing[0].File, other.missing[0].File), cmp.Compare(m.missing[0].Start, other.missing[0].Start))
}

// neededExtent is one of the next extents of job.
type neededExtent struct {
	wal.Extent
	job *Materializer
}

// listNeededExtents returns the next extents of jobs that start within window, in the order of both the file and each job.
func listNeededExtents(jobs []*Materializer, logID int64, window wal.Extent) (needed []neededExtent) {
	for _, job := range jobs {
		start := window.Start
		for _, extent := range job.missing {
			isInWindow := extent.File == window.File && extent.Start >= start && extent.Start < window.Start+window.Length
			if job.content.logID != logID || !isInWindow {
				break
			}
			needed, start = append(needed, neededExtent{extent, job}), extent.Start+extent.Length
		}
	}
	slices.SortStableFunc(needed, func(a, b neededExtent) int { return cmp.Compare(a.Start, b.Start) })
	return needed
}

func gatherWindow(jobs []*Materializer, logID int64, window wal.Extent, usage *vfs.Usage) {
	needed := listNeededExtents(jobs, logID, window)
	extents := make([]wal.Extent, len(needed))
	for index := range needed {
		extents[index] = needed[index].Extent
	}
	scratch := acquireBuffer(int(window.Length))
	defer scratch.release()
	content, err := needed[0].job.rewriter.store.readExtents(logID, extents, scratch.bytes[:0], usage)
	for _, extent := range needed {
		job := extent.job
		if err != nil {
			if len(job.missing) > 0 && job.err == nil {
				job.err = job.finishBlock(usage)
			}
			continue
		}
		if job.gathered == nil {
			job.gathered = make([]byte, 0, job.stored[0].RawBytes)
		}
		job.gathered, content = append(job.gathered, content[:extent.Length]...), content[extent.Length:]
		if job.missing = job.missing[1:]; len(job.missing) == 0 {
			job.err = job.finishBlock(usage)
		}
	}
}
