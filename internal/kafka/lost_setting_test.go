package kafka

import "testing"

func TestChangeOfALostSettingClosesAnOutdatedConnection(t *testing.T) {
	t.Parallel()
	h := startHarness(t)
	outdated := h.connectAndAwaitVersions()
	requireCode(t, nil, h.connect().setRetention("1000"))
	h.node.hasLostSetting.Store(true)
	outdated.send(newRetentionRequest("1000"))
	outdated.requireClosed()
	requireCode(t, nil, h.connect().setRetention("1000"))
}
