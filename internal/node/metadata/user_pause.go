package metadata

import (
	"sync/atomic"
	"time"

	"pacelog/internal/controller"
)

// Any change of a user outdates the version of a revoke-all, so a stream of changes, perhaps by the holder of a leaked
// password, would starve it. The metadata leader therefore pauses those changes for its next attempt or step.

// userPauseTime covers the longest delay of the command line between two attempts, and their round trips.
const userPauseTime = 3 * time.Second

// codeUsersPaused never leaves the metadata leader, which answers that it is unavailable.
const codeUsersPaused controller.ErrorCode = "users_paused"

type userPause struct {
	isActive atomic.Bool // read by the plan of a command
	deadline time.Duration
}

// checkCommand runs off the loop.
func (p *userPause) checkCommand(command *controller.Command) *controller.Error {
	if p.isActive.Load() && command.RevokeAll == nil && command.OutdatesRevokeAll() {
		return &controller.Error{Code: codeUsersPaused}
	}
	return nil
}

// updateUserPause follows a revoke-all that has been refused for its version, or has run.
func (s *Service) updateUserPause(isUnfinished bool) {
	pause := &s.userPause
	pause.deadline = s.Now() + userPauseTime
	pause.isActive.Store(isUnfinished)
	s.Loop.After(userPauseTime, func() {
		if s.Now() >= pause.deadline {
			pause.isActive.Store(false)
		}
	})
}
