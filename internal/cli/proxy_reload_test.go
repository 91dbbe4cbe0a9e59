package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
)

func TestProxyConfigStopsTheOldWorkerAfterAReload(t *testing.T) {
	plan, err := planProxy([]api.KafkaListener{firstListener}, "", nil)
	require.NoError(t, err)
	for _, plan.ThreadCount = range []uint8{0, 2} {
		var config strings.Builder
		plan.renderHAProxyConfig(&config)
		require.Regexp(t, `(?m)^global\n(    .*\n)*    hard-stop-after 10s$`, config.String())
	}
}
