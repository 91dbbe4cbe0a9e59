package retry

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRunEndsAtTheFirstLimit(t *testing.T) {
	for name, test := range map[string]struct {
		timeout              time.Duration
		fifthResult          error
		expectedAttemptCount int
		expectedError        error
	}{
		"success":         {NoTimeout, nil, 5, nil},
		"permanent error": {NoTimeout, io.ErrClosedPipe, 5, io.ErrClosedPipe},
		"zero timeout":    {0, nil, 1, io.EOF},
		"timeout":         {2 * time.Second, nil, 3, io.EOF},
		"end of context":  {NoTimeout, io.EOF, 10, io.EOF},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 9500*time.Millisecond)
			defer cancel()
			attemptCount := 0
			err := Policy{time.Second, test.timeout, func(err error) bool { return errors.Is(err, io.EOF) }}.Run(ctx, func() error {
				if attemptCount++; attemptCount == 5 {
					return test.fifthResult
				}
				return io.EOF
			})
			require.ErrorIs(t, err, test.expectedError, name)
			require.Equal(t, test.expectedAttemptCount, attemptCount, name)
		})
	}
}

func TestSleepReportsAnEndedContextWithoutADelay(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	require.True(t, Sleep(ctx, 0))
	cancel()
	require.False(t, Sleep(ctx, 0))
}
