package httpapi

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"pacelog/internal/batch"
	"pacelog/internal/node"
	"pacelog/internal/replica"
)

// errorKind is a status with the stable code that clients compare.
type errorKind struct {
	status int
	code   string
}

func (k errorKind) isRetriable() bool {
	return k.status == http.StatusTooManyRequests || k.status == http.StatusServiceUnavailable
}

var (
	errInvalid          = errorKind{http.StatusBadRequest, "invalid"}
	errUnauthenticated  = errorKind{http.StatusUnauthorized, "unauthenticated"}
	errForbidden        = errorKind{http.StatusForbidden, "forbidden"}
	errForbiddenHost    = errorKind{http.StatusForbidden, "forbidden_host"}
	errCrossOrigin      = errorKind{http.StatusForbidden, "cross_origin"}
	errProducerOwner    = errorKind{http.StatusForbidden, "producer_owner"}
	errUnknownRoute     = errorKind{http.StatusNotFound, "unknown_route"}
	errUnknownTopic     = errorKind{http.StatusNotFound, "unknown_topic"}
	errUnknownPartition = errorKind{http.StatusNotFound, "unknown_partition"}
	errUnknownProducer  = errorKind{http.StatusNotFound, "unknown_producer"}
	errUnknownKey       = errorKind{http.StatusNotFound, "unknown_key"}
	errRequestTimeout   = errorKind{http.StatusRequestTimeout, "request_timeout"}
	errFencedEpoch      = errorKind{http.StatusConflict, "fenced_epoch"}
	errSequenceConflict = errorKind{http.StatusConflict, "sequence_conflict"}
	errSequenceTooOld   = errorKind{http.StatusConflict, "sequence_too_old"}
	errAmbiguousKey     = errorKind{http.StatusConflict, "ambiguous_key"}
	errTooLarge         = errorKind{http.StatusRequestEntityTooLarge, "too_large"}
	errContentEncoding  = errorKind{http.StatusUnsupportedMediaType, "unsupported_encoding"}
	errOffsetOutOfRange = errorKind{http.StatusRequestedRangeNotSatisfiable, "offset_out_of_range"}
	errOverloaded       = errorKind{http.StatusTooManyRequests, "overloaded"}
	errInternal         = errorKind{http.StatusInternalServerError, "internal"}
	errNoLeader         = errorKind{http.StatusServiceUnavailable, "no_leader"}
	errUnavailable      = errorKind{http.StatusServiceUnavailable, "unavailable"}
	errReplicaBehind    = errorKind{http.StatusServiceUnavailable, "replica_behind"}
	errDiskFull         = errorKind{http.StatusServiceUnavailable, "disk_full"}
	errTimeout          = errorKind{http.StatusServiceUnavailable, "timeout"}
	errProducerMemory   = errorKind{http.StatusServiceUnavailable, "producer_memory"}
	errStaleGroupCount  = errorKind{http.StatusServiceUnavailable, "stale_partition_count"}
	errConnectionLimit  = errorKind{http.StatusServiceUnavailable, "connection_limit"}
)

// nodeErrors translates the node's errors. The index of an entry is its encoding between nodes, so
// entries are only ever appended.
var nodeErrors = []struct {
	err  error
	kind errorKind
}{
	{node.ErrUnknownGroup, errNoLeader}, // the topic is in the catalog, so a replica is not open yet
	{node.ErrNotLeader, errNoLeader},
	{node.ErrOverloaded, errOverloaded},
	{node.ErrDiskFull, errDiskFull},
	{node.ErrOutcomeUnknown, errTimeout},
	{node.ErrUnavailable, errUnavailable},
	{node.ErrOffsetOutOfRange, errOffsetOutOfRange},
	{replica.ErrFencedEpoch, errFencedEpoch},
	{replica.ErrSequenceConflict, errSequenceConflict},
	{replica.ErrSequenceTooOld, errSequenceTooOld},
	{replica.ErrProducerOwner, errProducerOwner},
	{batch.ErrTooLarge, errTooLarge},
	{errBelowMinOffset, errReplicaBehind},
	{replica.ErrProducerMemory, errProducerMemory},
	{replica.ErrStaleGroupCount, errStaleGroupCount},
	{replica.ErrProducerLoading, errUnavailable},
	{replica.ErrProducerUnavailable, errUnavailable},
}

