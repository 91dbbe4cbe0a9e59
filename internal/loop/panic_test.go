package loop

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// A task runs on the goroutine that posts it to an idle loop, and net/http recovers the panics of its handlers.
func TestPanicOnTheLoopEndsTheProcessWhoeverPostedTheTask(t *testing.T) {
	const childVariable = "PACELOG_TEST_PANIC_ON_LOOP"
	if os.Getenv(childVariable) != "" {
		l, err := NewRealtime()
		require.NoError(t, err)
		defer func() { _ = recover() }()
		l.Post(func() { panic("a violated invariant") })
		return
	}
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	require.Error(t, err, "%s", output)
	require.Regexp(t, `(?s)panic: a violated invariant.*panic_test\.go`, string(output))
}
