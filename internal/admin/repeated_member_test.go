package admin

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
)

func TestRepeatedJSONMemberIsRefused(t *testing.T) {
	t.Parallel()
	readRequest := func(body string) error { return readBody(strings.NewReader(body), new(api.CreateTopicRequest)) }
	require.Equal(t, io.EOF, readRequest(`{"config": {"retention.ms": "-1"}}`))
	require.ErrorContains(t, readRequest(`{"group_count": 1, "group_count": 2}`), `duplicate object member name "group_count"`)
	require.ErrorContains(t, readRequest(`{"config": {"retention.ms": "-1", "retention.ms": "1"}}`),
		`duplicate object member name "retention.ms"`)
}
