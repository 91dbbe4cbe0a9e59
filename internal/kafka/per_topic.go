package kafka

import (
	"github.com/twmb/franz-go/pkg/kerr"
	"golang.org/x/sync/errgroup"
)

// maxConcurrentCommands is per request. The metadata leader commits one at a time, but their waits for the groups overlap.
const maxConcurrentCommands = 16

var errRepeatedName = refuse(kerr.InvalidRequest, "the request names this resource more than once; none of its entries was executed")

// runPerTopic runs the items of a request concurrently, and returns the result of each. It refuses the items that share
// a name, as Kafka does: clients index the results by name, so one outcome would hide the other.
func runPerTopic[Item any](items []Item, getName func(*Item) string, run func(*Item) error) []error {
	results := findRepeatedNames(items, getName)
	var workers errgroup.Group
	workers.SetLimit(maxConcurrentCommands)
	for index := range items {
		if results[index] == nil {
			workers.Go(func() error {
				results[index] = run(&items[index])
				return nil
			})
		}
	}
	_ = workers.Wait() // the errors are in results
	return results
}

// findRepeatedNames returns errRepeatedName at the index of each item whose name is not unique, and nil elsewhere.
func findRepeatedNames[Item any](items []Item, getName func(*Item) string) []error {
	countByName := map[string]int{}
	for index := range items {
		countByName[getName(&items[index])]++
	}
	results := make([]error, len(items))
	for index := range items {
		if countByName[getName(&items[index])] > 1 {
			results[index] = errRepeatedName
		}
	}
	return results
}
