package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// newProducerWith returns a Kafka producer that has applied one record per sequence, at the offset of that number.
func newProducerWith(owner uint64, sequences ...int64) (p producer) {
	for _, sequence := range sequences {
		p.record(&producerSequence{owner: owner, sequence: sequence, check: 1}, sequence, 0)
	}
	return p
}

func TestMergedProducerEqualsOneThatAppliedTheEntriesOfBoth(t *testing.T) {
	for name, test := range map[string]struct{ first, second, expected producer }{
		"overlap":       {newProducerWith(9, 0, 1, 2, 3, 4, 5), newProducerWith(9, 5, 6), newProducerWith(9, 0, 1, 2, 3, 4, 5, 6)},
		"same end":      {newProducerWith(9, 0, 1, 2), newProducerWith(9, 2), newProducerWith(9, 0, 1, 2)},
		"lost batch":    {newProducerWith(9, 0, 1), newProducerWith(9, 3), newProducerWith(9, 0, 1, 3)},
		"unknown owner": {newProducerWith(9, 0), newProducerWith(unknownOwner, 1), newProducerWith(9, 0, 1)},
		"new producer":  {producer{}, newProducerWith(unknownOwner, 1), newProducerWith(unknownOwner, 1)},
	} {
		for _, merged := range []producer{mergeProducers(test.first, test.second), mergeProducers(test.second, test.first)} {
			require.Equal(t, test.expected.owner, merged.owner, name)
			for sequence := range int64(9) {
				retry := &producerSequence{owner: 9, sequence: sequence, check: 1}
				require.Equal(t, test.expected.checkSequence(retry), merged.checkSequence(retry), "%s: sequence %d", name, sequence)
			}
		}
	}
}
