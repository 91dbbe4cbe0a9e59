package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// At this seed, a restored copy lacks a committed entry. Its holder has already removed its replica for the topic's
// deletion. The copy and the third voter do not know of the deletion yet, and must not elect a leader.
func TestRestoredCopyKeepsTheLogOfATopicThatIsBeingDeleted(t *testing.T) {
	t.Parallel()
	require.Nil(t, Run(700126, nil).Violation)
}
