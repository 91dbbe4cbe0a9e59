package producerstore

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/wire"
)

// A request is a block index, a run and the receiver's gaps. With index 0, the source chooses a run that overlaps
// a gap. A reply is the run and its blocks from that index, or empty if the source has none.

// maxTransferCount bounds the transfers into a node. Each has at most stepBytes in flight.
const maxTransferCount = 2

// maxChunkReplyCount bounds the requests that wait for one read. The older ones have usually timed out.
const maxChunkReplyCount = 32

// MaxChunkBytes bounds the blocks in the reply of a Source.
const MaxChunkBytes = stepBytes

// Source sends request to ReadChunk or Store.ServeChunk of another replica. It calls done once, on the loop, and
// with an empty reply after a failure.
type Source func(request []byte, done func(reply []byte))

type transferState struct {
	transfer          *transfer
	transferRetryTime time.Duration
	// failureCount is how many transfers in a row have brought nothing. sourceIndex advances with each.
	failureCount int
	sourceIndex  int
	chunkReads   []*chunkRead
}

type chunkPosition struct {
	run        runID
	blockIndex int64
}

// chunkRead is a pending read for ServeChunk. Runs are immutable, so its result also answers later requests.
type chunkRead struct {
	position            chunkPosition
	firstTime, lastTime time.Duration  // when its jobs were submitted
	replies             []func([]byte) // oldest first
}

// transfer copies one run of another replica.
type transfer struct {
	source    Source
	remote    header
	nextIndex int64
	output    *runWriter // nil until the header has arrived
}

// RetrySources makes HasTriedSources false until each source has been asked again.
func (s *Store) RetrySources() { s.failureCount, s.transferRetryTime = 0, 0 }

// HasTriedSources reports that the store has no gap, or that each source has failed twice to fill one.
func (s *Store) HasTriedSources() bool {
	return s.isLoaded && (!s.HasGaps() || s.failureCount >= 2*len(s.host.ListSources()))
}

func (s *Store) startTransfer() {
	if !s.HasGaps() || s.transfer != nil || s.budget.transferCount >= maxTransferCount || s.host.Now() < s.transferRetryTime {
		return
	}
	if sources := s.host.ListSources(); len(sources) > 0 && s.host.HasDiskSpace() {
		s.transfer = &transfer{source: sources[s.sourceIndex%len(sources)]}
		s.budget.transferCount++
		s.requestChunk()
	}
}

func encodeChunkRequest(blockIndex int64, id runID, gaps []segment.Range) []byte {
	var request wire.Writer
	request.PutInt(blockIndex)
	id.encode(&request)
	for _, gap := range gaps {
		encodeRange(&request, gap)
	}
	return request.Buffer
}

func (s *Store) requestChunk() {
	t := s.transfer
	t.source(encodeChunkRequest(t.nextIndex, t.remote.runID, s.gaps), func(reply []byte) {
		if !s.isClosed && !s.acceptChunk(reply) {
			s.endTransfer(false)
		}
	})
}

// acceptChunk starts to write reply, unless it is not the expected part of a run.
func (s *Store) acceptChunk(reply []byte) bool {
	t, r := s.transfer, wire.Reader{Buffer: reply}
	id := decodeRunID(&r)
	blocks := r.Buffer
	if len(blocks) == 0 {
		return false
	}
	if t.output == nil {
		var err error
		if t.remote, err = id.decodeHeader(blocks); err != nil {
			return false
		}
		t.output, t.nextIndex, blocks = s.newWriter(id.Range, t.remote.recordCount), 1, blocks[blockBytes:]
	}
	firstIndex := t.nextIndex
	if t.nextIndex += int64(len(blocks) / blockBytes); id != t.remote.runID || t.nextIndex > t.remote.blockCount {
		return false
	}
	isLast := t.nextIndex == t.remote.blockCount
	s.submitJob(iosched.BackfillWrite, len(reply), func(d *directory) error {
		records, err := id.decodeRecords(blocks, firstIndex)
		if err != nil {
			return err
		}
		for i := range records {
			t.output.addRecord(&records[i])
		}
		return t.output.writeBlocks(d, isLast)
	}, func(err error) {
		if err == nil && !isLast {
			s.requestChunk()
			return
		}
		s.endTransfer(err == nil)
		s.handleError(err)
		s.startWork()
	})
	return true
}

