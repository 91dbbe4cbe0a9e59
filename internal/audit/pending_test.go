package audit

import (
	"bytes"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

func TestChangeWhoseEventIsUnwrittenIsReportedByTheNextProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, isBlocked := filepath.Join(t.TempDir(), "pending"), false
		startProcess := func() (*Log, *bytes.Buffer) {
			synctest.Wait()
			var lines bytes.Buffer
			log := New(slog.NewTextHandler(&lines, nil))
			require.NoError(t, log.TrackChanges(vfs.NewOS(), path, Destination{Sync: func() error { return nil }, NotifyAfterWrite: func(notify func()) {
				if !isBlocked {
					notify()
				}
			}}))
			return log, &lines
		}
		log, _ := startProcess()
		for range 2 * slotCount {
			log.BeginChange(Event{Operation: "written"})()
			synctest.Wait()
		}
		log.BeginChange(Event{Operation: "running", Principal: "operator", Detail: strings.Repeat("\x01", maxDetailBytes)})
		isBlocked = true
		log.BeginChange(Event{Operation: "queued"})()
		isBlocked = false

		_, lines := startProcess()
		require.Equal(t, 2, strings.Count(lines.String(), "outcome=unknown"), lines.String())
		require.Regexp(t, `principal=operator .* operation=running`, lines.String())
		require.Contains(t, lines.String(), "operation=queued")
		_, lines = startProcess()
		require.Empty(t, lines.String())
	})
}

// restartLog returns the Log of a new process, which appends to lines.
func restartLog(t *testing.T, files vfs.FS, lines *bytes.Buffer, destination Destination) *Log {
	log := New(slog.NewTextHandler(lines, nil))
	require.NoError(t, log.TrackChanges(files, "/pending", destination))
	synctest.Wait()
	return log
}

func TestChangeIsReportedAfterALossOfPower(t *testing.T) {
	for _, step := range []string{"started", "sync failed", "synced"} {
		for seed := range uint64(20) {
			synctest.Test(t, func(t *testing.T) {
				var lines bytes.Buffer
				files, durableBytes := memfs.New(seed), 0
				destination := Destination{NotifyAfterWrite: func(notify func()) { notify() }, Sync: func() error {
					if step == "sync failed" {
						return syscall.EIO
					}
					durableBytes = lines.Len()
					return nil
				}}
				log := restartLog(t, files, &lines, destination)
				finish := log.BeginChange(Event{Operation: "revoke"})
				if step != "started" {
					log.Record(Event{Operation: "revoke", Outcome: Succeeded})
					finish()
					log.AwaitSlotReleases()
				}
				files.PowerCycle()
				lines.Truncate(durableBytes)
				restartLog(t, files, &lines, destination)
				require.Equal(t, 1, strings.Count(lines.String(), "operation=revoke"), "%s, seed %d", step, seed)
			})
		}
	}
}

func TestEveryChangeBehindABlockedDestinationIsReportedAfterACrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lines bytes.Buffer
		files, blocked := memfs.New(1), Destination{NotifyAfterWrite: func(func()) {}}
		log := restartLog(t, files, &lines, blocked)
		for range slotCount + 1 {
			log.BeginChange(Event{Operation: "revoke"})()
		}
		restartLog(t, files, &lines, blocked)
		var err error
		if count := strings.Count(lines.String(), "operation=revoke"); count != slotCount+1 {
			err = fmt.Errorf("only %d changes are reported", count)
		}
		expectedtest.RequireFailure(t, err, "only 256 changes")
	})
}
