package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/node"
)

const (
	codeForbidden       = "forbidden"
	codeTooLarge        = "too_large"
	codeUnauthenticated = "unauthenticated"
)

func newError[Code ~string](code Code, format string, arguments ...any) *api.Error {
	return &api.Error{Code: string(code), Message: fmt.Sprintf(format, arguments...)}
}

// toAPIError classifies err. An error of no known kind is the node's refusal in its present state.
func toAPIError(err error) *api.Error {
	var apiError *api.Error
	var controllerError *controller.Error
	code := string(controller.CodeConflict)
	switch {
	case errors.As(err, &apiError):
		code = apiError.Code
	case errors.Is(err, auth.ErrLoginEnded):
		code = codeUnauthenticated
	case errors.Is(err, auth.ErrRightLost):
		code = codeForbidden
	case isOutdatedConnection(err):
		code = api.CodeUnavailable
	case errors.As(err, &controllerError):
		code = string(controllerError.Code)
	case errors.Is(err, node.ErrOutcomeUnknown), errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		code = api.CodeOutcomeUnknown
	case errors.Is(err, node.ErrUnavailable), errors.Is(err, node.ErrNotLeader), errors.Is(err, node.ErrUnknownGroup), errors.Is(err, node.ErrOverloaded):
		code = api.CodeUnavailable
	}
	if code == string(controller.CodeVersionRequired) {
		err = fmt.Errorf("%w: %s", err, versionAdvice)
	}
	return &api.Error{StatusCode: getStatusCode(code), Code: code, Message: err.Error()}
}

func getStatusCode(code string) int {
	switch code {
	case string(controller.CodeNotFound):
		return http.StatusNotFound
	case string(controller.CodeExists), string(controller.CodeConflict):
		return http.StatusConflict
	case api.CodeUnavailable, api.CodeOutcomeUnknown:
		return http.StatusServiceUnavailable
	case string(controller.CodeVersionMismatch):
		return http.StatusPreconditionFailed
	case string(controller.CodeVersionRequired):
		return http.StatusPreconditionRequired
	case codeUnauthenticated:
		return http.StatusUnauthorized
	case codeForbidden:
		return http.StatusForbidden
	case codeTooLarge:
		return http.StatusRequestEntityTooLarge
	}
	return http.StatusBadRequest
}
