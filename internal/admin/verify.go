package admin

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

const (
	// verifySliceTime is the time after which a request returns its progress for the client to continue.
	verifySliceTime = 5 * time.Second
	// hashAttemptCount allows for retention passing a read in progress.
	hashAttemptCount = 2
)

func (s *Service) verifyGroup(request *http.Request, body *api.VerifyRequest) (*api.GroupVerification, error) {
	catalog, group, err := s.getPathGroup(request)
	if err != nil {
		return nil, err
	}
	if body.StartOffset < 0 || body.EndOffset < 0 {
		return nil, newError(controller.CodeInvalid, "start_offset %d and end_offset %d must not be negative", body.StartOffset, body.EndOffset)
	}
	ctx := request.Context()
	state, members := s.collectGroupState(ctx, catalog, group)
	if group.ID != ids.MetadataGroup { // a learner of a data group is still being built
		members = state.describeGroup(group, nil).Voters
	}
	result := &api.GroupVerification{Group: group.GetName(), NextOffset: body.StartOffset, EndOffset: body.EndOffset}
	var replicas []ids.Node
	for _, id := range members {
		// The metadata group drops a learner only after the catalog has recorded its decommissioning.
		if registered := catalog.Nodes[id]; registered != nil && registered.State == controller.NodeDecommissioned {
			continue
		}
		switch report := state.findReplica(id, group.ID); {
		case state.reports[id] == nil:
			result.Skipped = append(result.Skipped, fmt.Sprintf("node %d did not answer", id))
		case report == nil:
			result.Skipped = append(result.Skipped, fmt.Sprintf("node %d has no replica", id))
		default:
			replicas = append(replicas, id)
			if body.EndOffset == 0 {
				result.EndOffset = max(result.EndOffset, report.CommitOffset)
			}
		}
	}
	for start := time.Now(); result.NextOffset < result.EndOffset && result.Difference == "" && time.Since(start) < verifySliceTime; {
		hashes, failures := s.collectHashes(ctx, replicas, hashRequest{Group: group.ID, StartOffset: result.NextOffset, EndOffset: result.EndOffset})
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		replicas, result.Skipped = slices.Sorted(maps.Keys(hashes)), append(result.Skipped, failures...)
		compareHashes(hashes, result)
	}
	return result, nil
}

func (s *Service) collectHashes(ctx context.Context, replicas []ids.Node, request hashRequest) (hashes map[ids.Node]*recordHashes, failures []string) {
	hashes = map[ids.Node]*recordHashes{}
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for _, id := range replicas {
		workers.Go(func() {
			response, err := hashMethod.call(ctx, s, id, request)
			for attempt := 1; err != nil && attempt < hashAttemptCount; attempt++ {
				response, err = hashMethod.call(ctx, s, id, request)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failures = append(failures, err.Error())
			} else {
				hashes[id] = response
			}
		})
	}
	workers.Wait()
	return hashes, failures
}

// compareHashes compares the range that all replicas have covered, and advances result past it. It
// consumes the hashes.
func compareHashes(hashes map[ids.Node]*recordHashes, result *api.GroupVerification) {
	replicas := slices.Sorted(maps.Keys(hashes))
	result.NextOffset = result.EndOffset
	for _, replica := range hashes {
		result.NextOffset = min(result.NextOffset, replica.NextOffset)
		result.ReadBytes += replica.ReadBytes
	}
	getFirstOffset := func(id ids.Node) int64 {
		if len(hashes[id].Records) < recordHashBytes {
			return result.NextOffset
		}
		return int64(binary.BigEndian.Uint64(hashes[id].Records))
	}
	var holders, lackers []ids.Node
	for result.Difference == "" {
		offset := result.NextOffset
		for _, id := range replicas {
			offset = min(offset, getFirstOffset(id))
		}
		if offset == result.NextOffset {
			return
		}
		holders, lackers = holders[:0], lackers[:0]
		for _, id := range replicas {
			if getFirstOffset(id) == offset {
				holders = append(holders, id)
			} else {
				lackers = append(lackers, id)
			}
		}
		result.Difference = findDifference(hashes, offset, holders, lackers)
		result.RecordCount++
		if len(lackers) > 0 {
			result.UnmatchedRecordCount++
		}
		for _, id := range holders {
			hashes[id].Records = hashes[id].Records[recordHashBytes:]
		}
	}
}

// findDifference compares the record at offset, which is the first of each holder's Records.
func findDifference(hashes map[ids.Node]*recordHashes, offset int64, holders, lackers []ids.Node) string {
	for _, id := range holders {
		holder := hashes[id]
		if !slices.Equal(holder.Records[:recordHashBytes], hashes[holders[0]].Records[:recordHashBytes]) {
			return fmt.Sprintf("the record at offset %d differs between nodes %d and %d", offset, holders[0], id)
		}
		for _, otherID := range lackers {
			lacker := hashes[otherID]
			// Whatever survived a compaction that went at least as far must have survived the other one.
			isSurvivor := holder.IsCompacted && holder.CompactionPoint >= lacker.CompactionPoint && holder.PurgePoint >= lacker.PurgePoint
			if offset >= lacker.LogStart && (offset >= lacker.CompactionPoint || isSurvivor) {
				return fmt.Sprintf("node %d has a record at offset %d, and node %d has none", id, offset, otherID)
			}
		}
	}
	return ""
}
