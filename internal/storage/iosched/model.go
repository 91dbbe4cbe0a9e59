package iosched

import (
	"slices"
	"time"

	"pacelog/internal/load"
	"pacelog/internal/storage/vfs"
)

// The device has slowed if all samples take slowFactor times their prediction for slowRoundCount rounds.
const (
	slowFactor     = 6
	slowRoundCount = 4
)

// initialDevice is a slow disk. The first fit replaces it.
var initialDevice = load.Device{BytesPerSecond: 24 << 20, RequestTime: 200 * time.Microsecond, SyncTime: time.Millisecond}

// work is what occupies a device. A job or a WAL write counts as at least one request.
type work struct{ byteCount, requestCount, syncCount float64 }

func getWork(usage vfs.Usage) work {
	return work{float64(usage.ReadBytes + usage.WrittenBytes), max(float64(usage.RequestCount), 1), float64(usage.SyncCount)}
}

func (w *work) addShare(other work, share float64) {
	w.byteCount += share * other.byteCount
	w.requestCount += share * other.requestCount
	w.syncCount += share * other.syncCount
}

func (w work) getTime(device load.Device) time.Duration {
	return device.GetTime(w.byteCount, w.requestCount, w.syncCount)
}

// operation is an outstanding job or WAL write.
type operation struct {
	// sampleStart is the completion that preceded its start, or its start if the device was idle.
	sampleStart time.Duration
	completed   work // since sampleStart
	isWAL       bool
	isOvertaken bool // a later operation has completed first
}

// slowRun is the latest samples if each took slowFactor times its prediction.
type slowRun struct {
	fit costFit
	// A round is a sample that began after the previous round. One stall delays many samples, but only one round.
	roundCount   int
	roundEndTime time.Duration
}

// model learns the device's costs. Each completed operation is one sample: the work that completed while it was
// outstanding, and the time that this took. On a device with one queue, that is the sum of the costs whatever the depth of the
// queue. On a parallel one, the costs fall as long as more operations at once raise the throughput.
type model struct {
	device      load.Device
	fit         costFit
	slowRun     slowRun
	outstanding []*operation // in the order of their starts
	// progressTime is the latest completion, or the start of an operation on an idle device.
	progressTime time.Duration
}

func (m *model) startOperation(now time.Duration, started *operation) {
	if len(m.outstanding) == 0 {
		m.progressTime = now
	}
	started.sampleStart = m.progressTime
	m.outstanding = append(m.outstanding, started)
}

// finishOperation returns by how much the sample exceeded its prediction.
func (m *model) finishOperation(now time.Duration, finished *operation, done work, ambientDelay time.Duration) (unexplainedDelay time.Duration) {
	finishedIndex, elapsed := slices.Index(m.outstanding, finished), max(now-finished.sampleStart, 1)
	// An operation between a WAL write's data and its sync has waited for an unknown part of that write.
	isUsable := done.byteCount+done.syncCount > 0
	for index, other := range m.outstanding {
		isUsable = isUsable && (index >= finishedIndex || !other.isWAL)
		share := 1.0
		if index > finishedIndex && finished.isOvertaken {
			// It has several steps or ran in parallel, so a part of it preceded the other's sample.
			share = float64(now-other.sampleStart) / float64(elapsed)
		}
		other.completed.addShare(done, share)
		other.isOvertaken = other.isOvertaken || index < finishedIndex
	}
	m.outstanding, m.progressTime = slices.Delete(m.outstanding, finishedIndex, finishedIndex+1), now
	unexplainedDelay = elapsed - finished.completed.getTime(m.device)
	if isUsable {
		m.addSample(now, finished.completed, elapsed, ambientDelay, elapsed > slowFactor*(elapsed-unexplainedDelay+ambientDelay))
	}
	return unexplainedDelay
}

// addSample refits the costs when enough samples have arrived. If the device has become much slower, the earlier samples
// would outweigh the later ones, so it then uses only those.
func (m *model) addSample(now time.Duration, sample work, elapsed, ambientDelay time.Duration, isSlow bool) {
	m.fit.addSample(now, sample, elapsed)
	if !isSlow {
		m.slowRun = slowRun{}
	} else if m.slowRun.fit.addSample(now, sample, elapsed); now-elapsed >= m.slowRun.roundEndTime {
		m.slowRun.roundCount, m.slowRun.roundEndTime = m.slowRun.roundCount+1, now
	}
	if m.slowRun.roundCount >= slowRoundCount {
		m.fit = m.slowRun.fit
	} else if !m.fit.isComplete(now) {
		return
	}
	m.device = m.fit.solveCosts(m.device, ambientDelay)
	m.fit, m.slowRun = costFit{}, slowRun{}
}

func getTransferTime(byteCount int64, bytesPerSecond float64) time.Duration {
	return time.Duration(float64(byteCount) / bytesPerSecond * float64(time.Second))
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}
