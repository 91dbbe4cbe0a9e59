package server

import (
	"context"
	"log/slog"
	"time"

	"pacelog/internal/retry"
)

const storageCheckInterval = 10 * time.Second

// watchStorage publishes the warnings about dataDirectory until ctx is done, so that no report waits for the disk.
func watchStorage(ctx context.Context, dataDirectory string, logger *slog.Logger, publish func([]string)) {
	for isRunning := true; isRunning; isRunning = retry.Sleep(ctx, storageCheckInterval) {
		if warnings, err := checkStorage(dataDirectory); err != nil {
			logger.Warn("cannot inspect the file system of --data-dir", "error", err)
		} else {
			publish(warnings)
		}
	}
}
