package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/loop/looptest"
)

func TestExternalRequestWaitsForTheCap(t *testing.T) {
	engine := NewEngine(looptest.NewScheduler().NewLoop(), nil, nil, nil, Options{})
	engine.SetMaxInflightBytes(1000)
	var releases []func()
	for range 2 {
		engine.RequestReceiveWindow(600, func(release func()) { releases = append(releases, release) })
	}
	engine.receiver.handleTick(1)
	require.Len(t, releases, 1)
	releases[0]()
	engine.receiver.handleTick(2)
	require.Len(t, releases, 2)
	require.NoError(t, engine.CheckInvariants())
}
