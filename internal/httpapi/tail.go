package httpapi

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"pacelog/internal/auth"
	"pacelog/internal/batch"
	"pacelog/internal/controller"
)

const (
	// tailHeartbeat is the longest silence of a tail. It keeps proxies from closing the stream, and
	// finds clients that are gone.
	tailHeartbeat  = 10 * time.Second
	tailRetryDelay = 250 * time.Millisecond
	// eventIDSeparator is between the offset and the topic ID.
	eventIDSeparator = "@"
)

// tailRecords streams a partition as server-sent events. An event's ID has the last offset passed, so a
// client that reconnects with Last-Event-ID misses and repeats nothing.
func (s *Server) tailRecords(w http.ResponseWriter, r *http.Request, principal *auth.Principal) *apiError {
	query := parseParameters(r, tailParameters)
	lastEventID := r.Header.Get("Last-Event-ID")
	var resumeOffset int64
	if lastEventID != "" {
		resumeOffset = query.parseLastEventID(lastEventID) + 1
	}
	c, failure := s.newCursor(w, r, principal, &query, endOffset)
	if failure != nil {
		return failure
	}
	defer c.memory.Release()
	mark, failure := c.memory.admitWaitingRead()
	if failure != nil {
		return failure
	}
	defer mark.Release()
	if lastEventID != "" {
		c.nextOffset = resumeOffset
	}
	// An EventSource, which sends this header, cannot add topic_id when it reconnects. Other clients may parse an
	// event ID as an integer.
	if strings.Contains(r.Header.Get("Accept"), "text/event-stream") {
		c.eventIDSuffix = eventIDSeparator + formatTopicID(c.target.topic)
	}
	// The first page does not wait, so that a refusal still gets its status.
	events, label, failure := c.readEvents(r.Context(), pageLimits{maxBytes: maxLiveReadBytes})
	if failure != nil {
		return failure
	}
	w.Header().Set("Content-Type", "text/event-stream")
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Accel-Buffering", "no")
	if r.Method == http.MethodHead {
		return nil
	}
	s.metrics.tails.Inc()
	defer s.metrics.tails.Dec()
	for failure == nil {
		delay := s.config.Quotas.Charge(getQuotaClient(controller.Fetched, principal), len(events))
		if c.sendEvents(w, events) != nil || r.Context().Err() != nil {
			break
		}
		if mark.ReleaseIfOverShare() {
			failure = newWaitingReadsError()
			break
		}
		s.pauseTail(r.Context(), principal, delay)
		sentOffset := label.NextOffset
		events, label, failure = c.awaitEvents(r.Context(), label)
		if failure == nil && label.NextOffset != sentOffset { // A tail without records outlasts an outage.
			failure = s.awaitLoginLease(r.Context())
		}
		failure = cmp.Or(checkPermit(r.Context()), failure) // the response has started, so each further page is checked here
	}
	if failure != nil {
		s.auditFailure(r, principal, failure)
		s.metrics.errors.WithLabelValues(failure.kind.code).Inc()
		_ = c.sendEvents(w, appendEvent(nil, "failure", &errorResponse{Code: failure.kind.code, Message: failure.message})) // The stream ends either way.
	}
	return nil
}

// parseLastEventID returns the offset of an event ID. Its topic ID, if any, becomes the topic_id parameter.
func (p *parameters) parseLastEventID(eventID string) int64 {
	offset, topicID, hasTopicID := strings.Cut(eventID, eventIDSeparator)
	if hasTopicID {
		if actual, expected := p.parseTopicID("the topic ID of Last-Event-ID", topicID), p.getTopicID(); expected != nil && *actual != *expected {
			p.fail("the topic ID of Last-Event-ID %s differs from topic_id %x", quoteInput(eventID), *expected)
		}
		p.values.Set("topic_id", topicID)
	}
	return p.parseInteger("Last-Event-ID", offset, -1, math.MaxInt64-1)
}

// awaitEvents returns the events after the page with the given label. While the partition is unavailable
// it returns a comment, which tests the connection.
func (c *cursor) awaitEvents(ctx context.Context, previous pageLabel) ([]byte, pageLabel, *apiError) {
	limits := pageLimits{maxBytes: maxLiveReadBytes, wait: tailHeartbeat, isShareable: true}
	if previous.NextOffset < c.getReadKind().getReadEnd(previous.LogEnd, previous.StableEnd) {
		limits = pageLimits{maxBytes: defaultReadBytes}
	}
	events, label, failure := c.readEvents(ctx, limits)
	if failure != nil {
		c.memory.Release()
		// A new request would find the new topic, but the cursor's offset belongs to the deleted one.
		if topic := c.server.node.GetCatalog().Topics[c.target.topic.Name]; topic != nil && topic.ID != c.target.topic.ID {
			failure = newRecreatedTopicError(topic.Name)
		}
	}
	if failure != nil && failure.kind.isRetriable() && c.server.sleep(ctx, tailRetryDelay) {
		return []byte(": " + failure.kind.code + "\n\n"), previous, nil
	}
	return events, label, failure
}

// readEvents returns an unnamed event for each record of a page, and then a position event.
func (c *cursor) readEvents(ctx context.Context, limits pageLimits) ([]byte, pageLabel, *apiError) {
	limits.maxRecords = math.MaxInt
	events, label, failure := c.readPage(ctx, "", limits, func(buffer []byte, record *batch.Record) []byte {
		buffer = append(c.appendEventID(buffer, record.Offset), "data: "...)
		return append(appendRecordJSON(buffer, record, c.forceBase64), "\n\n"...)
	})
	if failure != nil {
		return nil, label, failure
	}
	return appendEvent(c.appendEventID(events, label.NextOffset-1), "position", &label), label, nil
}

func (c *cursor) appendEventID(buffer []byte, offset int64) []byte {
	buffer = strconv.AppendInt(append(buffer, "id: "...), offset, 10)
	return append(append(buffer, c.eventIDSuffix...), '\n')
}

func appendEvent(buffer []byte, name string, data any) []byte {
	buffer = append(append(append(buffer, "event: "...), name...), "\ndata: "...)
	return append(append(buffer, encodeJSON(data)...), "\n\n"...)
}

func (c *cursor) sendEvents(w http.ResponseWriter, events []byte) error {
	if err := c.memory.sendBody(w, events); err != nil {
		return err
	}
	response := http.NewResponseController(w)
	if err := response.Flush(); err != nil {
		return err
	}
	// HTTP/2 resets a stream at its deadline even if no write is pending.
	return response.SetWriteDeadline(time.Time{})
}
