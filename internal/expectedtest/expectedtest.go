// Package expectedtest marks the tests of open bugs as expected failures. docs/known-issues.md lists those bugs.
package expectedtest

import (
	"strings"
	"testing"
)

// RequireFailure takes the result of a check of the correct behaviour, and passes only if err contains
// expectedMessage. Once the bug is fixed, err is nil and the test fails until the call is replaced by an assertion.
// Setup errors go to t directly, so that they are never taken for the bug.
func RequireFailure(t testing.TB, err error, expectedMessage string) {
	t.Helper()
	switch {
	case expectedMessage == "":
		t.Errorf("expectedMessage is empty, and would accept any failure")
	case err == nil:
		t.Errorf("the expected failure %q did not occur; assert the correct behaviour, and remove the known issue", expectedMessage)
	case !strings.Contains(err.Error(), expectedMessage):
		t.Errorf("got failure %q, expected %q", err, expectedMessage)
	default:
		t.Logf("expected failure: %v", err)
	}
}
