package admin

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/internal/controller"
)

type writeSizeRecorder struct {
	*httptest.ResponseRecorder
	maxWriteBytes int
}

func (r *writeSizeRecorder) Write(data []byte) (int, error) {
	r.maxWriteBytes = max(r.maxWriteBytes, len(data))
	return r.ResponseRecorder.Write(data)
}

func TestBackupCatalogIsEncodedIncrementally(t *testing.T) {
	for _, userCount := range []int{0, 1, 5000} {
		catalog := &api.BackupCatalog{Cluster: 7, ClusterVersion: 4, IsRestoring: true, Export: controller.Export{
			Topics: []controller.Topic{{Name: "topic"}}, NextGroup: 9, Settings: map[string]string{"name": "value"},
			Users: []controller.User{}, ACLs: []controller.ACL{}, RevokedOwners: []uint64{5},
		}}
		for index := range userCount {
			name := fmt.Sprint("truck-", index)
			catalog.Users = append(catalog.Users, controller.User{Name: name, SHA512: controller.Credential{Salt: []byte(name)}})
			catalog.ACLs = append(catalog.ACLs, controller.ACL{User: name, Right: controller.Admin, TopicPrefix: name})
		}
		streamed := *catalog
		streamed.Users, streamed.StreamedUsers = nil, slices.Values(catalog.Users)
		handler := serveJSON(func(*http.Request, *api.Empty) (*api.BackupCatalog, error) { return &streamed, nil })
		response, ctx := &writeSizeRecorder{ResponseRecorder: httptest.NewRecorder()}, auth.WithPrincipal(t.Context(), auth.Anonymous)
		handler.ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil))

		expected, err := json.Marshal(catalog)
		require.NoError(t, err)
		require.JSONEq(t, string(expected), response.Body.String())
		require.Equal(t, "no-store", response.Result().Header.Get("Cache-Control"))
		require.LessOrEqual(t, response.maxWriteBytes, 64<<10)
	}
}
