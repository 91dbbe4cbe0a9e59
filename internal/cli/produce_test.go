package cli

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestRefusalOfARetryLeavesTheOutcomeUnknown(t *testing.T) {
	refuseLine := func(readErrs ...error) produceResult {
		p := &producer{failed: make(chan struct{}), pendingLines: map[int]int64{}, requests: &produceRequestCounter{}}
		p.startLine(1)
		for _, err := range readErrs {
			p.requests.OnBrokerE2E(kgo.BrokerMetadata{}, kmsg.Produce.Int16(), kgo.BrokerE2E{ReadErr: err})
		}
		p.finishLine(1, kerr.TopicAuthorizationFailed)
		return p.result
	}
	require.Equal(t, []int{1}, refuseLine(nil).RefusedLines)
	require.Equal(t, []int{1}, refuseLine(io.EOF, nil).UnknownLines, "after a lost response")
	require.Equal(t, []int{1}, refuseLine(nil, nil).UnknownLines, "after a response that may have been a timeout")
}
