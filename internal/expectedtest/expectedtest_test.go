package expectedtest

import (
	"errors"
	"testing"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestRequireFailureAcceptsOnlyItsOwnFailure(t *testing.T) {
	for _, c := range []struct {
		err             error
		expectedMessage string
		shouldFail      bool
	}{
		{errors.New("offset 7 is stored twice"), "stored twice", false},
		{errors.New("connection refused"), "stored twice", true},
		{nil, "stored twice", true},
		{errors.New("connection refused"), "", true},
	} {
		recorder := &failureRecorder{TB: t}
		RequireFailure(recorder, c.err, c.expectedMessage)
		if recorder.hasFailed != c.shouldFail {
			t.Errorf("err %v, expectedMessage %q: hasFailed is %t", c.err, c.expectedMessage, recorder.hasFailed)
		}
	}
}
