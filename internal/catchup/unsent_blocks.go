package catchup

import (
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/storage/segment"
)

// unsentBlocksLifetime lets a receiver time out on its other sources before it returns to this one.
const unsentBlocksLifetime = 2 * time.Minute

// storeVersion differs after a replica has reopened its store, or has started to replace files in a compaction pass.
type storeVersion struct {
	store    *segment.Store // only compared
	progress segment.Progress
}

func getStoreVersion(store *segment.Store) storeVersion {
	return storeVersion{store: store, progress: store.GetCoverage().MaxProgress}
}

// unsentBlocks were read for a stream that has closed. They serve the next stream at their offset, because a repeated
// read would probably exceed that stream's timeout too.
type unsentBlocks struct {
	group      ids.Group
	blocks     []segment.Block
	version    storeVersion // before their first read
	expiryTime time.Duration
}

// retainUnsentBlocks takes the blocks of a closed stream. Older ones are evicted while the total exceeds the cap.
func (s *sender) retainUnsentBlocks(stream *outboundStream) {
	if len(stream.blocks) == 0 {
		return
	}
	totalBytes := getEncodedBytes(stream.blocks)
	for _, entry := range s.unsent {
		totalBytes += getEncodedBytes(entry.blocks)
	}
	for len(s.unsent) > 0 && totalBytes > s.window.maxBytes {
		totalBytes -= getEncodedBytes(s.unsent[0].blocks)
		s.unsent = slices.Delete(s.unsent, 0, 1)
	}
	s.unsent = append(s.unsent, unsentBlocks{
		group: stream.group, blocks: stream.blocks, version: stream.version, expiryTime: s.loop.Now() + unsentBlocksLifetime,
	})
	stream.blocks = nil
}

// adoptUnsentBlocks replaces the next read of stream by retained blocks, as far as the store still holds them in that form.
func (s *sender) adoptUnsentBlocks(stream *outboundStream) {
	if len(stream.requests) == 0 || stream.isExhausted || stream.readingBytes > 0 {
		return
	}
	index := slices.IndexFunc(s.unsent, func(entry unsentBlocks) bool {
		return entry.group == stream.group && entry.blocks[0].Start == stream.unread.Start
	})
	if index < 0 {
		return
	}
	blocks, version := s.unsent[index].blocks, s.unsent[index].version
	s.unsent = slices.Delete(s.unsent, index, index+1)
	replica := s.findReplica(stream.group, stream.replicaID)
	if replica == nil {
		return
	}
	store := replica.AcquireStore()
	defer replica.ReleaseStore()
	if version != getStoreVersion(store) {
		return
	}
	if len(stream.blocks) == 0 {
		stream.version = version
	}
	store.RaiseAppendTimes(blocks)
	for _, block := range blocks {
		part, _ := store.FindPart(block.Range)
		if block.End > stream.unread.End || part.Range != block.Range || part.CompactionPoint != block.CompactionPoint {
			return
		}
		stream.blocks, stream.unread.Start = append(stream.blocks, block), block.End
	}
}
