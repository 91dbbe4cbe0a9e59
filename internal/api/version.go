package api

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"pacelog/internal/retry"
)

// VersionPath follows PathPrefix in the path that returns a Version.
const VersionPath = "/version"

// The bounds of the random delay after status 412, which doubles each time, and of all attempts together.
const (
	minMismatchDelay = 10 * time.Millisecond
	maxMismatchDelay = time.Second
	mismatchTimeout  = time.Minute
)

// Version repeats the response's ETag header. It serves as the If-Match header of a change of anything.
type Version struct {
	EntityTag string `json:"etag"`
}

// TakesVersion reports whether a request changes something that has a version. path follows PathPrefix. The other
// requests only read, transfer records, or must work without the metadata group.
func TakesVersion(method, path string) bool {
	return method != http.MethodGet && path != "/cluster/init" && path != "/nodes/safe-to-stop" &&
		!strings.HasPrefix(path, "/groups/") && !strings.HasPrefix(path, "/backup/") && !strings.HasPrefix(path, "/restore/")
}

// callWithVersion sends a change with the current version, so that a copy which outlives this call cannot undo a later
// change. Status 412 means that nothing was changed, so the change is sent again with a new version.
func callWithVersion[Response any](ctx context.Context, c *Client, method, path string, body any) (*Response, error) {
	deadline := time.Now().Add(mismatchTimeout)
	for delay := minMismatchDelay; ; delay = min(2*delay, maxMismatchDelay) {
		conditional := *c
		// A node of release 0.4.0 has no versions, and forbids an unknown path to all but operators.
		if current, err := call[Version](ctx, c, http.MethodGet, VersionPath, nil); err == nil {
			conditional.entityTag = current.EntityTag
		} else if !hasStatus(err, http.StatusNotFound) && !hasStatus(err, http.StatusForbidden) {
			return nil, err
		}
		response, err := callPath[Response](ctx, &conditional, method, PathPrefix+path, body)
		// Status 428 comes from another node than the one without versions.
		isOutdated := hasStatus(err, http.StatusPreconditionFailed) || hasStatus(err, http.StatusPreconditionRequired)
		if !isOutdated || time.Now().After(deadline) || !retry.Sleep(ctx, rand.N(delay)) {
			return response, err
		}
	}
}

func hasStatus(err error, statusCode int) bool {
	refusal, isRefusal := errors.AsType[*Error](err)
	return isRefusal && refusal.StatusCode == statusCode
}
