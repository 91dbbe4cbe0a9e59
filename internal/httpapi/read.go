package httpapi

import (
	"context"
	"errors"
	"math"
	"net/http"
	"slices"
	"time"

	"pacelog/internal/auth"
	"pacelog/internal/batch"
	"pacelog/internal/buffers"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/memory"
	"pacelog/internal/node"
	"pacelog/internal/version"
)

// The values of the offset parameter that are resolved with a lookup.
const (
	startOffset = -1
	endOffset   = -2
)

const (
	// A page with a limit of records first reads estimatedRecordBytes for each, and then readGrowthFactor times as much.
	estimatedRecordBytes = 2 << 10
	readGrowthFactor     = 8
)

var (
	tailParameters = []string{"offset", "topic_id", "consistency", "min_offset", "encoding", "timeout_ms", "key", "key_base64", "since_ms", "until_ms", "isolation"}
	readParameters = slices.Concat(tailParameters, []string{"limit", "max_bytes", "wait_ms"})
)

// cursor reads a partition page by page.
type cursor struct {
	// needsConfirmation is set until a local read with min_offset knows that it has not read a deleted topic. With topic_id,
	// the offset belongs to the topic that it reads.
	needsConfirmation bool

	server      *Server
	target      partition
	consistency node.Consistency
	minLogEnd   int64
	timeout     time.Duration
	forceBase64 bool
	filter      recordFilter
	memory      *exchange
	nextOffset  int64
	// eventIDSuffix follows the offset in a tail's event IDs.
	eventIDSuffix string
	isUncommitted bool // includes open and aborted transactions
	isOptimistic  bool // as in groupRequest
}

func (c *cursor) getReadKind() requestKind {
	if c.isUncommitted {
		return uncommittedReadKind
	}
	return readKind
}

// pageLimits bounds one page. Its first record is returned whatever its size.
type pageLimits struct {
	maxRecords int
	maxBytes   int
	wait       time.Duration // for a first record
	// isShareable allows the answer to an equal read that started earlier.
	isShareable bool
}

// pageLabel says what a page was read from.
type pageLabel struct {
	TopicID    string `json:"topic_id"`
	Partition  int    `json:"partition"`
	NextOffset int64  `json:"next_offset"`
	// IsCompacted is set if compaction may have removed records of the page's range.
	IsCompacted     bool     `json:"is_compacted"`
	Node            ids.Node `json:"node"`
	IsLeader        bool     `json:"is_leader"`
	Term            uint64   `json:"term"`
	AppliedIndex    uint64   `json:"applied_index"`
	LogStart        int64    `json:"log_start"`
	LogEnd          int64    `json:"log_end"`
	StableEnd       int64    `json:"stable_end"`
	CompactionPoint int64    `json:"compaction_point"`
}

// newCursor reads the path and the parameters that ranges and tails share.
func (s *Server) newCursor(w http.ResponseWriter, r *http.Request, principal *auth.Principal, query *parameters, defaultOffset int64) (*cursor, *apiError) {
	topic, failure := s.findTopic(r.Context(), r.PathValue("topic"), principal, auth.Consume)
	if failure != nil {
		return nil, failure
	}
	if failure := s.checkQuota(controller.Fetched, principal); failure != nil {
		return nil, failure
	}
	c := &cursor{
		server:      s,
		minLogEnd:   query.getInteger("min_offset", -1, 0, math.MaxInt64-1) + 1,
		timeout:     query.getDuration("timeout_ms", defaultTimeout, time.Millisecond),
		forceBase64: query.getChoice("encoding", "auto", "base64") == "base64",
		filter:      query.getRecordFilter(),
	}
	c.memory = s.newExchange(s.config.Memory.Responses, principal.Owner, w, c.timeout)
	c.memory.isMultiplexed = r.ProtoMajor > 1
	if query.getChoice("consistency", "linearizable", "local") == "local" {
		c.consistency = node.Local
	}
	// Before version.Cluster5 the two are equal, and a peer may know only the first.
	c.isUncommitted = query.getChoice("isolation", "read_committed", "read_uncommitted") == "read_uncommitted" && s.config.Node.GetCatalog().ClusterVersion >= version.Cluster5
	switch query.values.Get("offset") {
	case "start":
		c.nextOffset = startOffset
	case "end":
		c.nextOffset = endOffset
	default:
		c.nextOffset = query.getInteger("offset", defaultOffset, 0, math.MaxInt64)
	}
	index := query.parseInteger("partition", r.PathValue("partition"), 0, math.MaxInt32)
	expectedTopicID := query.getTopicID()
	if query.failure != nil {
		return nil, query.failure
	}
	if topic, failure = s.findExpectedTopic(topic, expectedTopicID); failure != nil {
		return nil, failure
	}
	c.needsConfirmation = c.consistency == node.Local && c.minLogEnd > 0 && expectedTopicID == nil
	c.target, failure = s.getIndexedPartition(topic, index)
	return c, failure
}

