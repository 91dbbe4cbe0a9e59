package cli

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	// paddingBytes is below a node's size limit for requests before authentication.
	paddingBytes = 8 << 10
	// maxPaddedRequestCount bounds the padding that an aborted probe leaves in a proxy's buffers.
	maxPaddedRequestCount = 128
)

// probeBandwidth sends totalBytes of padded ApiVersions requests on a new connection, and waits for their responses.
// It fails with os.ErrDeadlineExceeded once it is maxLag behind the rate of totalBytes per duration, so it takes
// little from a link that is much slower.
func probeBandwidth(ctx context.Context, dial func(context.Context) (net.Conn, error), totalBytes int, duration, maxLag time.Duration) error {
	conn, err := dial(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })() // the exchange reports the failure
	formatter := kmsg.NewRequestFormatter(kmsg.FormatterClientID(strings.Repeat("p", paddingBytes)))
	request := formatter.AppendRequest(nil, kmsg.NewPtrApiVersionsRequest(), 0)
	remainingCount := totalBytes/paddingBytes + 1
	requestDuration, deadline := duration/time.Duration(remainingCount), time.Now().Add(maxLag)
	for count := 1; remainingCount > 0; count = min(2*count, maxPaddedRequestCount, remainingCount) {
		deadline = deadline.Add(time.Duration(count) * requestDuration)
		if err := exchangePipelined(conn, request, count, deadline); err != nil {
			return err
		}
		remainingCount -= count
	}
	return nil
}

// exchangePipelined sends count copies of request, and discards their responses.
func exchangePipelined(conn net.Conn, request []byte, count int, deadline time.Time) (err error) {
	if err := conn.SetDeadline(deadline); err != nil {
		return err
	}
	requests, writeErrs := bytes.Repeat(request, count), make(chan error, 1)
	go func() {
		_, err := conn.Write(requests)
		writeErrs <- err
	}()
	for reader := bufio.NewReader(conn); count > 0 && err == nil; count-- {
		var size uint32
		if err = binary.Read(reader, binary.BigEndian, &size); err == nil {
			_, err = io.CopyN(io.Discard, reader, int64(size))
		}
	}
	return errors.Join(err, <-writeErrs)
}
