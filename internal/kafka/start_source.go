package kafka

import (
	"bytes"
	"encoding/binary"
	"net"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/twmb/franz-go/pkg/kbin"
)

const (
	// maxSourceCount bounds the entries of arrivalCounts. A further source counts as one without earlier arrivals.
	maxSourceCount = 1 << 16
	// arrivalHalfLife is the interval at which arrivalCounts halves its counts.
	arrivalHalfLife = 10 * time.Second
)

// arrivalCounts counts the recently delayed connections by the result of hashSource. The zero value is ready.
type arrivalCounts struct {
	bySource  map[uint64]*int
	decayTime time.Time
}

// addArrival returns the count of source, which later calls update.
func (a *arrivalCounts) addArrival(now time.Time, source uint64) *int {
	if a.bySource == nil {
		a.bySource, a.decayTime = map[uint64]*int{}, now
	}
	if now.Sub(a.decayTime) >= arrivalHalfLife {
		a.decayTime = now
		for key, count := range a.bySource {
			if *count < 2 {
				delete(a.bySource, key)
			} else {
				*count /= 2
			}
		}
	}
	count := a.bySource[source]
	if count == nil {
		if count = new(int); len(a.bySource) < maxSourceCount {
			a.bySource[source] = count
		}
	}
	*count++
	return count
}

// hashSource identifies the client of conn, whose input starts with input, by its address and its client ID. TLS hides the
// client ID. Nothing is validated, because the result only orders the waiting connections.
func hashSource(conn *net.TCPConn, input []byte) uint64 {
	const proxyHeaderBytes, clientIDOffset = len(proxySignature) + 4, 12
	address := conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().AsSlice()
	if len(input) >= proxyHeaderBytes && bytes.HasPrefix(input, []byte(proxySignature)) {
		family, bodyBytes := input[proxyHeaderBytes-3], int(binary.BigEndian.Uint16(input[proxyHeaderBytes-2:]))
		body := input[proxyHeaderBytes:]
		address, input = body[:min(proxyAddressBytes[family], len(body))], body[min(bodyBytes, len(body)):]
	}
	var clientID string
	// A TLS record starts with a nonzero byte, and a request only if it has over 16 MiB.
	if len(input) > clientIDOffset && input[0] == 0 {
		reader := kbin.Reader{Src: input[clientIDOffset:]}
		clientID = reader.String()
	}
	return xxhash.Sum64String(string(address) + clientID)
}
