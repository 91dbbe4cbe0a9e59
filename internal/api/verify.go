package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"pacelog/internal/controller"
)

// verifyConcurrency is the number of groups that VerifyCluster compares at a time.
const verifyConcurrency = 8

// VerifyRequest compares a group's replicas over a range of offsets, for a few seconds at most.
type VerifyRequest struct {
	StartOffset int64 `json:"start_offset,omitempty"`
	EndOffset   int64 `json:"end_offset,omitempty"` // exclusive; default: the present log end
}

// GroupVerification is the outcome of comparing a group's replicas.
type GroupVerification struct {
	Group       string `json:"group"`
	NextOffset  int64  `json:"next_offset"` // where to continue, if below EndOffset
	EndOffset   int64  `json:"end_offset"`
	RecordCount int64  `json:"record_count"`
	ReadBytes   int64  `json:"read_bytes"` // over all replicas
	// UnmatchedRecordCount counts records below the compaction point that some replicas have already
	// removed and others have not yet.
	UnmatchedRecordCount int64  `json:"unmatched_record_count"`
	Difference           string `json:"difference,omitempty"` // the first one; the comparison stops there
	// Skipped says which replicas could not be compared in full, and why.
	Skipped []string `json:"skipped,omitempty"`
}

// Verification is the outcome of VerifyCluster.
type Verification struct {
	IsEqual              bool                `json:"is_equal"`    // no difference was found
	IsComplete           bool                `json:"is_complete"` // no replica was skipped
	GroupCount           int                 `json:"group_count"`
	RecordCount          int64               `json:"record_count"`
	UnmatchedRecordCount int64               `json:"unmatched_record_count"`
	ReadBytes            int64               `json:"read_bytes"`
	Findings             []GroupVerification `json:"findings"` // the groups with a Difference or Skipped
}

// VerifyGroup compares all records that a group's replicas hold when it starts.
func (c *Client) VerifyGroup(ctx context.Context, group string) (*GroupVerification, error) {
	total := &GroupVerification{}
	for {
		request := VerifyRequest{StartOffset: total.NextOffset, EndOffset: total.EndOffset}
		part, err := call[GroupVerification](ctx, c, http.MethodPost, getGroupPath(group)+"/verify", request)
		if err != nil {
			return nil, err
		}
		part.RecordCount += total.RecordCount
		part.ReadBytes += total.ReadBytes
		part.UnmatchedRecordCount += total.UnmatchedRecordCount
		part.Skipped = slices.Compact(slices.Sorted(slices.Values(append(part.Skipped, total.Skipped...))))
		total = part
		if total.Difference != "" || total.NextOffset >= total.EndOffset {
			return total, nil
		}
	}
}

// VerifyCluster compares the replicas of topic's groups, or of all groups if topic is empty. It calls
// onProgress, if not nil, after each group, one call at a time.
func (c *Client) VerifyCluster(ctx context.Context, topic string, onProgress func(doneCount, groupCount int)) (*Verification, error) {
	list, err := c.ListGroups(ctx, topic)
	if err != nil {
		return nil, err
	}
	list.Groups = slices.DeleteFunc(list.Groups, func(group Group) bool { return controller.IsHiddenName(group.Topic) }) // they serve no reads
	total := &Verification{IsEqual: true, IsComplete: true, Findings: []GroupVerification{}}
	var mutex sync.Mutex
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(verifyConcurrency)
	for _, group := range list.Groups {
		workers.Go(func() error {
			result, err := c.VerifyGroup(ctx, group.Name)
			if err != nil {
				return fmt.Errorf("verify group %s: %w", group.Name, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			total.add(result)
			if onProgress != nil {
				onProgress(total.GroupCount, len(list.Groups))
			}
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		return nil, err
	}
	return total, nil
}

func (v *Verification) add(group *GroupVerification) {
	v.GroupCount++
	v.RecordCount += group.RecordCount
	v.UnmatchedRecordCount += group.UnmatchedRecordCount
	v.ReadBytes += group.ReadBytes
	v.IsEqual = v.IsEqual && group.Difference == ""
	v.IsComplete = v.IsComplete && len(group.Skipped) == 0
	if group.Difference != "" || len(group.Skipped) > 0 {
		v.Findings = append(v.Findings, *group)
	}
}
