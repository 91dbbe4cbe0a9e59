package status

import "time"

// duplicateNode is the latest refusal of a server with a member's node ID.
type duplicateNode struct {
	refusal  error
	seenTime time.Duration
}

// NoteDuplicateNode records refusal. Any goroutine may call it.
func (r *Reporter) NoteDuplicateNode(refusal error) {
	r.Loop.Post(func() { r.duplicate = duplicateNode{refusal, r.Now()} })
}

func (r *Reporter) describeDuplicateNode() []string {
	if r.duplicate.refusal == nil || r.Now()-r.duplicate.seenTime > foreignNodeExpiry {
		return nil
	}
	return []string{r.duplicate.refusal.Error()}
}
