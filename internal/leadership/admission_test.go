package leadership

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func requireUndisturbed(t *testing.T, sources []*source) {
	t.Helper()
	for _, s := range sources {
		require.Zero(t, s.refusalCount)
		require.Zero(t, s.delayCount)
		require.LessOrEqual(t, s.getP99(), latencyTarget)
	}
}

func TestLatencyAloneThrottlesNoGroup(t *testing.T) {
	for name, disturb := range map[string]func(*leaderModel){
		"stalls of 200 ms": func(m *leaderModel) {
			m.isStalled = func(now time.Duration) bool { return now%time.Second < 200*time.Millisecond }
		},
		"stalls in every slice": func(m *leaderModel) {
			m.isStalled = func(now time.Duration) bool { return now%(100*time.Millisecond) < 60*time.Millisecond }
		},
		"added delay": func(m *leaderModel) { m.delay += 200 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			m := newLeaderModel(50e6)
			m.addFleet(30)
			m.addSource(3e6, 1000)
			m.runFor(5 * time.Second)
			disturb(m)
			m.runFor(20 * time.Second)
			for _, s := range m.sources {
				require.Zero(t, s.delayCount+s.refusalCount)
			}
			require.EqualValues(t, restingShare, m.admission.GetShare())
		})
	}
}

func TestFloodedGroupLeavesOthersUndisturbed(t *testing.T) {
	for _, slice := range []time.Duration{0, 100 * time.Millisecond} {
		for _, isShared := range []bool{false, true} {
			t.Run(fmt.Sprintf("slice %v, shared connection %t", slice, isShared), func(t *testing.T) {
				m := newLeaderModel(50e6)
				m.slice = slice
				fleet := m.addFleet(30)
				m.runFor(5 * time.Second)
				flood := m.addSource(200e6, 32_000)
				if isShared {
					flood.client = fleet[0].client
				}
				for range 4 {
					m.resetResults()
					m.runFor(5 * time.Second)
					requireUndisturbed(t, fleet)
				}
				require.Greater(t, float64(flood.committedBytes)/5, 0.8*(50e6-4.5e6))
				require.True(t, m.admission.IsShedding(m.now))
				if isShared {
					require.LessOrEqual(t, flood.getP99(), latencyTarget, "later responses of the connection wait for the flood's")
				}
			})
		}
	}
}

func TestFloodingProducerLeavesOthersOfItsGroupsUndisturbed(t *testing.T) {
	m := newLeaderModel(15e6)
	fleet, client := m.addFleet(10), &Client{}
	// The producers of one group together need more than the share that the flood is cut to.
	for range 30 {
		hot := m.addSource(30_000, 1000)
		hot.flow, fleet = fleet[0].flow, append(fleet, hot)
	}
	m.runFor(5 * time.Second)
	for _, quiet := range fleet[:10] {
		flood := m.addSource(20e6, 64_000)
		flood.flow, flood.client = quiet.flow, client
	}
	m.runFor(5 * time.Second)
	m.resetResults()
	m.runFor(20 * time.Second)
	requireUndisturbed(t, fleet)
}

func TestLargeBatchesGetTheCapacityWithoutRefusals(t *testing.T) {
	for _, capacity := range []float64{20e6, 1000e6} {
		m := newLeaderModel(capacity)
		producer := m.addSource(5000e6, 1_000_000)
		producer.maxInFlight = 5
		m.runFor(5 * time.Second)
		require.Zero(t, producer.refusalCount)
		m.resetResults()
		m.runFor(10 * time.Second)
		require.Zero(t, producer.refusalCount)
		require.Greater(t, float64(producer.committedBytes)/10, 0.9*capacity)
	}
}

func TestOneGroupTakesAHighRateOnFastHardware(t *testing.T) {
	m := newLeaderModel(1000e6)
	hot := m.addSource(100e6, 1000)
	m.runFor(3 * time.Second)
	m.resetResults()
	m.runFor(3 * time.Second)
	requireUndisturbed(t, m.sources)
	require.InEpsilon(t, 300e6, hot.committedBytes, 0.01)
}

func TestUniformOverloadKeepsThroughputAndRecovers(t *testing.T) {
	const capacity = 6e6
	for name, limit := range map[string]func(*leaderModel){
		"writes": func(*leaderModel) {},
		"flush":  func(m *leaderModel) { m.capacity, m.flushRate = 3*capacity, capacity },
	} {
		for _, factor := range []float64{3, 10} {
			t.Run(fmt.Sprintf("%s at %v times", name, factor), func(t *testing.T) {
				m := newLeaderModel(capacity)
				limit(m)
				for range 10 {
					m.addSource(factor*capacity/10, 4000)
				}
				m.runFor(20 * time.Second)
				m.resetResults()
				for range 60 {
					m.runFor(time.Second)
					require.Less(t, m.getPressure(), 0.75)
					require.Less(t, m.uncommittedBytes, 6<<20)
				}
				for _, s := range m.sources {
					require.Greater(t, float64(s.committedBytes)/60, 0.9*capacity/10)
					s.bytesPerSecond = capacity / 20
				}
				m.runFor(5 * time.Second)
				m.resetResults()
				m.runFor(5 * time.Second)
				requireUndisturbed(t, m.sources)
				require.False(t, m.admission.IsShedding(m.now))
			})
		}
	}
}

func TestConnectionIsSharedOnlyWithAQuietGroup(t *testing.T) {
	admission, client, first, second := NewAdmission(), &Client{}, &Flow{}, &Flow{}
	admission.Admit(time.Second, Append{Flow: first, Client: client, Bytes: 1000})
	require.Equal(t, MaxDelay, client.GetMaxDelay(time.Second, first))
	require.Equal(t, maxSharedDelay, client.GetMaxDelay(time.Second, second))
	require.Equal(t, MaxDelay, client.GetMaxDelay(time.Second+recentDuration, second))
	admission.Admit(time.Second, Append{Flow: first, Client: client, Bytes: 500_000})
	admission.Admit(time.Second, Append{Flow: first, Client: client, Bytes: 1000})
	require.Equal(t, MaxDelay, client.GetMaxDelay(time.Second, second), "a bulk loader has no quiet group")
}

func TestOnlyALightConnectionOvertakes(t *testing.T) {
	admission := NewAdmission()
	for size, expected := range map[int]bool{1000: true, 100_000: false} {
		isAdmitted, _ := admission.Admit(time.Second, Append{Flow: &Flow{}, Client: &Client{}, Bytes: size, IsOvertaking: true})
		require.Equal(t, expected, isAdmitted)
	}
}
