package attachment

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachSetAndKeyHasItsOwnValue(t *testing.T) {
	var registry Registry
	firstKey, secondKey := Register[int](&registry), Register[int](&registry)
	changed, other := registry.NewSet(), registry.NewSet()
	*firstKey.Get(changed) = 7
	require.Equal(t, 7, *firstKey.Get(changed))
	require.Zero(t, *secondKey.Get(changed))
	require.Zero(t, *firstKey.Get(other))
}
