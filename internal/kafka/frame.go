package kafka

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/memory"
)

func getKey(frame []byte) kmsg.Key { return kmsg.Key(binary.BigEndian.Uint16(frame)) }

// hasAcksZero reports whether the Produce request in frame expects no response.
func hasAcksZero(frame []byte) bool {
	d := skipToAcks(frame)
	return d.Int16() == 0 && d.Ok()
}

// skipToAcks returns a decoder at the acks field of the Produce request in frame. The timeout follows that field.
func skipToAcks(frame []byte) decoder {
	d := decoder{Reader: kbin.Reader{Src: frame}}
	_, version, _ := d.Int16(), d.Int16(), d.Int32()
	d.readNullableString() // client ID
	d.isFlexible = version >= 9
	if d.skipTags(); version >= 3 {
		d.readNullableString() // transactional ID
	}
	return d
}

// readRequestStart reads the first bytes of the next request, or returns errReaderSuspended if none has arrived.
func (c *connection) readRequestStart() (err error) {
	c.socket.isBetweenRequests, c.socket.maySuspend = true, true
	c.receivedSizeBytes, err = c.stream.Read(c.sizeField[:])
	c.socket.isBetweenRequests, c.socket.maySuspend = false, false
	if c.receivedSizeBytes > 0 {
		return nil // the next read repeats any error
	}
	return err
}

// readSize reads the length that precedes every request.
func (c *connection) readSize(minimum, maximum int) (int, error) {
	rest := c.sizeField[c.receivedSizeBytes:]
	c.receivedSizeBytes = 0
	if _, err := io.ReadFull(c.stream, rest); err != nil {
		return 0, err
	}
	size := int(int32(binary.BigEndian.Uint32(c.sizeField[:])))
	if size < minimum || size > maximum {
		return 0, fmt.Errorf("%w: size is %d bytes, expected %d to %d (is the client's security protocol right?)",
			errBadRequest, size, minimum, maximum)
	}
	return size, nil
}

// readFrame returns the next request, and its reservation unless it needs none.
func (c *connection) readFrame() ([]byte, *memory.Reservation, error) {
	for {
		if frame, reservation, err := c.readOrSkipFrame(); !errors.Is(err, errRequestSkipped) {
			return frame, reservation, err
		}
	}
}

func (c *connection) readOrSkipFrame() ([]byte, *memory.Reservation, error) {
	maxBytes := maxProduceBytes
	if c.principal == nil {
		maxBytes = maxSmallRequestBytes
	}
	c.socket.isBetweenRequests = true
	size, err := c.readSize(minHeaderBytes, maxBytes)
	c.socket.isBetweenRequests = false
	if err != nil {
		return nil, nil, err
	}
	c.extendDeadline(stallTimeout)
	prefix := c.keyAndVersion[:]
	if _, err := io.ReadFull(c.stream, prefix); err != nil {
		return nil, nil, err
	}
	if err := c.server.checkHeader(prefix, size); err != nil {
		return nil, nil, err
	}
	reservation, decodedBytes := c.planReservation(getKey(prefix), size)
	if reservation == nil {
		frame := make([]byte, size)
		_, err := io.ReadFull(c.stream, frame[copy(frame, prefix):])
		return frame, nil, err
	}
	upload := memory.Upload{Size: size, Prefix: prefix, OverheadBytes: partitionOverheadBytes, ClaimBytes: decodedBytes}
	upload.IsBacklogged = reservation == &c.appendMemory && c.appendStream.IsBacklogged()
	frame, err := c.receiveUpload(reservation, upload)
	if err != nil {
		reservation.Release()
		if errors.Is(err, memory.ErrRevoked) {
			err = c.handleRevokedUpload(frame, size)
		}
		return nil, nil, err
	}
	return frame, reservation, nil
}

// receiveUpload leaves reservation at upload.ClaimBytes.
func (c *connection) receiveUpload(reservation *memory.Reservation, upload memory.Upload) ([]byte, error) {
	reader := c.stream
	if upload.Size > maxSmallRequestBytes {
		c.submitAppends() // their encoding overlaps this upload
		reader = offLoopReader{c}
	}
	c.uploadMemory, c.uploadBytes = reservation, upload.Size
	frame, err := reservation.Receive(reader, upload)
	c.uploadMemory = nil
	if err == nil && upload.ClaimBytes != upload.Size+upload.OverheadBytes {
		err = reservation.Resize(upload.ClaimBytes)
	}
	return frame, err
}

// offLoopReader reads a large request, which is allocated, decoded and validated off the loop.
type offLoopReader struct{ connection *connection }

func (r offLoopReader) Read(buffer []byte) (int, error) {
	defer r.connection.socket.LeaveLoop()
	return r.connection.stream.Read(buffer)
}

// handleInputDrained runs before the reader waits for input.
func (c *connection) handleInputDrained() {
	c.submitAppends()
	if c.uploadMemory != nil {
		c.extendDeadline(stallTimeout)
		c.uploadMemory.BeginUpload(c.uploadBytes)
	}
}
