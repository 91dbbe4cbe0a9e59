package node

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
)

func TestNodeWithADamagedWALStartsOnAFullDisk(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.appendKeys("damaged", "later", "last")
	s.runFor(50 * time.Millisecond)
	s.cutPower(s.third)
	damageWAL(t, s.third.fs, "damaged")
	s.third.fs.SetCapacity(1 << 30)
	freeBytes, totalBytes, err := s.third.fs.GetSpace("/")
	require.NoError(t, err)
	s.third.fs.SetCapacity(totalBytes - freeBytes)
	expectedtest.RequireFailure(t, s.third.open(), syscall.ENOSPC.Error())

	s.third.fs.SetCapacity(totalBytes)
	s.start(s.third)
	s.requireConvergence("damaged", "later", "last")
}