func (s *Store) endTransfer(isDurable bool) {
	t := s.transfer
	if t == nil {
		return
	}
	s.transfer = nil
	s.budget.transferCount--
	if isDurable {
		s.failureCount = 0
	} else {
		s.failureCount++
		s.sourceIndex++
		s.transferRetryTime = s.host.Now() + min(time.Duration(s.failureCount)*retryDelay/10, retryDelay)
	}
	if t.output != nil {
		s.endWriter(t.output, isDurable)
	}
}

// ServeChunk answers the request of a Source. It calls reply once, on the loop.
func (s *Store) ServeChunk(request []byte, reply func([]byte)) {
	if !s.isLoaded || s.isClosed {
		reply(nil)
		return
	}
	var ids []runID
	for _, held := range s.runs {
		ids = append(ids, held.runID)
	}
	if position, isHeld, _ := selectChunk(ids, request); isHeld {
		s.joinChunkRead(position, reply)
	} else {
		reply(nil)
	}
}

// joinChunkRead shares a pending read of position. A repeat of a hung read would block the reads of other groups.
func (s *Store) joinChunkRead(position chunkPosition, reply func([]byte)) {
	now := s.host.Now()
	index := slices.IndexFunc(s.chunkReads, func(read *chunkRead) bool { return read.position == position })
	if index < 0 {
		read := &chunkRead{position: position, firstTime: now, replies: []func([]byte){reply}}
		s.chunkReads = append(s.chunkReads, read)
		s.submitChunkRead(read)
		return
	}
	read := s.chunkReads[index]
	read.replies = append(read.replies, reply)
	if iosched.IsRereadDue(now, read.firstTime, read.lastTime) {
		s.submitChunkRead(read)
	}
	if len(read.replies) > maxChunkReplyCount {
		oldestReply := read.replies[0]
		read.replies = slices.Delete(read.replies, 0, 1)
		oldestReply(nil)
	}
}

// submitChunkRead starts a job for read. The first job that returns answers all of its requests.
func (s *Store) submitChunkRead(read *chunkRead) {
	read.lastTime = s.host.Now()
	var chunk []byte
	s.host.SubmitJob(s.newJob(iosched.BackfillRead, stepBytes, func(d *directory) (err error) {
		chunk, err = d.readChunk(read.position)
		return err
	}, func(err error) {
		s.chunkReads = slices.DeleteFunc(s.chunkReads, func(other *chunkRead) bool { return other == read })
		replies := read.replies
		read.replies = nil
		for _, reply := range replies {
			reply(chunk)
		}
		if !s.isClosed && !errors.Is(err, wire.ErrMalformed) {
			s.handleError(err)
		}
	}))
}

// ReadChunk answers the request of a Source from a directory that no store has open. It blocks.
func ReadChunk(fs vfs.FS, path string, request []byte) ([]byte, error) {
	d := directory{fs: fs, path: path}
	names, err := d.listNames()
	for _, name := range names {
		if id, isRun := parseName(name); isRun {
			var chunk []byte
			position, isHeld, readErr := selectChunk([]runID{id}, request)
			if isHeld {
				chunk, readErr = d.readChunk(position)
			}
			if len(chunk) > 0 {
				return chunk, nil
			}
			err = errors.Join(err, readErr)
		}
	}
	return nil, err
}

// selectChunk returns the position in one of ids that answers request.
func selectChunk(ids []runID, request []byte) (position chunkPosition, isHeld bool, err error) {
	r := wire.Reader{Buffer: request}
	index, id := r.GetInt(), decodeRunID(&r)
	for index == 0 && len(r.Buffer) > 0 {
		gap := decodeRange(&r)
		for _, candidate := range ids {
			if candidate.Start < gap.End && gap.Start < candidate.End {
				id = candidate
			}
		}
	}
	return chunkPosition{run: id, blockIndex: index}, r.Err == nil && slices.Contains(ids, id), r.Err
}

func (d *directory) readChunk(position chunkPosition) ([]byte, error) {
	id, index := position.run, position.blockIndex
	h, err := d.readHeader(id)
	if err != nil {
		return nil, err
	}
	if index < 0 || index >= h.blockCount {
		return nil, fmt.Errorf("%w: request for block %d of %d", wire.ErrMalformed, index, h.blockCount)
	}
	count := min(stepBlockCount, h.blockCount-index)
	blocks, err := d.readVerifiedBlocks(id, index, count)
	if err != nil {
		return nil, err
	}
	var chunk wire.Writer
	id.encode(&chunk)
	return append(chunk.Buffer, blocks...), nil
}
