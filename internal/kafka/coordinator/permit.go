package coordinator

import (
	"context"

	"github.com/twmb/franz-go/pkg/kerr"

	"pacelog/internal/auth"
)

// checkPermit follows a wait, during which the request's access may have ended. Its code is retriable, so that the front
// end answers the retry.
func checkPermit(ctx context.Context) int16 {
	if auth.GetPermit(ctx).Check() != nil {
		return kerr.CoordinatorNotAvailable.Code
	}
	return 0
}
