package cli

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/expectedtest"
)

func TestTransferWindowFitsAVerySlowLink(t *testing.T) {
	const bytesPerSecond, requestTimeoutSeconds = 128_000 / 8, 10
	var err error
	if limit := newTransferWindow().getFetchLimit(1); limit > bytesPerSecond*requestTimeoutSeconds {
		err = fmt.Errorf("the initial window of %d bytes exceeds the request timeout at 128 kbit/s", limit)
	}
	expectedtest.RequireFailure(t, err, "exceeds the request timeout")
}

func TestFetchLimitGrowsAtALongRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := newTransferWindow()
		for range 10 {
			limit := window.getFetchLimit(1)
			time.Sleep(2 * time.Second)
			window.OnBrokerE2E(kgo.BrokerMetadata{}, kmsg.Fetch.Int16(), kgo.BrokerE2E{BytesRead: int(limit)})
		}
		var err error
		if limit := window.getFetchLimit(1); limit == minTransferBytes {
			err = fmt.Errorf("the limit is still %d bytes after 10 full responses", limit)
		}
		expectedtest.RequireFailure(t, err, "the limit is still")
	})
}
