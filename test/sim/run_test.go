package sim

import (
	"flag"
	"fmt"
	"testing"
)

var seedCount = flag.Uint64("seeds", 100, "number of seeds that TestSeeds runs; a tenth with -short")

func TestSeeds(t *testing.T) {
	t.Parallel()
	count := *seedCount
	if testing.Short() {
		count /= 10
	}
	for seed := uint64(1); seed <= count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var result Result
			if seed%5 == 0 {
				result = RunTwice(seed)
			} else {
				result = Run(seed, nil)
			}
			if result.Violation != nil {
				t.Fatalf("%v\nreplay: go run ./test/cmd/pacelog-sim trace %d", result.Violation, seed)
			}
		})
	}
}

func TestScaleScenario(t *testing.T) {
	t.Parallel()
	if err := RunScale(t.Output(), MinScaleServerCount, 100); err != nil {
		t.Fatal(err)
	}
}

// At this seed, a retry reaches a new leader whose segments are compacted beyond its applied compaction point.
func TestRetryAtARestartedLeaderIsNotTakenForLost(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("a whole seed")
	}
	if result := Run(8419, nil); result.Violation != nil {
		t.Fatal(result.Violation)
	}
}
