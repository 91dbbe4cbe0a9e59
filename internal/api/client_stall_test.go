package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStalledTransferEnds(t *testing.T) {
	for name, uploadBytes := range map[string]int{"download": 1, "upload": 64 << 20} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				if uploadBytes == 1 {
					_, _ = w.Write([]byte("{"))
					_ = http.NewResponseController(w).Flush()
				}
				<-ctx.Done()
			}))
			defer server.Close()
			defer cancel()
			client := NewClient(server.URL, server.Client()).WithStallTimeout(200 * time.Millisecond)
			var failure *Error
			require.ErrorAs(t, client.RestoreBlocks(ctx, RestoreTarget{BackupID: "b"}, make(Binary, uploadBytes)), &failure)
			require.Equal(t, CodeOutcomeUnknown, failure.Code)
			require.NoError(t, ctx.Err())
		})
	}
}
