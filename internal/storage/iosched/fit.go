package iosched

import (
	"time"

	"pacelog/internal/load"
)

const (
	// A fit takes maxFitSamples, or at least minFitSamples that cover fitPeriod.
	maxFitSamples = 64
	minFitSamples = 16
	fitPeriod     = 250 * time.Millisecond
	// priorWeight is the number of samples that each previous cost counts as. It keeps the costs that the samples do not determine.
	priorWeight = 3
	// A cost rises by only minTrust of the difference if the fit's relative error is maxTrustedError or more.
	maxTrustedError = 0.5
	minTrust        = 0.02
	minSyncTrust    = 0.1
	// unitBytes is the transfer that stands for the cost per byte in the fit.
	unitBytes = 256 << 10
	// A request costs at most as much as maxRequestBytes. Jobs of one size cannot tell the two costs apart, and too low a cost
	// per byte would let larger jobs delay the WAL.
	maxRequestBytes = 32 << 10
	// The bounds of the costs, for devices that take no measurable time or have stopped.
	maxBytesPerSecond = 16 << 30
	minBytesPerSecond = 64 << 10
	maxSyncTime       = time.Second
	// maxExtrapolation times the highest throughput of a sample bounds a rise of the bandwidth, which small writes do not show.
	maxExtrapolation = 1.25
	// minSampleTime keeps the weights finite.
	minSampleTime  = 200 * time.Microsecond
	iterationCount = 24
)

// The indexes of the costs.
const (
	unitCost = iota
	requestCost
	syncCost
	latencyCost // once per sample: the time outside the device, which does not grow with its queue
	costCount
)

// costFit holds the normal equations of a least-squares fit of the costs, in seconds. It minimizes the relative errors, so a
// sample's weight falls with the square of its time. A wait for a processor or for another program only ever adds time, and
// so hardly changes the result.
type costFit struct {
	matrix        [costCount][costCount]float64
	vector        [costCount]float64
	weightSum     float64
	maxThroughput float64
	sampleCount   int
	startTime     time.Duration
}

func (f *costFit) addSample(now time.Duration, sample work, elapsed time.Duration) {
	if f.sampleCount++; f.sampleCount == 1 {
		f.startTime = now
	}
	seconds := max(elapsed, minSampleTime).Seconds()
	weight := 1 / (seconds * seconds)
	f.weightSum, f.maxThroughput = f.weightSum+weight, max(f.maxThroughput, sample.byteCount/seconds)
	counts := [costCount]float64{
		unitCost: sample.byteCount / unitBytes, requestCost: sample.requestCount, syncCost: sample.syncCount, latencyCost: 1,
	}
	for row, rowCount := range counts {
		f.vector[row] += weight * rowCount * seconds
		for column, columnCount := range counts {
			f.matrix[row][column] += weight * rowCount * columnCount
		}
	}
}

func (f *costFit) isComplete(now time.Duration) bool {
	return f.sampleCount >= maxFitSamples || f.sampleCount >= minFitSamples && now-f.startTime >= fitPeriod
}

// getMeanSquareError returns the mean of the squared relative errors that costs have.
func (f *costFit) getMeanSquareError(costs [costCount]float64) float64 {
	sum := float64(f.sampleCount)
	for row, rowCost := range costs {
		sum -= 2 * rowCost * f.vector[row]
		for column, columnCost := range costs {
			sum += rowCost * f.matrix[row][column] * columnCost
		}
	}
	return sum / float64(f.sampleCount)
}

// solveCosts uses coordinate descent from the previous costs, which can keep each within its bounds. Up to ambientDelay
// of each sample may have passed outside the device.
func (f *costFit) solveCosts(previous load.Device, ambientDelay time.Duration) load.Device {
	costs := [costCount]float64{
		unitCost: unitBytes / previous.BytesPerSecond, requestCost: previous.RequestTime.Seconds(), syncCost: previous.SyncTime.Seconds(),
		latencyCost: ambientDelay.Seconds(),
	}
	previousCosts, samples := costs, *f
	for index, cost := range costs {
		weight := priorWeight / max(cost*cost, float64(f.sampleCount)/f.weightSum)
		f.matrix[index][index] += weight
		if index == requestCost || index == latencyCost {
			cost /= 2 // what the samples do not attribute to these goes to bytes and syncs
		}
		f.vector[index] += weight * cost
	}
	minUnitCost := unitBytes / min(max(previous.BytesPerSecond, maxExtrapolation*f.maxThroughput), maxBytesPerSecond)
	for range iterationCount {
		for row := range costs {
			residual := f.vector[row]
			for column, cost := range costs {
				residual -= f.matrix[row][column] * cost
			}
			costs[row] += residual / f.matrix[row][row]
			costs[unitCost] = min(max(costs[unitCost], minUnitCost), unitBytes/minBytesPerSecond)
			costs[requestCost] = min(max(costs[requestCost], 0), costs[unitCost]*maxRequestBytes/unitBytes)
			costs[latencyCost] = min(max(costs[latencyCost], 0), ambientDelay.Seconds())
			costs[syncCost] = min(max(costs[syncCost], 0), maxSyncTime.Seconds())
		}
	}
	// Where the costs explain little of the samples, most of their time passed outside the device.
	trust := max(1-samples.getMeanSquareError(costs)/(maxTrustedError*maxTrustedError), minTrust)
	for index, cost := range costs {
		if index == syncCost && ambientDelay == 0 {
			// Slight noise must not ratchet this cost down: the WAL would then write back to back.
			costs[index] = previousCosts[index] + max(trust, minSyncTrust)*(cost-previousCosts[index])
		} else {
			costs[index] = min(cost, previousCosts[index]+trust*(cost-previousCosts[index]))
		}
	}
	return load.Device{
		BytesPerSecond: unitBytes / costs[unitCost],
		RequestTime:    scaleDuration(time.Second, costs[requestCost]),
		SyncTime:       scaleDuration(time.Second, costs[syncCost]),
	}
}
