//go:build scale

package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// TestSixHundredServers needs 25 GB, so it runs only with -tags scale; see README.md.
func TestSixHundredServers(t *testing.T) {
	require.NoError(t, RunScale(t.Output(), 600, 20_000))
}
