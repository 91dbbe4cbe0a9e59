package httpapi

import (
	"errors"
	"net/http"
	"os"
	"slices"
	"time"
)

// A stall is judged at the socket. Above it, one call can wait for a whole chunk, TLS record or send buffer.

const (
	// multiplexedPartBytes is the unit in which an HTTP/2 stream's progress is observed: the smallest frame limit.
	multiplexedPartBytes = 16 << 10
	// writeAttemptCount is how often per Limits.StallTimeout a blocked write looks for free space.
	writeAttemptCount = 30
)

// watchSocketReads extends the deadline of an HTTP/1 body whenever its socket delivers a byte, until stop is called.
func (e *exchange) watchSocketReads(r *http.Request) (stop func()) {
	if r.ProtoMajor > 1 {
		return func() {}
	}
	c := getConnection(r)
	c.upload.Store(e)
	return func() { c.upload.Store(nil) }
}

func (c *connection) readWithProgress(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if upload := c.upload.Load(); upload != nil && byteCount > 0 {
		_ = upload.extendDeadline(false) // After an error, the next read fails.
	}
	return byteCount, err
}

func (c *connection) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	c.deadlineMutex.Lock()
	defer c.deadlineMutex.Unlock()
	c.hasWriteDeadline = !deadline.IsZero()
	return c.Conn.SetWriteDeadline(deadline)
}

// startWriteAttempt limits the next write to timeout, and returns false if the connection has a deadline instead.
func (c *connection) startWriteAttempt(timeout time.Duration) bool {
	c.deadlineMutex.Lock()
	defer c.deadlineMutex.Unlock()
	return !c.hasWriteDeadline && c.Conn.SetWriteDeadline(time.Now().Add(timeout)) == nil
}

// writeUntilStalled, without a deadline, fails once the socket has taken nothing for Limits.StallTimeout. It makes short
// attempts, because the kernel wakes a blocked writer only when a third of the send buffer is free.
func (c *connection) writeUntilStalled(data []byte) (writtenBytes int, err error) {
	stallTimeout := c.server.config.Limits.StallTimeout
	for progressTime := time.Now(); ; {
		isRepeatable := c.startWriteAttempt(stallTimeout / writeAttemptCount)
		byteCount, err := c.Conn.Write(data[writtenBytes:])
		if writtenBytes += byteCount; !isRepeatable || !errors.Is(err, os.ErrDeadlineExceeded) {
			return writtenBytes, err
		}
		if byteCount > 0 {
			progressTime = time.Now()
		} else if time.Since(progressTime) >= stallTimeout {
			return writtenBytes, err
		}
	}
}

func (e *exchange) writePart(w http.ResponseWriter, data []byte) error {
	if !e.isMultiplexed {
		_, err := w.Write(data)
		return err
	}
	for part := range slices.Chunk(data, multiplexedPartBytes) {
		if err := e.extendDeadline(true); err != nil {
			return err
		}
		if _, err := w.Write(part); err != nil {
			return err
		}
	}
	return nil
}
