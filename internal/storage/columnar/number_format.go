package columnar

import (
	"math"
	"math/bits"
)

// numberFormat is how the integers of a column turn into the numbers of a document.
type numberFormat struct {
	// Values are multiplied by 10^scale. Trailing zeros beyond minScale fraction digits are not written, and
	// kindDigits has leading zeros up to minScale digits.
	scale, minScale uint8
	hasScaleColumn  bool // no such rule applies, so each value has its own scale
	isScaledFloat   bool // values are binary floats times 10^scale, instead of their bits
}

func (f numberFormat) write(w *bitWriter, valueKind kind) {
	switch {
	case valueKind.hasScale() && !f.hasScaleColumn:
		w.putBits(1, 1)
		w.putNumber(uint64(f.scale))
		w.putNumber(uint64(f.minScale))
	case f.isScaledFloat:
		w.putBits(1, 1)
		w.putNumber(uint64(f.scale))
	case valueKind != kindInteger:
		w.putBits(0, 1)
	}
}

func readNumberFormat(r *bitReader, valueKind kind) numberFormat {
	switch {
	case valueKind == kindInteger || r.readBits(1) == 0:
		return numberFormat{hasScaleColumn: valueKind.hasScale()}
	case valueKind.hasScale():
		return numberFormat{scale: uint8(r.readCount(maxDigitCount)), minScale: uint8(r.readCount(maxDigitCount))}
	}
	return numberFormat{scale: uint8(r.readCount(maxDigitCount)), isScaledFloat: true}
}

// normalizeNumbers gives samples a common scale if it can, so that close numbers are close integers.
func normalizeNumbers(samples []sample, valueKind kind, scratch *[]uint64) numberFormat {
	*scratch = resize(*scratch, len(samples))
	var format numberFormat
	switch valueKind {
	case kindDigits:
		return selectDigitsFormat(samples)
	case kindDecimal, kindTimestamp:
		if format.minScale, format.scale = findScaleBounds(samples); format.minScale == format.scale {
			return format
		}
		if !scaleDecimals(*scratch, samples, format) {
			return numberFormat{hasScaleColumn: true}
		}
	case kindFixed32, kindFixed64:
		if format = scaleFloats(*scratch, samples, valueKind); !format.isScaledFloat {
			return format
		}
	default:
		return format
	}
	for index, value := range *scratch {
		samples[index].value = value
	}
	return format
}

func findScaleBounds(samples []sample) (lowest, highest uint8) {
	scales := uint32(0)
	for index := range samples {
		scales |= 1 << (samples[index].scale & 31)
	}
	if scales == 0 {
		return 0, 0
	}
	return uint8(bits.TrailingZeros32(scales)), uint8(bits.Len32(scales) - 1)
}

func selectDigitsFormat(samples []sample) numberFormat {
	minCount, _ := findScaleBounds(samples)
	for _, current := range samples {
		if current.scale > minCount && current.value < powersOfTen[current.scale-1] {
			return numberFormat{hasScaleColumn: true}
		}
	}
	return numberFormat{minScale: minCount}
}

// scaleDecimals fills scaled, and reports whether format reproduces samples without adding many digits to them.
func scaleDecimals(scaled []uint64, samples []sample, format numberFormat) bool {
	addedCount := 0
	for index, current := range samples {
		magnitude, factor := uint64(max(int64(current.value), -int64(current.value))), powersOfTen[format.scale-current.scale]
		overflow, product := bits.Mul64(magnitude, factor)
		if overflow|product>>63 != 0 || magnitude%10 == 0 && current.scale > format.minScale {
			return false
		}
		scaled[index] = current.value * factor
		if magnitude != 0 {
			addedCount += int(format.scale - current.scale)
		}
	}
	return addedCount <= len(samples)*3/2
}

// Conversion and division are exactly specified by IEEE 754, so every machine gets the same bits.
func getFloat64Bits(value uint64, scale uint8) uint64 {
	return math.Float64bits(float64(int64(value)) / float64(int64(powersOfTen[scale])))
}

func getFloat32Bits(value uint64, scale uint8) uint64 {
	return uint64(math.Float32bits(float32(math.Float64frombits(getFloat64Bits(value, scale)))))
}

// scaleFloats fills scaled if all samples are floats that were converted from short decimals.
func scaleFloats(scaled []uint64, samples []sample, valueKind kind) numberFormat {
	const maxFloatScale = 10
	for scale := uint8(0); scale <= maxFloatScale; scale++ {
		factor, index := float64(powersOfTen[scale]), 0
		for ; index < len(samples); index++ {
			original := samples[index].value
			number, limit := math.Float64frombits(original), float64(1<<48)
			if valueKind == kindFixed32 {
				number, limit = float64(math.Float32frombits(uint32(original))), 1<<23
			}
			number = math.RoundToEven(number * factor)
			scaled[index] = uint64(int64(number))
			restored := getFloat64Bits(scaled[index], scale)
			if valueKind == kindFixed32 {
				restored = getFloat32Bits(scaled[index], scale)
			}
			if restored != original || math.Abs(number) > limit {
				break
			}
		}
		if index == len(samples) {
			return numberFormat{scale: scale, isScaledFloat: true}
		}
	}
	return numberFormat{}
}
