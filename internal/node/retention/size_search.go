package retention

import "pacelog/internal/storage/segment"

// The exact log start for retention.bytes costs the read of a span, about 128 KiB. For each led group in each second,
// that would exceed a slow disk. Searches beyond this rate and burst use only the index, and keep up to a span more.
const (
	exactSearchesPerSecond = 2
	maxExactSearchBurst    = 16
)

// sizeSearch is everything on which the log start for retention.bytes depends.
type sizeSearch struct{ rawBytes, writtenEnd, retentionBytes, countedStart int64 }

func newSizeSearch(coverage *segment.Coverage, retentionBytes, countedStart int64) sizeSearch {
	search := sizeSearch{rawBytes: coverage.RawBytes, retentionBytes: retentionBytes, countedStart: countedStart}
	if count := len(coverage.Written); count > 0 {
		search.writtenEnd = coverage.Written[count-1].End
	}
	return search
}

func (p *Planner) admitExactSizeSearch() bool {
	p.exactSearchBudget.RefillTokens(p.Now(), exactSearchesPerSecond, maxExactSearchBurst)
	isAdmitted := p.exactSearchBudget.GetDelay(1, exactSearchesPerSecond) <= 0
	if isAdmitted {
		p.exactSearchBudget.SpendTokens(1)
	}
	return isAdmitted
}
