// Package invariant has the comparisons of the CheckInvariants methods, which recompute each maintained total from
// its parts. The simulator calls those after every batch of tasks; a server never does. They change no state.
package invariant

import (
	"cmp"
	"fmt"
	"slices"
)

// CheckTotal returns an error unless the maintained total equals the sum of its parts.
func CheckTotal[T ~int | ~int64](name string, total, sum T) error {
	if total == sum {
		return nil
	}
	return fmt.Errorf("%s is %d, but its parts add up to %d", name, total, sum)
}

// CheckOrder returns an error if a value exceeds the next one. names lists them.
func CheckOrder[T cmp.Ordered](names string, values ...T) error {
	if slices.IsSorted(values) {
		return nil
	}
	// The copy keeps values on the caller's stack.
	return fmt.Errorf("expected %s, but the values are %v", names, slices.Clone(values))
}
