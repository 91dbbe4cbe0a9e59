package test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

func TestConsumeFiltersByKeyAndTime(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	c.CreateTopic(api.CreateTopicRequest{Name: "events", GroupCount: 1})
	c.MustRun("old\n", "produce", "events", "--key", "truck-1")
	c.MustRun("other\n", "produce", "events", "--key", "truck-2")
	c.MustRun("", "topic", "alter", "events", "--groups", "7", "--force")
	c.MustRun("new\n", "produce", "events", "--key", "truck-1")
	consume := func(flags ...string) string { return c.MustRun("", append([]string{"consume", "events"}, flags...)...) }

	require.Equal(t, "old\n", consume("--key", "truck-1", "--group", "0"))
	require.Equal(t, "old\nnew\n", consume("--key", "truck-1"))
	require.Equal(t, "old\nnew\n", consume("--key", "truck-1", "--follow", "--count", "2"))
	require.Equal(t, "old\nother\nnew\n", consume("--since", "1h"))
	require.Empty(t, consume("--until", "1h"))
	for group := range 7 {
		c.MustRun(fmt.Sprintln(group), "produce", "events", "--key", "spread", "--group", fmt.Sprint(group))
	}
	require.Equal(t, "0\n1\n2\n3\n4\n5\n6\n", consume("--key", "spread", "--all-groups"))
	requireCommandError(t, c.Run("", "consume", "events", "--since", "1h", "--until", "2h"), "before --since")
}
