package replica

// The producer store orders the records of a producer by generation first. A replica that has lost its WAL has no term,
// so the generation of a producer that it rebuilds comes from the leader epochs of the stored batches.

type generationStart struct {
	generation uint64
	offset     int64
}

// generationStarts is ordered by both fields.
type generationStarts []generationStart

// addStart ignores a generation that is not above the last one.
func (s *generationStarts) addStart(generation uint64, offset int64) {
	if len(*s) == 0 || generation > (*s)[len(*s)-1].generation {
		*s = append(*s, generationStart{generation, offset})
	}
}

// findGeneration returns the generation at offset, the first one for an earlier offset, or 0 if s is empty.
func (s generationStarts) findGeneration(offset int64) (generation uint64) {
	for index, start := range s {
		if index == 0 || start.offset <= offset {
			generation = start.generation
		}
	}
	return generation
}

// findGenerationStarts returns those of the last scan in states, which began at the lowest offset.
func findGenerationStarts(states []SharedState) (starts generationStarts) {
	for _, state := range states {
		if state.scan != nil && len(state.scan.generations) > 0 {
			starts = state.scan.generations
		}
	}
	return starts
}