func (c *cursor) runRequest(ctx context.Context, request groupRequest) (groupResponse, *apiError) {
	request.consistency, request.memory = c.consistency, c.memory
	if c.isOptimistic {
		request.consistency, request.isOptimistic = node.Local, true
	}
	response, failure := c.server.runDispatch(ctx, &dispatch{request: request, target: c.target, timeout: c.timeout, minLogEnd: c.minLogEnd, memory: c.memory})
	if failure == nil && c.needsConfirmation {
		topic, unconfirmed := c.server.confirmTopic(ctx, c.target.topic)
		if failure = unconfirmed; failure == nil && topic.ID != c.target.topic.ID {
			failure = newError(errUnavailable, "topic %q has been deleted and created again; retry", topic.Name)
		}
		c.needsConfirmation = failure != nil
	}
	if failure != nil && failure.kind == errOffsetOutOfRange {
		failure = newError(errOffsetOutOfRange, "offset %d is outside topic %q partition %d, whose log starts at %d and ends before %d",
			request.offset, c.target.topic.Name, c.target.index, response.position.LogStart, response.position.LogEnd)
	}
	return response, failure
}

func (c *cursor) resolveOffset(ctx context.Context) *apiError {
	if c.nextOffset >= 0 {
		return nil
	}
	if c.nextOffset == startOffset && c.filter.minTimestamp > 0 {
		response, failure := c.runRequest(ctx, groupRequest{kind: timestampKind, offset: c.filter.minTimestamp})
		if c.nextOffset = response.offset; response.offset < 0 {
			c.nextOffset = c.getReadKind().getReadEnd(response.position.LogEnd, response.position.StableEnd)
		}
		return failure
	}
	response, failure := c.runRequest(ctx, groupRequest{kind: positionKind})
	if c.nextOffset == startOffset {
		c.nextOffset = response.position.LogStart
	} else {
		c.nextOffset = c.getReadKind().getReadEnd(response.position.LogEnd, response.position.StableEnd)
	}
	return failure
}

// readPage appends the next records to prefix with appendRecord. On success the cursor advances, and
// its reservation covers the page, which is all that a stalled client then holds.
func (c *cursor) readPage(ctx context.Context, prefix string, limits pageLimits, appendRecord func([]byte, *batch.Record) []byte) ([]byte, pageLabel, *apiError) {
	// A read that may wait is usually at the end of the log, and then returns little.
	expectedBytes := limits.maxBytes
	if limits.wait > 0 {
		expectedBytes = 0
	}
	c.memory.Release()
	if failure := c.memory.reserveBytes(expectedBytes); failure != nil {
		return nil, pageLabel{}, failure
	}
	isAtStart, deadline := c.nextOffset == startOffset, time.Now().Add(c.timeout)
	if failure := c.resolveOffset(ctx); failure != nil {
		return nil, pageLabel{}, failure
	}
	// An attempt that lacks memory drops what it has read, and waits for a larger reservation.
	for readBytes := c.estimateReadBytes(limits); ; limits.wait = 0 {
		response, failure := c.runRequest(ctx, groupRequest{
			kind: c.getReadKind(), offset: c.nextOffset, maxBytes: readBytes, timeout: limits.wait, isShareable: limits.isShareable,
		})
		if failure != nil && isAtStart && c.nextOffset < response.position.LogStart {
			if c.nextOffset = response.position.LogStart; time.Now().Before(deadline) {
				continue
			}
			failure = newError(errUnavailable, "the log start of topic %q partition %d advanced during the read", c.target.topic.Name, c.target.index)
		}
		if failure != nil {
			return nil, pageLabel{}, failure
		}
		page, nextOffset, isFull, err := c.renderRecords(prefix, &response, limits, appendRecord)
		isAtEnd := nextOffset >= c.getReadKind().getReadEnd(response.position.LogEnd, response.position.StableEnd)
		if err == nil && !isFull && !isAtEnd && readBytes < limits.maxBytes {
			readBytes = min(readGrowthFactor*max(readBytes, response.countChunkBytes()), limits.maxBytes)
			continue
		}
		if err == nil {
			if failure := c.memory.reserveBytes(cap(page)); failure != nil {
				return nil, pageLabel{}, failure
			}
			return page, c.advanceOffset(&response, nextOffset), nil
		}
		if !errors.Is(err, memory.ErrExhausted) {
			return nil, pageLabel{}, convertNodeError(err, c.target)
		}
		if _, err := c.memory.RetryRefused(); err != nil {
			return nil, pageLabel{}, convertMemoryError(err)
		}
	}
}

