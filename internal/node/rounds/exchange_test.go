package rounds

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/node/componenttest"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/peers"
)

type fixedBoot uint64

func (b fixedBoot) GetBoot() datadir.Boot { return datadir.Boot{ID: uint64(b)} }

func TestOnlyAReplyToThisBootConfirmsLiveness(t *testing.T) {
	for repliedBootID, expected := range map[uint64]error{5: nil, 3: nodeerr.ErrUnavailable} {
		f := componenttest.NewFixture(t)
		var tracker Tracker
		tracker.Init(f.Context, Dependencies{Directory: fixedBoot(5), Peers: f.Peers})
		f.Peers.FindPeer(3).Link.IsAlive = false
		var results []error
		tracker.ConfirmLiveness([]ids.Node{2, 3}, func(err error) { results = append(results, err) })
		f.RunFor(LivenessTimeout / 2)
		require.Empty(t, results)
		tracker.StartRound()
		tracker.HandleRound(&peers.Peer{BootID: repliedBootID}, f.Peers.TakeMessage())
		tracker.HandleRoundReply(f.Peers.FindPeer(2), f.Peers.TakeMessage())
		f.RunFor(LivenessTimeout)
		require.Equal(t, []error{expected}, results)
	}
}
