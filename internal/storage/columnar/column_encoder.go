package columnar

import "math"

// A column holds either numbers or references. A reference is an index into a list that is ordered by first use,
// such as the strings or the edges of a field.
type predictor uint64

const (
	predictNothing predictor = iota
	// predictPrevious expects the previous number, or the reference that last followed the previous reference.
	predictPrevious
	// predictContext expects the previous value of the same context. Each context's first value is stored apart.
	predictContext
	// predictDictionary stores the distinct numbers, and references to them.
	predictDictionary
	predictorBits = 2
)

// The codes of references.
const (
	codeNew = iota
	codePredicted
	codeFirstIndex
)

// maxContextCount bounds the contexts. A value's context is the index of its record's key, modulo this.
const maxContextCount = 4096

// sample is one value of a column.
type sample struct {
	value   uint64
	context uint16
	scale   uint8 // the fraction digits of a decimal or a timestamp, or all digits of kindDigits
}

// columnEncoder writes columns to one bit stream.
type columnEncoder struct {
	bitWriter
	entropyEncoder
	contextCount int
	lastCount    int // the length of the previous column
	valueCount   int // what the decoder will allocate

	// An element of contexts is valid if it has the current generation.
	contexts   [maxContextCount]struct{ value, generation uint64 }
	generation uint64

	values, firsts, deltas, codes, residuals, distinct, references []uint64
	numberSlots, successors                                        []uint32
}

// startColumn writes the length of a column, and returns its values.
func (e *columnEncoder) startColumn(samples []sample) []uint64 {
	if len(samples) == e.lastCount {
		e.putBits(0, 1)
	} else {
		e.putBits(1, 1)
		e.putNumber(uint64(len(samples)))
	}
	e.lastCount, e.valueCount = len(samples), e.valueCount+len(samples)
	e.values = resize(e.values, len(samples))
	values := e.values[:len(samples)]
	for index := range samples {
		values[index] = samples[index].value
	}
	return values
}

// swapContext records the value of current, and returns the previous value of its context in this generation.
func (e *columnEncoder) swapContext(current sample) (previous uint64, isKnown bool) {
	slot := &e.contexts[current.context%maxContextCount]
	previous, isKnown = slot.value, slot.generation == e.generation
	slot.value, slot.generation = current.value, e.generation
	return previous, isKnown
}

// startContextEstimate starts a generation, and returns enough samples for most contexts to occur repeatedly. It
// returns none if the column is too short to justify the decoder's state for each context.
func (e *columnEncoder) startContextEstimate(samples []sample) []sample {
	if e.generation++; e.contextCount == 1 || len(samples) < e.contextCount/2 {
		return nil
	}
	return samples[:min(len(samples), estimateCount+2*e.contextCount)]
}

// getDeltaCost includes a bit for the wider distribution of differences.
func getDeltaCost(delta uint64) int {
	return int(getWidth(encodeZigzag(delta))+uint(min(delta, 1))) * costScale
}

// estimateContextCost returns the cost per value of predictContext.
func (e *columnEncoder) estimateContextCost(samples []sample) int {
	prefix := e.startContextEstimate(samples)
	cost, steadyCost, count, lastDelta := 0, 0, 0, uint64(0)
	for _, current := range prefix {
		if previous, isKnown := e.swapContext(current); isKnown {
			delta := current.value - previous
			cost, steadyCost = cost+getDeltaCost(delta), steadyCost+getDeltaCost(delta-lastDelta)
			count, lastDelta = count+1, delta
		}
	}
	if count < 4+len(prefix)/16 {
		return math.MaxInt
	}
	return min(cost, steadyCost) / count
}

// selectPlainPredictor chooses between predictNothing and predictPrevious, and returns the cost per value.
func selectPlainPredictor(values []uint64) (predictor, int) {
	if len(values) < 4 {
		return predictNothing, 0
	}
	stride, lowest := getStride(len(values)), int64(values[0])
	for index := 1; index < len(values); index += stride {
		lowest = min(lowest, int64(values[index]))
	}
	plainCost, deltaCost, steadyCost, count, lastDelta := 0, 0, 0, 0, values[1]-values[0]
	for index := 1; index < len(values); index += stride {
		delta := values[index] - values[index-1]
		plainCost += int(getWidth(values[index]-uint64(lowest))) * costScale
		deltaCost, steadyCost = deltaCost+getDeltaCost(delta), steadyCost+getDeltaCost(delta-lastDelta)
		count, lastDelta = count+1, delta
	}
	if deltaCost = min(deltaCost, steadyCost); deltaCost < plainCost {
		return predictPrevious, deltaCost / count
	}
	return predictNothing, plainCost / count
}

