package node

import "testing"

// skipInShortMode leaves a test to the full run. Under the race detector, it would take 15 s or more of one core.
func skipInShortMode(t *testing.T) {
	if testing.Short() {
		t.Skip("long under the race detector")
	}
}
