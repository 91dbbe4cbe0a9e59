package api

import (
	"context"
	"errors"
	"net/http"

	"pacelog/internal/controller"
)

// postToOptionalRoute returns controller.CodeNotFound if the node's release lacks the route. Such a node refuses the body
// before it reports the path, so a refused body is followed by a request without one, which must have no effect.
func postToOptionalRoute[Response any](ctx context.Context, c *Client, path string, body any) (*Response, error) {
	response, err := call[Response](ctx, c, http.MethodPost, path, body)
	refusal, isRefusal := errors.AsType[*Error](err)
	if !isRefusal || refusal.Code != string(controller.CodeInvalid) && refusal.StatusCode != http.StatusRequestEntityTooLarge {
		return response, err
	}
	probeErr := send(ctx, c, http.MethodPost, path, nil)
	if probeRefusal, isRefusal := errors.AsType[*Error](probeErr); probeErr == nil || isRefusal && probeRefusal.Code == string(controller.CodeInvalid) {
		return nil, err
	}
	return nil, probeErr
}
