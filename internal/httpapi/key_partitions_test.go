package httpapi

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestNewestPartitionsAreThoseThatNoOtherReplaces(t *testing.T) {
	t.Parallel()
	empty, removed := keyState{}, keyState{mayHaveRemoved: true}
	older, newer := keyState{hasRecord: true, timestampMillis: 1}, keyState{hasRecord: true, timestampMillis: 2}
	unchanged, grown := []keyPlacement{{0, 1}}, []keyPlacement{{0, 0}, {1, 2}}
	for name, test := range map[string]struct {
		placements []keyPlacement
		states     []keyState // by partition
		expected   []int
	}{
		"no record":                     {grown, []keyState{removed, removed, empty}, nil},
		"retention without a growth":    {unchanged, []keyState{removed, older}, []int{0, 1}},
		"no removal without a growth":   {unchanged, []keyState{empty, older}, []int{1}},
		"both partitioners":             {unchanged, []keyState{older, newer}, []int{0, 1}},
		"only before the growth":        {grown, []keyState{older, empty, empty}, []int{0}},
		"a successor removed records":   {grown, []keyState{older, empty, removed}, []int{0, 2}},
		"retention after the growth":    {grown, []keyState{removed, older, empty}, []int{0, 1}},
		"named, left partition removed": {[]keyPlacement{{0}, {1}}, []keyState{removed, older}, []int{1}},
		"named, late record removed":    {[]keyPlacement{{0}, {1}}, []keyState{{mayHaveRemoved: true, timestampMillis: 2}, older}, []int{0, 1}},
		"named, new partition removed":  {[]keyPlacement{{0}, {1}}, []keyState{older, removed}, []int{0, 1}},
		"named, return and removal":     {[]keyPlacement{{0}, {1}, {0}}, []keyState{removed, older}, []int{0, 1}},
		"equal timestamps":              {grown, []keyState{older, empty, older}, []int{2}},
		"outdated metadata":             {grown, []keyState{newer, older, empty}, []int{0, 1}},
		"return to a former partition":  {[]keyPlacement{{0, 0}, {1, 0}, {0, 0}}, []keyState{older, newer}, []int{0, 1}},
		"opposite moves":                {[]keyPlacement{{0, 1}, {1, 0}}, []keyState{older, newer}, []int{0, 1}},
		"cycle of four partitions":      {[]keyPlacement{{0, 2}, {1, 3}, {2, 0}}, []keyState{older, older, older, older}, []int{0, 1, 2, 3}},
	} {
		var candidates []keyCandidate
		for index, state := range test.states {
			candidates = append(candidates, keyCandidate{index, state})
		}
		assert.Equal(t, test.expected, listNewestPartitions(test.placements, candidates), name)
	}
}
