package columnar

import (
	"encoding/binary"
	"math"
)

// This file is a tANS coder for integers. A value's symbol is its width and its highest `precision` bits; its other
// bits are stored beside the state's. A block has hundreds of short columns, for which the setup and the separate
// passes of a general byte coder cost more than the coding.
const (
	minTableLog  = 5
	maxTableLog  = 9
	maxTableSize = 1 << maxTableLog
	symbolCount  = 256
	// maxExactBits is the width up to which each value has a symbol of its own.
	maxExactBits = 5
	// maxNarrowWidth is the width up to which the bits of a value and of its state fit one load or store.
	maxNarrowWidth = maxNarrowBits - maxTableLog
	costScale      = 256 // estimated sizes are in bits times this
)

var scaledLog2 = func() (table [maxTableSize + 1]int) {
	for count := 1; count < len(table); count++ {
		table[count] = int(math.Round(math.Log2(float64(count)) * costScale))
	}
	return table
}()

// getPrecision selects finer symbols where enough values repay their larger table.
func getPrecision(valueCount int, width uint) uint {
	switch {
	case width <= maxExactBits && valueCount >= 4<<width:
		return maxExactBits
	case valueCount >= 768:
		return 3
	}
	return 2
}

func getSymbol(value uint64, precision uint) uint8 {
	extraBits := getWidth(value >> (precision & 7))
	return uint8(extraBits<<((precision-1)&7)) + uint8(value>>(extraBits&63))
}

// getSymbolRange returns the lowest value of symbol, and the number of bits that select one of its values.
func getSymbolRange(symbol int, precision uint) (lowest uint64, extraBits uint) {
	extraBits = max(uint(symbol)>>(precision-1), 1) - 1
	return uint64(uint(symbol)-extraBits<<(precision-1)) << extraBits, extraBits
}

// distribution gives each symbol in [first, end) a number of the 1<<tableLog states.
type distribution struct {
	precision, tableLog uint
	first, end          int
	stateCounts         [symbolCount]uint16
	symbols             [maxTableSize]uint8 // by state
}

func (d *distribution) spreadSymbols() {
	size := uint(1) << d.tableLog
	step, state := size>>1+size>>3+3, uint(0)
	for symbol := d.first; symbol < d.end; symbol++ {
		for range d.stateCounts[symbol] {
			d.symbols[state%maxTableSize] = uint8(symbol)
			state = (state + step) & (size - 1)
		}
	}
}

type symbolEncoding struct {
	widthBias  uint32 // (state + widthBias) >> 16 is the number of state bits to write
	stateIndex int16
	extraBits  uint8
}

type entropyEncoder struct {
	distribution
	valueSymbols []uint8
	encodings    [symbolCount]symbolEncoding
	nextStates   [maxTableSize]uint16
}

// buildDistribution prepares writeValues for values of at most width bits, and returns about how many bits it takes.
func (e *entropyEncoder) buildDistribution(values []uint64, width uint) int {
	precision := getPrecision(len(values), width)
	e.valueSymbols = resize(e.valueSymbols, len(values))
	// Two histograms halve the chain of dependent increments in a run of one symbol.
	var histograms [2][symbolCount]int32
	valueSymbols := e.valueSymbols[:len(values)]
	for index, value := range values {
		symbol := getSymbol(value, precision)
		valueSymbols[index] = symbol
		histograms[index&1][symbol]++
	}
	counts, usedCount := &histograms[0], uint64(0)
	e.precision, e.first = precision, symbolCount
	for symbol := range int(getSymbol(getMask(width), precision)) + 1 {
		if counts[symbol] += histograms[1][symbol]; counts[symbol] > 0 {
			e.first, e.end = min(e.first, symbol), symbol+1
			usedCount++
		}
	}
	e.tableLog = min(max(getWidth(uint64(len(values)))-2, getWidth(usedCount)+1, minTableLog), maxTableLog)
	e.normalizeCounts(counts, len(values))
	cost := 40 * costScale
	for symbol := e.first; symbol < e.end; symbol++ {
		_, extraBits := getSymbolRange(symbol, precision)
		stateCount := e.stateCounts[symbol]
		cost += int(counts[symbol]) * (int(e.tableLog+extraBits)*costScale - scaledLog2[stateCount])
		cost += int(2*getWidth(uint64(stateCount)+1)-1) * costScale
	}
	return cost / costScale
}

// normalizeCounts divides the states in proportion to counts, with at least one for each symbol that occurs.
func (e *entropyEncoder) normalizeCounts(counts *[symbolCount]int32, total int) {
	size := 1 << e.tableLog
	// Each symbol gets one state, and the others go to the counts that exceed one state's share.
	spareStates, excessTotal := size, 0
	for _, count := range counts[e.first:e.end] {
		spareStates -= min(int(count), 1)
		excessTotal += max(int(count)*size-total, 0)
	}
	excess, assigned := 0, 0
	for symbol := e.first; symbol < e.end; symbol++ {
		count := int(counts[symbol])
		e.stateCounts[symbol] = uint16(min(count, 1))
		if count*size > total {
			excess += count*size - total
			due := (excess*spareStates + excessTotal/2) / excessTotal
			e.stateCounts[symbol] += uint16(due - assigned)
			assigned = due
		}
	}
}

