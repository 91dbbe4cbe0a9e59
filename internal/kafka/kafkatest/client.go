// Package kafkatest is a Kafka client for tests. It has no retries and no routing, so the caller sees every response.
package kafkatest

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"

	"github.com/twmb/franz-go/pkg/kmsg"
)

const maxResponseBytes = 256 << 20

var formatter = kmsg.NewRequestFormatter(kmsg.FormatterClientID("test"))

// Client exchanges requests and responses on one connection.
type Client struct {
	net.Conn
	// Reader buffers the responses.
	Reader *bufio.Reader

	sentCount, receivedCount int32 // the next correlation IDs
}

// NewClient returns a client for a connection on which no response is outstanding.
func NewClient(conn net.Conn) *Client { return &Client{Conn: conn, Reader: bufio.NewReader(conn)} }

// EncodeRequest returns the frame of request, with its size.
func EncodeRequest(request kmsg.Request, correlationID int32) []byte {
	return formatter.AppendRequest(nil, request, correlationID)
}

// SendRequests writes requests without waiting for their responses.
func (c *Client) SendRequests(requests ...kmsg.Request) error {
	frames := make(net.Buffers, len(requests))
	for index, request := range requests {
		frames[index] = EncodeRequest(request, c.sentCount)
		c.sentCount++
	}
	_, err := frames.WriteTo(c.Conn)
	return err
}

// ReadFrame returns the next frame without its size.
func (c *Client) ReadFrame() ([]byte, error) {
	var size uint32
	if err := binary.Read(c.Reader, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	if size > maxResponseBytes {
		return nil, fmt.Errorf("response size %d exceeds %d bytes", size, maxResponseBytes)
	}
	frame := make([]byte, size)
	_, err := io.ReadFull(c.Reader, frame)
	return frame, err
}

// SkipResponse accounts for a request that gets no response, such as a Produce with acks=0.
func (c *Client) SkipResponse() { c.receivedCount++ }

// ReceiveBody returns the encoded response to request, which is the oldest request without a response.
func (c *Client) ReceiveBody(request kmsg.Request) ([]byte, error) {
	frame, err := c.ReadFrame()
	if err != nil {
		return nil, err
	}
	headerBytes := 4
	if request.IsFlexible() && request.Key() != kmsg.ApiVersions.Int16() {
		headerBytes++ // an empty list of tagged fields
	}
	if len(frame) < headerBytes || int32(binary.BigEndian.Uint32(frame)) != c.receivedCount {
		return nil, fmt.Errorf("response starts with %.5x, expected a header with correlation ID %d", frame, c.receivedCount)
	}
	c.receivedCount++
	return frame[headerBytes:], nil
}

// ReceiveResponse decodes the result of ReceiveBody.
func (c *Client) ReceiveResponse(request kmsg.Request) (kmsg.Response, error) {
	body, err := c.ReceiveBody(request)
	if err != nil {
		return nil, err
	}
	response := request.ResponseKind()
	return response, response.ReadFrom(body)
}
