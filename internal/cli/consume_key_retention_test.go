package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConsumeKeyReadsItsOwnGroupBeforeRetentionPassesIt(t *testing.T) {
	var logStart atomic.Int64 // the key maps to group 0
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		var body any
		offset, err := strconv.ParseInt(request.URL.Query().Get("offset"), 10, 64)
		buildPage := func(offset, logEnd int64, value string) any {
			records := []any{map[string]any{"offset": offset, "value_base64": []byte(value)}}
			return map[string]any{"records": records, "next_offset": offset + 1, "log_start": logStart.Load(), "log_end": logEnd}
		}
		switch {
		case !request.URL.Query().Has("offset"):
			body = map[string]any{"partitions": []any{struct{}{}, struct{}{}}, "key_partitions": []int{0}}
		case strings.Contains(request.URL.Path, "/1") && logStart.Load() == 0: // retention passes both groups after this read
			body = buildPage(0, 1, "older")
			logStart.Store(2)
		case err != nil:
			body = buildPage(logStart.Load(), 3, "own")
		case offset < logStart.Load():
			w.WriteHeader(http.StatusRequestedRangeNotSatisfiable)
			body = map[string]any{"code": "offset_out_of_range", "message": "deleted"}
		default:
			body = buildPage(offset, 3, "own")
		}
		_ = json.NewEncoder(w).Encode(body) // the command reports a failure
	}))
	defer server.Close()
	exitCode, stdout, stderr := runCommand(t, "", "consume", "events", "--key", "truck", "--server", server.URL)
	require.Zero(t, exitCode, stderr)
	require.Equal(t, "older\nown\nown\nown\n", stdout)
}