func (e *entropyEncoder) buildTable() {
	e.spreadSymbols()
	var nextIndexes [symbolCount]uint16
	total := uint16(0)
	for symbol := e.first; symbol < e.end; symbol++ {
		stateCount := e.stateCounts[symbol]
		if stateCount == 0 {
			continue
		}
		_, extraBits := getSymbolRange(symbol, e.precision)
		maxBits := e.tableLog + 1 - getWidth(uint64(stateCount))
		widthBias := uint32(maxBits)<<16 - uint32(stateCount)<<maxBits
		e.encodings[symbol] = symbolEncoding{widthBias, int16(total - stateCount), uint8(extraBits)}
		nextIndexes[symbol] = total
		total += stateCount
	}
	for state, symbol := range e.symbols[:total] {
		e.nextStates[nextIndexes[symbol]%maxTableSize] = total + uint16(state)
		nextIndexes[symbol]++
	}
}

// getLengthBits returns the width of the field that holds the number of coded bits.
func getLengthBits(valueCount int, width uint) uint {
	return getWidth(uint64(valueCount) * uint64(width+maxTableLog))
}

// writeValues writes the distribution, the number of coded bits, those bits and the final state.
func (e *entropyEncoder) writeValues(w *bitWriter, values []uint64, width uint) {
	w.putBits(uint64(e.tableLog-minTableLog), 3)
	w.putGamma(uint64(e.first))
	for _, stateCount := range e.stateCounts[e.first:e.end] {
		w.putGamma(uint64(stateCount))
	}
	e.buildTable()
	lengthPosition := w.getPosition()
	w.putBits(0, getLengthBits(len(values), width))
	start := w.getPosition()
	state := e.writeSymbols(w, values, width)
	w.patchBits(lengthPosition, uint64(w.getPosition()-start))
	w.putBits(uint64(state), e.tableLog)
}

func (e *entropyEncoder) writeSymbols(w *bitWriter, values []uint64, width uint) (state uint32) {
	w.reserve(10 * len(values))
	state = 1 << e.tableLog
	buffer, cursor, valueSymbols := w.buffer, w.cursor, e.valueSymbols[:len(values)]
	for index, value := range values {
		encoding := &e.encodings[valueSymbols[index]]
		stateBits, extraBits := uint((state+encoding.widthBias)>>16)&15, uint(encoding.extraBits)
		if extraBits > maxNarrowWidth {
			cursor = cursor.put(buffer, value&getMask(32), 32)
			value, extraBits = value>>32, extraBits-32
		}
		coded := value&getMask(extraBits&63) | uint64(state)&getMask(stateBits)<<(extraBits&63)
		cursor = cursor.put(buffer, coded, extraBits+stateBits)
		state = uint32(e.nextStates[(state>>stateBits+uint32(encoding.stateIndex))%maxTableSize])
	}
	w.cursor = cursor
	return state
}

type stateDecoding struct {
	lowest, extraMask     uint64
	nextState, stateMask  uint16
	stateShift, totalBits uint8
}

type entropyDecoder struct {
	distribution
	states [maxTableSize]stateDecoding
}

func (d *entropyDecoder) readDistribution(r *bitReader) bool {
	d.tableLog = uint(r.readBits(3)) + minTableLog
	d.first = int(r.readGamma())
	remaining := 1 << d.tableLog
	for d.end = d.first; remaining > 0 && d.end < symbolCount; d.end++ {
		stateCount := r.readGamma()
		d.stateCounts[d.end] = uint16(stateCount)
		remaining -= int(stateCount)
	}
	return remaining == 0 && d.tableLog <= maxTableLog
}

func (d *entropyDecoder) buildTable() {
	d.spreadSymbols()
	size := uint16(1) << d.tableLog
	for state, symbol := range d.symbols[:size] {
		rank := d.stateCounts[symbol]
		d.stateCounts[symbol]++
		stateBits := (d.tableLog + 1 - getWidth(uint64(rank))) & 15
		lowest, extraBits := getSymbolRange(int(symbol), d.precision)
		decoding := &d.states[state]
		decoding.lowest, decoding.extraMask = lowest, getMask(extraBits&63)
		decoding.nextState, decoding.stateMask = rank<<stateBits-size, uint16(getMask(stateBits))
		decoding.stateShift, decoding.totalBits = uint8(-stateBits&63), uint8(stateBits+extraBits&63)
	}
}

// readValues fills values, which is not empty, from the last to the first, and reports whether the input was consistent.
func (d *entropyDecoder) readValues(r *bitReader, values []uint64, width uint) bool {
	d.precision = getPrecision(len(values), width)
	if !d.readDistribution(r) {
		return false
	}
	d.buildTable()
	codedBits := uint(r.readBits(getLengthBits(len(values), width)))
	data, start := r.padded, r.position
	r.skipBits(codedBits)
	position := r.position
	state := r.readBits(d.tableLog)
	for index := len(values) - 1; index >= 0 && position >= start; index-- {
		decoding := &d.states[state%maxTableSize]
		end := (position + 7) >> 3
		window := binary.LittleEndian.Uint64(data[end-8:end:end]) << (-position & 7)
		state = uint64(decoding.nextState + uint16(window>>(decoding.stateShift&63))&decoding.stateMask)
		position -= uint(decoding.totalBits)
		extra := window >> (-decoding.totalBits & 63)
		if decoding.totalBits > maxNarrowBits {
			extra = loadWide(data, position)
		}
		values[index] = decoding.lowest + extra&decoding.extraMask
	}
	return position == start
}
