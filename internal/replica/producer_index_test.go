package replica

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProducerIndexAgreesWithAMap(t *testing.T) {
	t.Parallel()
	random, expected := rand.New(rand.NewPCG(1, 2)), map[producerKey]*producer{}
	var index producerIndex
	for step := range 40_000 {
		key := producerKey{id: random.Int64N(200)}
		if random.IntN(2) == 0 {
			key = producerKey{-1, strconv.FormatInt(key.id, 10)}
		}
		known, isGrowing := expected[key], step/5000%2 == 0
		require.True(t, known == index.findProducer(key), "step %d", step)
		if known == nil && (isGrowing || step%50 == 0) {
			expected[key] = &producer{key: key}
			index.addProducer(expected[key])
		} else if known != nil && (!isGrowing || step%5 == 0) {
			delete(expected, key)
			index.removeProducer(known)
		}
		require.LessOrEqual(t, len(index.slots), max(8*len(expected), minIndexSlotCount))
	}
}
