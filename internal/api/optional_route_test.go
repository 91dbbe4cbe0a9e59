package api

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/node/transactions"
)

// Release 0.5.0 decodes the body of a request to an unknown path as Empty, and only then answers not_found.
func TestMissingRouteIsToldFromAnInvalidBody(t *testing.T) {
	for _, codeWithoutBody := range []controller.ErrorCode{controller.CodeNotFound, controller.CodeInvalid} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			refusal := Error{Code: string(controller.CodeInvalid), Message: "refused"}
			if request.ContentLength == 0 {
				refusal.Code = string(codeWithoutBody)
			}
			writer.WriteHeader(http.StatusBadRequest)
			_ = json.NewEncoder(writer).Encode(refusal)
		}))
		t.Cleanup(server.Close)
		client := NewClient(server.URL, server.Client())
		_, commitsErr := client.ListCommits(t.Context(), 9, transactions.CommitQuery{})
		_, batchErr := client.TakeSnapshotBatch(t.Context(), []GroupSnapshotRequest{{ID: 2}})
		for _, err := range []error{commitsErr, batchErr} {
			var refusal *Error
			require.ErrorAs(t, err, &refusal)
			require.EqualValues(t, codeWithoutBody, refusal.Code)
		}
	}
}
