package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
)

func TestFailedSharedBatchConfirmsNoRefusal(t *testing.T) {
	for _, isUnknown := range []bool{false, true} {
		exists := &controller.Error{Code: controller.CodeExists}
		replies := []commandReply{{Offset: 13}, {Offset: 13, Refusal: exists}, {Offset: 16}}
		markUncommitted(replies, 10, isUnknown)
		require.Equal(t, []commandReply{
			{Offset: 13, IsUnknown: isUnknown, IsUnavailable: !isUnknown}, {IsUnavailable: true}, {Offset: 16, IsUnknown: isUnknown, IsUnavailable: !isUnknown},
		}, replies)
	}
}