func (e *columnEncoder) writeNumbers(samples []sample) {
	values := e.startColumn(samples)
	if len(values) == 0 {
		return
	}
	selected, cost := selectPlainPredictor(values)
	if cost > 0 {
		if contextCost := e.estimateContextCost(samples); contextCost < cost {
			selected, cost = predictContext, contextCost
		}
	}
	switch {
	case hasFrequentValues(values, cost) && e.buildDictionary(values) < cost:
		e.putBits(uint64(predictDictionary), predictorBits)
		e.putNumber(uint64(len(e.distinct)))
		e.valueCount += len(e.distinct)
		selected, _ = selectPlainPredictor(e.distinct)
		e.writePlainNumbers(e.distinct, selected)
		e.writePlainReferences(e.references, e.estimateSuccessorHits(e.references) > costScale/2)
	case selected == predictContext:
		e.writeContextNumbers(samples)
	default:
		e.writePlainNumbers(values, selected)
	}
}

func (e *columnEncoder) writePlainNumbers(values []uint64, selected predictor) {
	e.putBits(uint64(selected), predictorBits)
	if selected == predictNothing {
		e.writeSequence(values)
		return
	}
	e.putNumber(encodeZigzag(values[0]))
	e.deltas = resize(e.deltas, len(values)-1)
	deltas := e.deltas
	for index := range deltas {
		deltas[index] = values[index+1] - values[index]
	}
	e.writeSequence(deltas)
}

func (e *columnEncoder) startContextColumn(firstCount int) {
	e.putBits(uint64(predictContext), predictorBits)
	e.putNumber(uint64(e.contextCount - firstCount))
	e.valueCount += 2 * e.contextCount
}

func (e *columnEncoder) writeContextNumbers(samples []sample) {
	e.generation++
	firsts, deltas := e.firsts[:0], e.values[:0]
	for _, current := range samples {
		if previous, isKnown := e.swapContext(current); isKnown {
			deltas = append(deltas, current.value-previous)
		} else {
			firsts = append(firsts, current.value)
		}
	}
	e.firsts = firsts
	e.startContextColumn(len(firsts))
	selected, _ := selectPlainPredictor(firsts)
	e.writePlainNumbers(firsts, selected)
	e.writeSequence(deltas)
}

const hashMultiplier = 0x9e3779b97f4a7c15

// hasFrequentValues reports whether values repeat more often than cost per value explains.
func hasFrequentValues(values []uint64, cost int) bool {
	if cost < 4*costScale || len(values) < minEntropyCount {
		return false
	}
	var seen [128]uint64
	count, repeatCount := 0, 0
	for index, stride := 0, getStride(len(values)); index < len(values); index += stride {
		hash := (values[index] + 1) * hashMultiplier
		if count++; seen[hash>>57] == hash {
			repeatCount++
		}
		seen[hash>>57] = hash
	}
	if repeatCount == 0 {
		return false
	}
	distinctCount := count * (count - repeatCount) / repeatCount
	return int(getWidth(uint64(distinctCount))+1)*costScale < cost
}

// buildDictionary sets distinct and references, and returns the cost per value of predictDictionary.
func (e *columnEncoder) buildDictionary(values []uint64) int {
	const maxProbeCount = 16
	slotBits := getWidth(uint64(len(values))) + 1
	e.numberSlots, e.references = resize(e.numberSlots, 1<<slotBits), resize(e.references, len(values))
	e.distinct = e.distinct[:0]
	clear(e.numberSlots)
	slots, bitCount := e.numberSlots, uint(0) // a slot holds an index into distinct, plus 1
	for index, value := range values {
		slot := value * hashMultiplier >> (64 - slotBits)
		for probe := 0; probe < maxProbeCount && slots[slot] != 0 && e.distinct[slots[slot]-1] != value; probe++ {
			slot = (slot + 1) & getMask(slotBits)
		}
		if slots[slot] != 0 && e.distinct[slots[slot]-1] == value {
			bitCount += getWidth(uint64(slots[slot])) + 1
		} else {
			if e.distinct = append(e.distinct, value); len(e.distinct) > len(values)/2 {
				return math.MaxInt
			}
			slots[slot] = uint32(len(e.distinct))
			bitCount += getWidth(encodeZigzag(value-values[max(index, 1)-1])) + 3
		}
		e.references[index] = uint64(slots[slot] - 1)
	}
	return int(bitCount) * costScale / len(values)
}

