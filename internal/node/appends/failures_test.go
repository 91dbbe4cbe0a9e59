package appends

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/appendhealth"
)

func TestUnlistedAppendErrorIsNotAClientError(t *testing.T) {
	require.Equal(t, appendhealth.Cause{Name: "other"}, classifyAppendError(errors.New("new error")))
}