// estimateReadBytes returns the size of a page's first read, which is repeated with a larger one if it fills no page.
func (c *cursor) estimateReadBytes(limits pageLimits) int {
	if !c.filter.matchesAll() || limits.maxRecords > limits.maxBytes/estimatedRecordBytes {
		return limits.maxBytes
	}
	return limits.maxRecords * estimatedRecordBytes
}

// advanceOffset moves the cursor past a page, and returns the page's label.
func (c *cursor) advanceOffset(response *groupResponse, nextOffset int64) pageLabel {
	position := response.position
	label := pageLabel{
		TopicID: formatTopicID(c.target.topic), Partition: c.target.index, NextOffset: nextOffset, IsCompacted: c.nextOffset < position.CompactionPoint,
		Node: response.node, IsLeader: position.HasLeaderRole, Term: position.Term, AppliedIndex: position.AppliedIndex,
		LogStart: position.LogStart, LogEnd: position.LogEnd, StableEnd: position.StableEnd, CompactionPoint: position.CompactionPoint,
	}
	c.nextOffset = nextOffset
	return label
}

// renderRecords returns the page, and the offset at which to continue. A page ends early if no more memory is free;
// the error is memory.ErrExhausted if it would then have no record.
func (c *cursor) renderRecords(prefix string, response *groupResponse, limits pageLimits, appendRecord func([]byte, *batch.Record) []byte) (_ []byte, nextOffset int64, isFull bool, _ error) {
	const labelBytes = 512 // the callers append the label
	chunkBytes, page := response.countChunkBytes(), []byte(prefix)
	growPage := func(byteCount int) bool {
		if size := len(page) + byteCount + labelBytes; size > cap(page) {
			size = max(size, min(2*cap(page), limits.maxBytes+byteCount+labelBytes))
			if !c.memory.TryGrow(chunkBytes + size) {
				return false
			}
			memory.WaitForCollector(size)
			page = append(buffers.NewUninitialized(size)[:0], page...)
		}
		return true
	}
	if response.isMemoryRefused || !growPage(min(chunkBytes, c.estimateReadBytes(limits))*3/2) {
		return nil, 0, false, memory.ErrExhausted
	}
	offset, recordCount := c.nextOffset, 0
	visitRecord := func(record *batch.Record) bool {
		if record.Offset < offset {
			return true
		}
		if !c.filter.matchesRecord(record) {
			offset = record.Offset + 1
			return true
		}
		if isFull = !growPage(getMaxJSONBytes(record)); !isFull {
			page, offset = appendRecord(page, record), record.Offset+1
			recordCount++
			isFull = recordCount >= limits.maxRecords || len(page) >= limits.maxBytes
		}
		return !isFull
	}
	for _, chunk := range response.chunks {
		for stored := range batch.Split(chunk) {
			if stored.IsControl() {
				offset = max(offset, stored.GetNextOffset())
				continue
			}
			err := stored.VisitRecords(visitRecord)
			if isFull && offset == c.nextOffset {
				return nil, 0, false, memory.ErrExhausted
			}
			if err != nil || isFull {
				return page, offset, isFull, err
			}
		}
	}
	return page, max(offset, response.offset), false, nil
}

// readRecords returns one page of a partition.
func (s *Server) readRecords(w http.ResponseWriter, r *http.Request, principal *auth.Principal) *apiError {
	query := parseParameters(r, readParameters)
	limits := pageLimits{
		maxRecords: int(query.getInteger("limit", math.MaxInt32, 1, math.MaxInt32)),
		maxBytes:   int(query.getInteger("max_bytes", defaultReadBytes, 1, maxReadBytes)),
		wait:       query.getDuration("wait_ms", 0, 0),
	}
	c, failure := s.newCursor(w, r, principal, &query, startOffset)
	if failure != nil {
		return failure
	}
	defer c.memory.Release()
	if limits.wait > 0 {
		mark, failure := c.memory.admitWaitingRead()
		if failure != nil {
			return failure
		}
		defer mark.Release()
	}
	const prefix = `{"records":[`
	body, label, failure := c.readPage(r.Context(), prefix, limits, func(buffer []byte, record *batch.Record) []byte {
		if len(buffer) > len(prefix) {
			buffer = append(buffer, ",\n"...)
		}
		return appendRecordJSON(buffer, record, c.forceBase64)
	})
	if failure != nil {
		return failure
	}
	body = append(append(body, "],"...), encodeJSON(&label)[1:]...) // The label's members follow the records.
	s.config.Quotas.Charge(getQuotaClient(controller.Fetched, principal), len(body))
	writeJSONHeader(w, http.StatusOK)
	_ = c.memory.sendBody(w, append(body, '\n')) // An error means that the client is gone.
	return nil
}
