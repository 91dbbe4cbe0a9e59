// Package audit records who changed the cluster, and who was refused. Recording never waits for the destination.
package audit

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"net/netip"
	"strings"
	"sync"
	"time"
)

// Outcome is how an audited request ended.
type Outcome string

// The outcomes. The first three are those of changes.
const (
	Succeeded   Outcome = "succeeded"
	Failed      Outcome = "failed"  // nothing was changed
	Unknown     Outcome = "unknown" // the change may have taken effect
	Denied      Outcome = "denied"
	LoginFailed Outcome = "login_failed"
)

// The protocols.
const (
	Kafka = "kafka"
	HTTP  = "http"
)

const (
	// Clients can cause refusals at any rate. In each refusalInterval, up to maxDistinctRefusals are written at once,
	// and their repetitions are counted. That bounds the log's growth, and leaves room in its queue for the changes.
	refusalInterval     = 10 * time.Second
	maxDistinctRefusals = 500

	maxTextBytes   = 512
	maxDetailBytes = 32 << 10
)

// Event is one entry. No field may hold a password, a verifier, a token or a record.
type Event struct {
	Protocol  string
	Principal string // empty if a failed login named no existing user
	Address   netip.AddrPort
	ClientID  string
	Operation string // a Kafka API, or an HTTP method and route
	Resource  string
	Outcome   Outcome
	Error     string
	Detail    string // of a change; see FormatDetail
}

// Log writes events. A nil Log discards them. It is safe for concurrent use.
type Log struct {
	handler slog.Handler
	pending *pendingChanges // may be nil

	mutex        sync.Mutex
	repetitions  map[Event]*repetition // nil outside an interval; see getRefusalKey
	omittedCount int
}

type repetition struct {
	latest Event
	count  int
}

// New returns a Log that passes each event to handler, whatever its level. The handler's writer must not block.
func New(handler slog.Handler) *Log { return &Log{handler: handler} }

// FormatDetail returns the JSON of a request's parameters.
func FormatDetail(parameters any) string {
	encoded, _ := json.Marshal(parameters) // the callers pass what they have decoded
	return string(encoded)
}

// Record writes a change at once. It counts a refusal that repeats a recent one.
func (l *Log) Record(event Event) {
	if l == nil {
		return
	}
	for _, text := range []*string{&event.Principal, &event.ClientID, &event.Operation, &event.Resource, &event.Error} {
		*text = truncateText(*text, maxTextBytes)
	}
	if isRefusal := event.Outcome == Denied || event.Outcome == LoginFailed; isRefusal {
		if event.Detail = ""; !l.admitRefusal(event) {
			return
		}
	}
	l.writeEvent(event, 0)
}

// truncateText copies text, which may refer to a request's buffer.
func truncateText(text string, maxBytes int) string {
	if len(text) <= maxBytes {
		return strings.Clone(text)
	}
	return strings.ToValidUTF8(text[:maxBytes], "") + "...(truncated)"
}

// getRefusalKey omits what differs between a client's attempts.
func getRefusalKey(event Event) Event {
	event.Address, event.ClientID, event.Error = netip.AddrPortFrom(event.Address.Addr(), 0), "", ""
	return event
}

// admitRefusal reports whether event is to be written now.
func (l *Log) admitRefusal(event Event) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.repetitions == nil {
		l.repetitions = map[Event]*repetition{}
		time.AfterFunc(refusalInterval, l.Flush)
	}
	switch key := getRefusalKey(event); {
	case l.repetitions[key] != nil:
		l.repetitions[key].latest = event
		l.repetitions[key].count++
	case len(l.repetitions) == maxDistinctRefusals:
		l.omittedCount++
	default:
		l.repetitions[key] = &repetition{}
		return true
	}
	return false
}

// Flush writes the counts of the refusals that have not been written.
func (l *Log) Flush() {
	l.mutex.Lock()
	repetitions, omittedCount := l.repetitions, l.omittedCount
	l.repetitions, l.omittedCount = nil, 0
	l.mutex.Unlock()
	for _, repeated := range repetitions {
		if repeated.count > 0 {
			l.writeEvent(repeated.latest, repeated.count)
		}
	}
	if omittedCount > 0 {
		l.writeRecord(slog.Int("omitted_refusal_count", omittedCount))
	}
}

// ReportDrops marks where the destination has lost lines.
func (l *Log) ReportDrops(lineCount int64) {
	l.writeRecord(slog.Int64("dropped_event_count", lineCount))
}

func (l *Log) writeEvent(event Event, repeatCount int) {
	attributes := []slog.Attr{
		slog.String("principal", cmp.Or(event.Principal, "-")), slog.String("address", event.Address.String()), slog.String("protocol", event.Protocol),
		slog.String("operation", event.Operation), slog.String("outcome", string(event.Outcome)),
	}
	for _, optional := range [][2]string{
		{"resource", event.Resource}, {"client_id", event.ClientID}, {"detail", truncateText(event.Detail, maxDetailBytes)}, {"error", event.Error},
	} {
		if optional[1] != "" {
			attributes = append(attributes, slog.String(optional[0], optional[1]))
		}
	}
	if repeatCount > 0 {
		attributes = append(attributes, slog.Int("repeat_count", repeatCount))
	}
	l.writeRecord(attributes...)
}

func (l *Log) writeRecord(attributes ...slog.Attr) {
	record := slog.NewRecord(time.Now(), slog.LevelInfo, "audit", 0)
	record.AddAttrs(attributes...)
	_ = l.handler.Handle(context.Background(), record) // the writer counts what it loses
}
