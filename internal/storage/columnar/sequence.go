package columnar

import "slices"

// A sequence is integers whose number the reader knows. Each is base + multiplier*residual, modulo 2^64. The base
// is the minimum, or a median with zigzag residuals. Residuals are bit-packed or entropy-coded.
const (
	// estimateCount is about how many values an estimate inspects.
	estimateCount   = 32
	minEntropyCount = 16
)

// getStride returns the distance between inspected values. It is odd, so that alternating values are both seen.
func getStride(valueCount int) int { return valueCount/estimateCount | 1 }

func (e *columnEncoder) writeSequence(values []uint64) {
	if len(values) == 0 {
		return
	}
	lowest, highest := e.findBounds(values)
	if lowest == highest {
		e.putNumber(encodeZigzag(lowest))
		e.putGamma(0)
		return
	}
	base := selectBase(values, lowest, highest)
	multiplier := findCommonDivisor(values, lowest, highest)
	width := e.computeResiduals(values, base, multiplier, base != lowest)
	e.putNumber(encodeZigzag(base))
	e.putGamma(uint64(width))
	e.putNumber(multiplier - 1)
	e.putBits(min(base-lowest, 1), 1)
	// Packed bits take a third of the time, so entropy coding must save a quarter of a bit per value.
	if len(values) >= minEntropyCount && e.buildDistribution(e.residuals, width) < len(values)*int(4*width-1)/4 {
		e.putBits(1, 1)
		e.writeValues(&e.bitWriter, e.residuals, width)
		return
	}
	e.putBits(0, 1)
	e.writePacked(e.residuals, width)
}

// findBounds compares values as signed integers.
func (e *columnEncoder) findBounds(values []uint64) (lowest, highest uint64) {
	low, high := int64(values[0]), int64(values[0])
	for _, value := range values {
		low, high = min(low, int64(value)), max(high, int64(value))
	}
	return uint64(low), uint64(high)
}

// selectBase returns a median if values cluster around it, and otherwise lowest.
func selectBase(values []uint64, lowest, highest uint64) uint64 {
	if len(values) < minEntropyCount || getPrecision(len(values), getWidth(highest-lowest)) == maxExactBits {
		return lowest
	}
	var candidates [7]int64
	for index := range candidates {
		candidates[index] = int64(values[(2*index+1)*len(values)/(2*len(candidates))])
	}
	slices.Sort(candidates[:])
	median, savedBits := uint64(candidates[len(candidates)/2]), 0
	for index, stride := 0, getStride(len(values)); index < len(values); index += stride {
		savedBits += int(getWidth(values[index]-lowest)) - int(getWidth(encodeZigzag(values[index]-median))) - 1
	}
	if savedBits > 0 {
		return median
	}
	return lowest
}

// findCommonDivisor returns the greatest common divisor of the differences between values.
func findCommonDivisor(values []uint64, lowest, highest uint64) uint64 {
	divisor := highest - lowest
	if int64(divisor) < 0 {
		return 1
	}
	for index := 0; index < len(values) && divisor > 1; index++ {
		for remainder := (values[index] - lowest) % divisor; remainder != 0; {
			divisor, remainder = remainder, divisor%remainder
		}
	}
	return divisor
}

// computeResiduals sets e.residuals, and returns the width of the largest.
func (e *columnEncoder) computeResiduals(values []uint64, base, multiplier uint64, isSigned bool) uint {
	e.residuals = resize(e.residuals, len(values))
	residuals, union := e.residuals[:len(values)], uint64(0)
	for index, value := range values {
		residual := value - base
		if multiplier > 1 {
			residual = uint64(int64(residual) / int64(multiplier))
		}
		if isSigned {
			residual = encodeZigzag(residual)
		}
		residuals[index] = residual
		union |= residual
	}
	return getWidth(union)
}

func (w *bitWriter) writePacked(values []uint64, width uint) {
	w.reserve(8 * len(values))
	buffer, cursor := w.buffer, w.cursor
	if width > maxNarrowBits {
		for _, value := range values {
			cursor = cursor.put(buffer, value&getMask(32), 32).put(buffer, value>>32, width-32)
		}
	} else {
		for _, value := range values {
			cursor = cursor.put(buffer, value, width)
		}
	}
	w.cursor = cursor
}

func (r *bitReader) readPacked(values []uint64, width uint) {
	data, position, mask := r.padded, r.position, getMask(width)
	if !r.skipBits(width * uint(len(values))) {
		return
	}
	if width > maxNarrowBits {
		for index := range values {
			values[index], position = loadWide(data, position)&mask, position+width
		}
		return
	}
	for index := range values {
		values[index], position = loadNarrow(data, position)&mask, position+width
	}
}

func (d *columnDecoder) readSequence(values []uint64) {
	if len(values) == 0 {
		return
	}
	base, width := decodeZigzag(d.readNumber()), uint(d.readGamma())
	if d.hasFailed = d.hasFailed || width > 64; d.hasFailed || width == 0 {
		for index := range values {
			values[index] = base
		}
		return
	}
	multiplier, isSigned := d.readNumber()+1, d.readBits(1) == 1
	if d.readBits(1) == 0 {
		d.readPacked(values, width)
	} else if !d.readValues(&d.bitReader, values, width) {
		d.hasFailed = true
	}
	if isSigned {
		for index, residual := range values {
			values[index] = base + multiplier*decodeZigzag(residual)
		}
	} else if base != 0 || multiplier != 1 {
		for index, residual := range values {
			values[index] = base + multiplier*residual
		}
	}
}
