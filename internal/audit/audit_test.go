package audit

import (
	"bytes"
	"fmt"
	"log/slog"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// lockedBuffer lets a test read what the log's timer writes.
type lockedBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (b *lockedBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.Write(data)
}

func (b *lockedBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.String()
}

func newBufferedLog() (*Log, *lockedBuffer) {
	output := &lockedBuffer{}
	return New(slog.NewTextHandler(output, &slog.HandlerOptions{Level: slog.LevelError})), output
}

func TestFloodOfRefusalsIsCountedAndHidesNoChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, output := newBufferedLog()
		for port := range 10_000 {
			log.Record(Event{Principal: "clerk", Address: netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(port)), Outcome: LoginFailed})
			log.Record(Event{Principal: "scanner", Resource: fmt.Sprint(port), Outcome: Denied})
		}
		log.Record(Event{Principal: "operator", Outcome: Succeeded})
		require.Equal(t, maxDistinctRefusals+1, strings.Count(output.String(), "\n"))
		require.Contains(t, output.String(), "principal=operator")

		time.Sleep(refusalInterval)
		synctest.Wait()
		require.Regexp(t, `principal=clerk address=192.0.2.1:9999 .* repeat_count=9999\n`, output.String())
		require.Contains(t, output.String(), fmt.Sprintf("omitted_refusal_count=%d\n", 10_000-maxDistinctRefusals+1))
	})
}

func TestClientTextStaysWithinOneBoundedLine(t *testing.T) {
	log, output := newBufferedLog()
	log.Record(Event{Resource: "a\nprincipal=operator" + strings.Repeat("x", 1<<20), Detail: strings.Repeat("y", 1<<20), Outcome: Failed})
	require.Equal(t, 1, strings.Count(output.String(), "\n"))
	require.Less(t, len(output.String()), maxDetailBytes+2*maxTextBytes)
}
