package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/kafka/coordinator"
)

func TestRightChangeDuringOffsetFetchDoesNotHideACommit(t *testing.T) {
	h := startHarness(t)
	requireCode(t, nil, h.newConsumer().commit(7))
	topics := []kmsg.OffsetFetchRequestGroupTopic{{Topic: testTopic, Partitions: []int32{0}}}
	for _, denial := range []*kerr.Error{kerr.TopicAuthorizationFailed, kerr.CoordinatorNotAvailable} {
		for name, codes := range map[string][2]int16{"grant": {denial.Code, 0}, "revocation": {0, denial.Code}} {
			checkCount := 0
			checkTopic := func(string) int16 {
				checkCount++
				return codes[min(checkCount, len(codes))-1]
			}
			results, code := h.server.coordinator.FetchOffsets(t.Context(), kmsg.OffsetFetchRequestGroup{Group: testGroup, Topics: topics}, coordinator.Client{}, false, checkTopic)
			requireCode(t, nil, code)
			require.Equal(t, denial.Code, results[0].Partitions[0].ErrorCode, name)
			require.EqualValues(t, -1, results[0].Partitions[0].Offset, name)
		}
	}
}