// estimateSuccessorHits returns the share of the repeated references that predictPrevious gets right, times costScale.
func (e *columnEncoder) estimateSuccessorHits(references []uint64) int {
	e.successors = append(e.successors[:0], 0)
	hitCount, count, previous := 0, 0, uint64(0)
	for _, reference := range references[1:] {
		if reference == uint64(len(e.successors)) {
			e.successors = append(e.successors, uint32(reference))
		} else if count++; uint64(e.successors[previous]) == reference {
			hitCount++
		}
		if count == 4*estimateCount {
			break
		}
		e.successors[previous], previous = uint32(reference), reference
	}
	return hitCount * costScale / max(count, 1)
}

// estimateContextHits returns the share of the references that predictContext gets right, times costScale.
func (e *columnEncoder) estimateContextHits(samples []sample) int {
	hitCount, count := 0, 0
	for _, current := range e.startContextEstimate(samples) {
		if previous, isKnown := e.swapContext(current); isKnown {
			if count++; previous == current.value {
				hitCount++
			}
		}
	}
	return hitCount * costScale / (count + 1)
}

// estimateChanceHits returns how often distant references are equal, times costScale.
func estimateChanceHits(references []uint64) int {
	half, hitCount, count := len(references)/2, 0, 0
	for index, stride := 0, getStride(half); index < half; index += stride {
		if count++; references[index] == references[len(references)-1-index] {
			hitCount++
		}
	}
	return hitCount * costScale / max(count, 1)
}

func (e *columnEncoder) writeReferences(samples []sample) {
	references := e.startColumn(samples)
	if len(references) == 0 {
		return
	}
	// A predictor that is right only by chance gives a frequent reference two codes, which costs more than one.
	chanceHits := estimateChanceHits(references)
	minHits := chanceHits + (costScale-chanceHits)*2/5
	successorHits := e.estimateSuccessorHits(references)
	if e.estimateContextHits(samples) <= max(minHits, successorHits) {
		e.writePlainReferences(references, successorHits > minHits)
		return
	}
	e.generation++
	firsts, codes, newReference := e.firsts[:0], e.values[:0], uint64(0)
	for _, current := range samples {
		code := current.value + codeFirstIndex
		if current.value == newReference {
			code, newReference = codeNew, newReference+1
		}
		previous, isKnown := e.swapContext(current)
		if !isKnown {
			firsts = append(firsts, code)
			continue
		}
		if previous == current.value {
			code = codePredicted
		}
		codes = append(codes, code)
	}
	e.firsts = firsts
	e.startContextColumn(len(firsts))
	e.writeSequence(firsts)
	e.writeSequence(codes)
}

// writePlainReferences omits the first reference, which is 0.
func (e *columnEncoder) writePlainReferences(references []uint64, usesSuccessors bool) {
	e.codes, e.successors = resize(e.codes, len(references)-1), resize(e.successors, len(references))
	codes, successors, newReference, previous := e.codes, e.successors, uint64(1), uint64(0)
	successors[0] = 0
	for index, reference := range references[1:] {
		code := reference + codeFirstIndex
		successors[index+1] = uint32(index + 1) // no reference has reached this index yet
		if reference == newReference {
			code, newReference = codeNew, newReference+1
		}
		if usesSuccessors {
			if uint64(successors[previous]) == reference {
				code = codePredicted
			}
			successors[previous], previous = uint32(reference), reference
		}
		codes[index] = code
	}
	selected := predictNothing
	if usesSuccessors {
		selected = predictPrevious
	}
	e.putBits(uint64(selected), predictorBits)
	e.writeSequence(codes)
}
