package memory

import (
	"errors"
	"io"

	"pacelog/internal/buffers"
)

const (
	// probeBytes is what a client sends of an upload before more is reserved. It shows the client's speed.
	probeBytes = 16 << 10
	// commonUploadBytes covers the default request of Kafka clients. Such an upload gets all its memory after the
	// probe, so that an exhausted budget has some uploads running at full speed instead of all of them waiting.
	commonUploadBytes = 1<<20 + 64<<10
	growthFactor      = 4
	// writeBytes is the unit in which a response's progress is observed.
	writeBytes = 256 << 10
)

// ErrTooLarge is returned for an upload of unknown size that exceeds Upload.Size.
var ErrTooLarge = errors.New("the upload exceeds its limit")

// Upload describes a request's bytes.
type Upload struct {
	// Size is exact, unless IsSizeLimit is set: then the upload ends at io.EOF.
	Size        int
	IsSizeLimit bool
	// Prefix is the start of the upload, which the caller has read. It is a few bytes, and less than Size.
	Prefix []byte
	// OverheadBytes are reserved in addition to the buffer.
	OverheadBytes int
	// ClaimBytes is the most to which the caller will Resize the reservation afterwards.
	ClaimBytes int
	// IsBacklogged means that the memory will be held for long. Beyond its probe, the upload then uses the large pool.
	IsBacklogged bool
}

func (u Upload) getMaxBufferBytes() int {
	if u.IsSizeLimit {
		return u.Size + 1 // one more byte reveals the end, or an excess
	}
	return u.Size
}

func (u Upload) getNextBufferBytes(currentBytes int) int {
	size := max(probeBytes, growthFactor*currentBytes)
	if currentBytes > 0 && !u.IsSizeLimit {
		size = max(size, commonUploadBytes)
	}
	if size >= u.Size {
		return u.getMaxBufferBytes()
	}
	return size
}

// Receive reads an upload into a buffer that grows, with the reservation, as bytes arrive. The caller releases the
// reservation, also after an error. Without BeginUpload, a small upload costs one allocation and one lock.
// An empty upload is not nil, which as a record's value would be a tombstone.
func (r *Reservation) Receive(reader io.Reader, upload Upload) ([]byte, error) {
	buffer, err := r.readUpload(reader, upload)
	return buffer, r.endTransfer(err)
}

func (r *Reservation) readUpload(reader io.Reader, upload Upload) ([]byte, error) {
	buffer, err := r.growBuffer(nil, upload)
	buffer = append(buffer, upload.Prefix...)
	for len(buffer) < upload.getMaxBufferBytes() && err == nil {
		if len(buffer) == cap(buffer) {
			if buffer, err = r.growBuffer(buffer, upload); err != nil {
				return buffer, err
			}
		}
		var byteCount int
		byteCount, err = reader.Read(buffer[len(buffer):cap(buffer)])
		buffer = buffer[:len(buffer)+byteCount]
		if r.transfer != nil {
			r.recordProgress(len(buffer))
		}
	}
	switch {
	case len(buffer) > upload.Size:
		return buffer, ErrTooLarge
	case !errors.Is(err, io.EOF):
		return buffer, err
	case len(buffer) < upload.Size && !upload.IsSizeLimit:
		return buffer, io.ErrUnexpectedEOF
	}
	return buffer, nil
}

// BeginUpload makes the reservation revocable until Receive returns. It must precede any read that may block, so it
// is called before Receive or by its reader. Further calls do nothing.
func (r *Reservation) BeginUpload(uploadBytes int) {
	if r.transfer == nil {
		r.beginTransfer(uploadBytes)
	}
}

func (r *Reservation) growBuffer(buffer []byte, upload Upload) ([]byte, error) {
	bufferBytes := upload.getNextBufferBytes(len(buffer))
	size := bufferBytes + upload.OverheadBytes
	claim := max(upload.ClaimBytes, upload.getMaxBufferBytes()+upload.OverheadBytes)
	if upload.IsBacklogged && len(buffer) > 0 {
		claim = max(claim, SmallBytes+1)
	} else if size <= SmallBytes {
		claim = min(claim, SmallBytes) // the rest is claimed from the large pool
	}
	if err := r.resizeWithClaim(size, claim); err != nil {
		return buffer, err
	}
	return append(buffers.NewUninitialized(bufferBytes)[:0], buffer...), nil
}

// Send passes contents, which the reservation covers, to write in parts. It calls write at least once. write blocks
// until the kernel has taken its part.
func (r *Reservation) Send(write func(...[]byte) error, contents ...[]byte) error {
	totalBytes := 0
	for _, buffer := range contents {
		totalBytes += len(buffer)
	}
	r.beginTransfer(totalBytes)
	var part [][]byte
	doneBytes, partBytes := 0, 0
	for _, buffer := range contents {
		for partBytes+len(buffer) > writeBytes {
			end := writeBytes - partBytes
			if err := write(append(part, buffer[:end])...); err != nil {
				return r.endTransfer(err)
			}
			buffer, part, partBytes, doneBytes = buffer[end:], part[:0], 0, doneBytes+writeBytes
			r.recordProgress(doneBytes)
		}
		part, partBytes = append(part, buffer), partBytes+len(buffer)
	}
	return r.endTransfer(write(part...))
}
