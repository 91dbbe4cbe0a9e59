package server

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"pacelog/internal/retry"
)

const storageCheckInterval = 10 * time.Second

// watchStorage publishes the warnings about dataDirectories until ctx is done, so that no report waits for the disk.
func watchStorage(ctx context.Context, dataDirectories []string, logger *slog.Logger, publish func([]string)) {
	warningsByDirectory := make([][]string, len(dataDirectories))
	for isRunning := true; isRunning; isRunning = retry.Sleep(ctx, storageCheckInterval) {
		for index, directory := range dataDirectories {
			if warnings, err := checkStorage(directory); err != nil {
				logger.Warn("cannot inspect the file system of --data-dir", "error", err)
			} else {
				warningsByDirectory[index] = warnings
			}
		}
		publish(slices.Compact(slices.Sorted(slices.Values(slices.Concat(warningsByDirectory...)))))
	}
}