// apiError is a refusal or a failure of a request.
type apiError struct {
	kind    errorKind
	message string
	// isOutcomeUnknown is set if an append may have been written.
	isOutcomeUnknown bool
	retryDelay       time.Duration // if more than the usual second
	// isUnconfirmedDenial is set if a login or a right was refused retriably.
	isUnconfirmedDenial bool
	// dependsOnCatalog is set if newer settings or another group count of the topic may admit the append.
	dependsOnCatalog bool
	invalidRecords   *batch.InvalidRecordsError // may be nil
}

func newError(kind errorKind, format string, arguments ...any) *apiError {
	return &apiError{kind: kind, message: fmt.Sprintf(format, arguments...)}
}

// findNodeError returns the index of err in nodeErrors, or -1.
func findNodeError(err error) int {
	for index, entry := range nodeErrors {
		if errors.Is(err, entry.err) {
			return index
		}
	}
	return -1
}

func convertNodeError(err error, target partition) *apiError {
	kind := errInternal
	if index := findNodeError(err); index >= 0 {
		kind = nodeErrors[index].kind
	}
	message := err.Error()
	if kind == errNoLeader {
		message = "no leader is reachable from this node"
	}
	return newError(kind, "topic %q partition %d: %s", target.topic.Name, target.index, message)
}

// quoteInput quotes the start of a client's text for a message.
func quoteInput(text string) string {
	const maxQuotedBytes = 256
	if len(text) > maxQuotedBytes {
		return strconv.Quote(text[:maxQuotedBytes]) + "..."
	}
	return strconv.Quote(text)
}

// maxRecordErrors keeps an error response, which no memory budget covers, below 200 KiB.
const maxRecordErrors = 1000

type errorResponse struct {
	Code               string              `json:"code"`
	Message            string              `json:"message"`
	Outcome            string              `json:"outcome,omitempty"`
	RecordErrors       []batch.RecordError `json:"record_errors,omitempty"`
	InvalidRecordCount int                 `json:"invalid_record_count,omitzero"`
}

func (s *Server) writeError(w http.ResponseWriter, r *http.Request, failure *apiError) {
	s.metrics.errors.WithLabelValues(failure.kind.code).Inc()
	if failure.kind.isRetriable() {
		w.Header().Set("Retry-After", strconv.Itoa(max(1, int(math.Ceil(failure.retryDelay.Seconds())))))
	} else if failure.kind == errUnauthenticated && r.Header.Get("X-Requested-With") != "pacelog-dashboard" {
		// A browser holds a challenged request behind its login dialog, so the dashboard would see a timeout.
		w.Header().Set("WWW-Authenticate", `Basic realm="pacelog", charset="UTF-8"`)
	}
	response := errorResponse{Code: failure.kind.code, Message: failure.message}
	if invalid := failure.invalidRecords; invalid != nil {
		response.RecordErrors, response.InvalidRecordCount = invalid.Records[:min(len(invalid.Records), maxRecordErrors)], invalid.Count
	}
	if failure.isOutcomeUnknown {
		response.Outcome = "unknown"
	} else if r.Method == http.MethodPost {
		response.Outcome = "unwritten"
	}
	writeJSON(w, failure.kind.status, &response)
}

// encodeJSON encodes one of this package's response types, which cannot fail.
func encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value, jsontext.AllowInvalidUTF8(true))
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return encoded
}

func writeJSON(w http.ResponseWriter, status int, value any) {
	writeJSONHeader(w, status)
	_, _ = w.Write(append(encodeJSON(value), '\n')) // An error means that the client is gone.
}

var (
	jsonContentType = []string{"application/json"}
	noSniffing      = []string{"nosniff"}
)

func writeJSONHeader(w http.ResponseWriter, status int) {
	header := w.Header()
	header["Content-Type"] = jsonContentType
	header["X-Content-Type-Options"] = noSniffing
	w.WriteHeader(status)
}
