package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
)

func TestNodeIsReadyDuringTheRestoreOfATopic(t *testing.T) {
	t.Parallel()
	s := newSoleNode(t)
	getNotReadyReason := func() (reason string) {
		s.scheduler.RunFor(5 * time.Second)
		s.awaitCall(func(done func(error)) {
			s.GetReport(nil, func(report *Report) { reason = report.NotReadyReason; done(nil) })
		})
		return reason
	}
	step := controller.RestoreTopic{Name: "copy", Source: *s.GetCatalog().Topics["events"], EndOffsets: []int64{0}}
	s.runRestoreStep(controller.RestoreStep{Topic: &step})
	require.Empty(t, getNotReadyReason())
	s.cutPower()
	s.startProcess()
	require.Empty(t, getNotReadyReason(), "after a restart")

	step.IsFinish = true
	s.runRestoreStep(controller.RestoreStep{Topic: &step})
	require.NotEmpty(t, getNotReadyReason(), "the topic is visible, and its replica is missing")
}
