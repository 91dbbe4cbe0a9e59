// Package api defines the JSON types of the HTTP admin API, and its client.
package api

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"pacelog/internal/version"
)

// Error codes beyond those of controller.ErrorCode.
const (
	CodeUnavailable    = "unavailable"     // nothing changed; the request may be retried
	CodeOutcomeUnknown = "outcome_unknown" // the change may or may not have been made
)

// PathPrefix starts the path of every admin endpoint.
const PathPrefix = "/v1/admin"

// MaxErrorBytes bounds the part of an error response that is read.
const MaxErrorBytes = 64 << 10

// Error is the body of every response with a status of 400 or above.
type Error struct {
	StatusCode int    `json:"-"`
	Code       string `json:"code"`
	Message    string `json:"message"`
}

func (e *Error) Error() string { return e.Message }

// Empty is the body of a request without parameters, and of a response without a result.
type Empty struct{}

// Binary is a body that is sent as BinaryContentType instead of JSON.
type Binary []byte

// BinaryContentType is the media type of a Binary.
const BinaryContentType = "application/octet-stream"

// Client calls the admin API of one node, which answers for the whole cluster. It is safe for concurrent
// use. A refusal is returned as an *Error.
type Client struct {
	serverURL      string
	httpClient     *http.Client
	user, password string
	stallTimeout   time.Duration // 0 means none
	entityTag      string        // for If-Match, unless it is empty
}

// NewClient returns a client for a URL such as http://127.0.0.1:8080.
func NewClient(serverURL string, httpClient *http.Client) *Client {
	return &Client{serverURL: strings.TrimRight(serverURL, "/"), httpClient: httpClient}
}

// WithBasicAuth returns a client that authenticates as user.
func (c *Client) WithBasicAuth(user, password string) *Client {
	changed := *c
	changed.user, changed.password = user, password
	return &changed
}

// call is callPath for an admin endpoint.
func call[Response any](ctx context.Context, c *Client, method, path string, body any) (*Response, error) {
	if TakesVersion(method, path) {
		return callWithVersion[Response](ctx, c, method, path, body)
	}
	return callPath[Response](ctx, c, method, PathPrefix+path, body)
}

// callPath sends body, unless it is nil, and decodes the response.
func callPath[Response any](ctx context.Context, c *Client, method, path string, body any) (*Response, error) {
	encoded, contentType := new(bytes.Buffer), "application/json"
	if content, isBinary := body.(Binary); isBinary {
		encoded, contentType = bytes.NewBuffer(content), BinaryContentType
	} else if body != nil {
		if err := json.NewEncoder(encoded).Encode(body); err != nil {
			return nil, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, c.serverURL+path, encoded)
	if err != nil {
		return nil, err
	}
	if method != http.MethodGet {
		request.Header.Set("Content-Type", contentType)
	}
	request.Header.Set(MaxClusterVersionHeader, fmt.Sprint(version.NewestCluster))
	if c.entityTag != "" {
		request.Header.Set("If-Match", c.entityTag)
	}
	if c.user != "" {
		request.SetBasicAuth(c.user, c.password)
	}
	response, err := c.sendRequest(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode >= http.StatusBadRequest {
		return nil, decodeError(response)
	}
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, &Error{Code: CodeOutcomeUnknown, Message: fmt.Sprintf("read the response of %s: %v", c.serverURL, err)}
	}
	result := new(Response)
	if binary, isBinary := any(result).(*Binary); isBinary {
		*binary = content
	} else if err := json.Unmarshal(content, result); err != nil {
		return nil, fmt.Errorf("decode the response to %s %s: %w", method, request.URL.Redacted(), err)
	}
	return result, nil
}

// send is call for a response without a result.
func send(ctx context.Context, c *Client, method, path string, body any) error {
	_, err := call[Empty](ctx, c, method, path, body)
	return err
}

func decodeError(response *http.Response) *Error {
	body, _ := io.ReadAll(io.LimitReader(response.Body, MaxErrorBytes)) // the status alone still describes the failure
	result := &Error{StatusCode: response.StatusCode}
	if json.Unmarshal(body, result) != nil || result.Message == "" {
		result.Message = fmt.Sprintf("the server answered %s: %.200q", response.Status, bytes.TrimSpace(body))
	}
	return result
}
