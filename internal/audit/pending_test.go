package audit

import (
	"bytes"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestChangeWhoseEventIsUnwrittenIsReportedByTheNextProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, isBlocked := filepath.Join(t.TempDir(), "pending"), false
		startProcess := func() (*Log, *bytes.Buffer) {
			synctest.Wait()
			var lines bytes.Buffer
			log := New(slog.NewTextHandler(&lines, nil))
			require.NoError(t, log.TrackChanges(path, func(notify func()) {
				if !isBlocked {
					notify()
				}
			}))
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
