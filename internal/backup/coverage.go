package backup

import (
	"fmt"

	"pacelog/internal/controller"
	"pacelog/internal/storage/segment"
)

// checkCoverage returns an error unless the chunks cover every offset of every group in catalog.
func (m *manifest) checkCoverage(catalog *controller.Export) error {
	for _, topic := range catalog.Topics {
		for partition, id := range topic.Groups {
			group := m.Groups[id]
			if group == nil {
				return fmt.Errorf("group %s:%d is missing", topic.Name, partition)
			}
			if err := checkContiguity(group.Offsets, group.Chunks, func(c chunk) segment.Range { return c.Range }); err != nil {
				return fmt.Errorf("%w (group %s)", err, group.Name)
			}
		}
	}
	return nil
}

// checkContiguity returns an error unless parts cover expected in order, and end with it.
func checkContiguity[T any](expected segment.Range, parts []T, getRange func(T) segment.Range) error {
	end := expected.Start
	for _, part := range parts {
		held := getRange(part)
		if held.Start > end {
			return fmt.Errorf("offsets %d to %d are missing", end, held.Start-1)
		}
		end = max(end, held.End)
	}
	if end != expected.End {
		return fmt.Errorf("the records end at offset %d, expected %d", end, expected.End)
	}
	return nil
}

// markTruncatedGroups lets the copies be restored that version 0.3.0 left without their first records after a recovery.
func (m *manifest) markTruncatedGroups() {
	for _, group := range m.Groups {
		if len(group.Chunks) > 0 && group.Chunks[0].Start > group.Offsets.Start {
			group.Offsets.Start, group.IsTruncated = group.Chunks[0].Start, true
		}
	}
}
