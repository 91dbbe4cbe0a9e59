package server

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"pacelog/internal/storage/vfs"
)

// A start quarantines the node's data only if every read has found damage for this long.
const (
	minWrongDataDuration = 3 * time.Second
	minReadErrorDuration = 20 * time.Second
	// minSoleNodeErrorDuration is longer, because no peer would rebuild the data.
	minSoleNodeErrorDuration = 2 * time.Minute
	rereadInterval           = time.Second
)

var errStoppedBeforeReread = errors.New("the process was stopped before it could read its data again")

// damageWait is the time for which one start has found its data damaged.
type damageWait struct {
	logger     *slog.Logger
	isSoleNode bool
	startTime  time.Time
}

// waitBeforeReread implements node.Config.WaitBeforeReread.
func (w *damageWait) waitBeforeReread(ctx context.Context, cause error) (shouldReread bool, err error) {
	minDuration := minWrongDataDuration
	if vfs.IsMediaError(cause) {
		if minDuration = minReadErrorDuration; w.isSoleNode {
			minDuration = minSoleNodeErrorDuration
		}
	}
	if w.startTime.IsZero() {
		w.startTime = time.Now()
		w.logger.Warn("this node's data reads as damaged; reading it again in case the fault passes", "cause", cause, "duration", minDuration)
	}
	if time.Since(w.startTime) >= minDuration {
		return false, nil
	}
	select {
	case <-ctx.Done():
		return false, errStoppedBeforeReread
	case <-time.After(rereadInterval):
		return true, nil
	}
}
