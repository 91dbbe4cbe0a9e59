package node

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/expectedtest"
)

// Such data may be the only copy of other records, so a node keeps it whole.
func TestDataThatIsSetAsideMeetsTheErasureDeadline(t *testing.T) {
	t.Parallel()
	const maxLag = time.Minute
	// Each case returns the node whose files are searched.
	for name, test := range map[string]struct {
		setAside func(*scenario) *testMember
		isErased bool
	}{
		"quarantined": {func(s *scenario) *testMember {
			s.quarantine(s.second)
			return s.second
		}, true},
		"quarantined, while a partition is offline": {func(s *scenario) *testMember {
			s.executeOn(s.leader, controller.Command{CreateTopic: &controller.CreateTopic{Name: "sole", GroupCount: 3, ReplicaCount: 1}})
			s.runFor(5 * time.Second)
			s.quarantine(s.second)
			return s.second
		}, false},
		"displaced": {func(s *scenario) *testMember {
			s.cutPower(s.leader, s.second)
			s.recoverGroups(s.third, testGroup)
			s.start(s.leader, s.second)
			return s.second
		}, false},
		"fenced": {func(s *scenario) *testMember {
			s.cutPower(s.third)
			s.fenceLeaderAndSecond()
			s.recoverAndFence(s.third, testGroup)
			return s.second
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScenario(t)
			require.NoError(t, s.alterTopicSetting("max.compaction.lag.ms", fmt.Sprint(maxLag.Milliseconds())))
			s.appendRandomValue(testGroup, "key", "secret")
			s.runFor(time.Second)
			holder := test.setAside(s)
			s.runFor(10 * time.Second)
			s.appendRandomValue(testGroup, "key", "replacement")
			s.runFor(maxLag)
			require.False(t, isTextStored(t, s.third.fs.Clone(), "secret"))
			var err error
			if isTextStored(t, holder.fs.Clone(), "secret") {
				err = errors.New("a file has the replaced value")
			}
			if test.isErased {
				require.NoError(t, err)
			} else {
				expectedtest.RequireFailure(t, err, "has the replaced value")
			}
		})
	}
}
