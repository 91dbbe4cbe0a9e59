package httpapi

import (
	"compress/gzip"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/memory"
)

func compressGzip(t *testing.T, text string) string {
	var compressed strings.Builder
	writer := gzip.NewWriter(&compressed)
	_, err := io.WriteString(writer, text)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return compressed.String()
}

func TestGzipBodies(t *testing.T) {
	cluster := newFakeCluster(t)
	server := cluster.startServer(1, Config{})
	sendGzip := func(path, body string) testResponse { return server.sendPost(path, body, "Content-Encoding", "gzip") }
	sendGzip(appendPath, compressGzip(t, "two ")+compressGzip(t, "members")).requireOK()
	sendGzip(appendPath, compressGzip(t, "")).requireOK()
	sendGzip("/v1/topics/events/batches", compressGzip(t, `{"records":[{"value":"in JSON"}]}`)).requireOK()
	page := server.sendGet(readPath).requireOK()
	for _, value := range []string{"two members", "", "in JSON"} {
		require.Contains(t, page, `"value":"`+value+`"`)
	}

	valid := compressGzip(t, "value")
	for _, body := range []string{"", "this is not gzip", valid[:len(valid)-1], valid + "trailing bytes"} {
		sendGzip(appendPath, body).requireError(errInvalid, "cannot be decompressed")
	}
	sendGzip(appendPath, compressGzip(t, strings.Repeat("v", batch.MaxBytes+1))).requireError(errTooLarge, "decompressed body")
	require.Len(t, cluster.appendRequests, 3)
	require.Zero(t, server.config.Memory.Appends.GetUsage().UsedBytes)
}

// slowConnection delivers one byte of a body per interval, and obeys deadlines.
type slowConnection struct {
	http.ResponseWriter
	interval                    time.Duration
	readDeadline, writeDeadline time.Time
}

func (c *slowConnection) SetReadDeadline(deadline time.Time) error {
	c.readDeadline = deadline
	return nil
}

func (c *slowConnection) SetWriteDeadline(deadline time.Time) error {
	c.writeDeadline = deadline
	return nil
}

func (c *slowConnection) Read(buffer []byte) (int, error) {
	if time.Sleep(c.interval); time.Now().After(c.readDeadline) {
		return 0, os.ErrDeadlineExceeded
	}
	return copy(buffer, "v"), nil
}

func TestOnlyASilenceEndsAnUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &Server{}
		server.config.Limits.fillDefaults()
		receiveBody := func(connection *slowConnection) ([]byte, *apiError) {
			request := httptest.NewRequest(http.MethodPost, appendPath, connection)
			request.ContentLength = 100
			return server.newExchange(memory.NewClientBudgets(512<<20).Appends, nodeOwner, connection, time.Second).readBody(request, &valueFormat)
		}
		steady := &slowConnection{interval: server.config.Limits.StallTimeout - time.Second}
		body, failure := receiveBody(steady)
		require.Nil(t, failure)
		require.Len(t, body, 100)
		require.Greater(t, time.Until(steady.writeDeadline), maxWait, "the response needs time too")

		_, failure = receiveBody(&slowConnection{interval: server.config.Limits.StallTimeout + time.Second})
		require.Equal(t, errRequestTimeout, failure.kind)
	})
}

func TestStalledUploadIsToldWhyItWasRevoked(t *testing.T) {
	const bodyBytes = 400_000
	budgets := memory.NewClientBudgets(8 << 20)
	server := newFakeCluster(t).startServer(1, Config{Memory: budgets, Limits: Limits{StallTimeout: time.Hour}})
	stalled := server.openSocket(formatAppendHeader(bodyBytes) + strings.Repeat("v", bodyBytes-1))
	require.Eventually(t, func() bool { return budgets.Appends.GetUsage().UsedBytes > bodyBytes }, conditionTimeout, pollInterval)
	waiter := budgets.Appends.NewReservation(nil)
	require.NoError(t, waiter.Resize(8<<20))
	require.Equal(t, "unwritten", readSocketResponse(t, stalled).requireError(errOverloaded, "too slow").Outcome)
}

func TestStalledTailYieldsItsMemoryToARead(t *testing.T) {
	cluster := newFakeCluster(t)
	leader := cluster.startServer(1, Config{Memory: memory.NewClientBudgets(8 << 20), Limits: Limits{StallTimeout: time.Hour}})
	follower, value := cluster.startServer(2, Config{}), strings.Repeat("v", 1_000_000)
	for range 40 { // more than the kernel buffers
		leader.sendPost(appendPath, value).requireOK()
	}
	leader.openSocket("GET " + tailPath + "?offset=0 HTTP/1.1\r\nHost: localhost\r\n\r\n")
	// A pause of this process makes a read a stalled transfer too, so its revocation does not count.
	const gracePeriod = 250 * time.Millisecond
	revokedReadCount := 0
	for deadline := time.Now().Add(conditionTimeout); leader.config.Memory.Responses.GetUsage().RevocationCount <= revokedReadCount; {
		startTime := time.Now()
		require.True(t, startTime.Before(deadline), "the tail was not revoked")
		var body []byte
		response, err := http.Get("http://" + leader.address + readPath + "?limit=1&timeout_ms=30000")
		if err == nil {
			body, err = io.ReadAll(response.Body)
			response.Body.Close()
			require.Equal(t, http.StatusOK, response.StatusCode)
		}
		if err != nil {
			require.GreaterOrEqual(t, time.Since(startTime), gracePeriod, "a read without a pause failed: %v", err)
			revokedReadCount++
			continue
		}
		require.True(t, strings.Contains(string(body), value))
	}

	holder := leader.config.Memory.ForwardedReads.NewReservation(nil)
	require.NoError(t, holder.Resize(8<<20))
	follower.sendGet(readPath).requireError(errOverloaded, "memory")
	holder.Release()
	require.True(t, strings.Contains(follower.sendGet(readPath).requireOK(), value))
}
