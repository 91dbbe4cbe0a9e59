package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"
)

// WithStallTimeout returns a client whose requests fail with CodeOutcomeUnknown once no byte has been sent or received
// for timeout. A slow transfer may take any time.
func (c *Client) WithStallTimeout(timeout time.Duration) *Client {
	changed := *c
	changed.stallTimeout = timeout
	return &changed
}

type watchedBody struct {
	io.ReadCloser
	onRead, onClose func()
}

func (b watchedBody) Read(buffer []byte) (int, error) {
	defer b.onRead()
	return b.ReadCloser.Read(buffer)
}

func (b watchedBody) Close() error {
	defer b.onClose()
	return b.ReadCloser.Close()
}

func (c *Client) sendRequest(request *http.Request) (*http.Response, error) {
	if c.stallTimeout == 0 {
		return c.httpClient.Do(request)
	}
	stallErr := &Error{Code: CodeOutcomeUnknown, Message: fmt.Sprintf("%s has transferred nothing for %s", c.serverURL, c.stallTimeout)}
	ctx, cancel := context.WithCancelCause(request.Context())
	timer := time.AfterFunc(c.stallTimeout, func() { cancel(stallErr) })
	resetTimer := func() { timer.Reset(c.stallTimeout) }
	finish := func() { timer.Stop(); cancel(nil) }
	request = request.WithContext(ctx)
	if getBody := request.GetBody; request.ContentLength > 0 {
		request.Body = watchedBody{request.Body, resetTimer, func() {}}
		request.GetBody = func() (io.ReadCloser, error) {
			body, err := getBody()
			return watchedBody{body, resetTimer, func() {}}, err
		}
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		if finish(); errors.Is(context.Cause(ctx), stallErr) {
			err = stallErr
		}
		return nil, err
	}
	resetTimer()
	response.Body = watchedBody{response.Body, resetTimer, finish}
	return response, nil
}
