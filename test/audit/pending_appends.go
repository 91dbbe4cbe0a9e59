package main

import "slices"

// pendingAppends holds the single-record appends that a producer process has not reported yet, in input order.
type pendingAppends struct {
	sent    <-chan Append
	skipped []Append // Received from sent while searching for a later append.
}

// takeAppend removes the append with key, or the oldest one if key is empty. It reports whether there was one.
func (p *pendingAppends) takeAppend(key string) (Append, bool) {
	hasKey := func(attempt Append) bool { return key == "" || attempt.Records[0].ID == key }
	if index := slices.IndexFunc(p.skipped, hasKey); index >= 0 {
		attempt := p.skipped[index]
		p.skipped = slices.Delete(p.skipped, index, index+1)
		return attempt, true
	}
	for len(p.sent) > 0 { // An append is queued before the process receives it.
		attempt := <-p.sent
		if hasKey(attempt) {
			return attempt, true
		}
		p.skipped = append(p.skipped, attempt)
	}
	return Append{}, false
}
