package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestImportOfSeveralPagesMayReplaceTheCallersPassword(t *testing.T) {
	var storedNames sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller, _, _ := r.BasicAuth()
		if _, isReplaced := storedNames.Load(caller); isReplaced {
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		if r.Method == http.MethodGet { // the version
			fmt.Fprint(w, "{}")
			return
		}
		var page struct{ Users []struct{ Name string } }
		assert.NoError(t, json.NewDecoder(r.Body).Decode(&page))
		for _, user := range page.Users {
			storedNames.Store(user.Name, true)
		}
		fmt.Fprint(w, "{}")
	}))
	defer server.Close()
	logins := make([]Login, importPageSize+1)
	for index := range logins {
		logins[index] = Login{Name: fmt.Sprint("user-", index), Password: "new"}
	}
	client := NewClient(server.URL, server.Client()).WithBasicAuth("user-0", "old")
	require.NoError(t, client.ImportUsers(t.Context(), logins, nil))
	for index, login := range logins {
		require.Equal(t, fmt.Sprint("user-", index), login.Name)
		_, isStored := storedNames.Load(login.Name)
		require.True(t, isStored, login.Name)
	}
}
