package columnar

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// Numbers are converted eight digits at a time in one 64-bit word, whose lowest byte is the first digit. A loop
// over digits would mispredict a branch for most numbers.
const (
	everyByte     = 0x0101010101010101
	maxDigitCount = 19
	maxHexDigits  = 8
)

var powersOfTen = func() (powers [maxDigitCount + 1]uint64) {
	powers[0] = 1
	for exponent := 1; exponent < len(powers); exponent++ {
		powers[exponent] = 10 * powers[exponent-1]
	}
	return powers
}()

// window is the output that formatting one number may overwrite.
type window [64]byte

func getWindow(output []byte, position int) *window {
	return (*window)(output[position : position+len(window{}) : position+len(window{})])
}

// loadWord returns the eight bytes from position, which may lie in the padding beyond the length of data.
func loadWord(data []byte, position int) uint64 {
	return binary.LittleEndian.Uint64(data[position : position+8 : position+8])
}

// findNonDigits sets the highest bit of each byte that is above 9.
func findNonDigits(digits uint64) uint64 {
	return (digits&(0x7f*everyByte) + 0x76*everyByte | digits) & (0x80 * everyByte)
}

// joinDigits returns the number that eight digits form.
func joinDigits(digits uint64) uint64 {
	digits = digits * (10<<8 + 1) >> 8 & 0x00ff00ff00ff00ff
	digits = digits * (100<<16 + 1) >> 16 & 0x0000ffff0000ffff
	return digits * (10000<<32 + 1) >> 32
}

var fourDigits = func() (table [10000]uint32) {
	for value := range uint32(len(table)) {
		table[value] = value/1000 | value/100%10<<8 | value/10%10<<16 | value%10<<24
	}
	return table
}()

// splitDigits is the inverse of joinDigits.
func splitDigits(value uint64) uint64 {
	high := value * 109951163 >> 40 // value / 10000
	return uint64(fourDigits[high]) | uint64(fourDigits[value-high*10000])<<32
}

// parseDigits appends the digits at position to value. The result is valid for maxDigitCount digits in all.
func parseDigits(data []byte, position int, value uint64) (result uint64, end int) {
	for {
		digits := loadWord(data, position) ^ '0'*everyByte
		count := min(bits.TrailingZeros64(findNonDigits(digits))>>3, len(data)-position)
		value = value*powersOfTen[count] + joinDigits(digits<<uint(64-8*count))
		if position += count; count < 8 {
			return value, position
		}
	}
}

// parseDecimal returns a number times 10^scale. It accepts only what formatDecimal reproduces.
func parseDecimal(data []byte, position int) (value uint64, scale uint8, end int) {
	if position+8 > len(data) {
		return parseLongDecimal(data, position)
	}
	digits := loadWord(data, position) ^ '0'*everyByte
	nonDigits := findNonDigits(digits)
	integerBits := uint(bits.TrailingZeros64(nonDigits)) & 56 // 0 also if all eight are digits
	if integerBits == 0 || digits&0xff|nonDigits&0x8000 == 0 {
		return parseLongDecimal(data, position)
	}
	if byte(digits>>integerBits) != '.'^'0' {
		return joinDigits(digits << (-integerBits & 63)), 0, position + int(integerBits/8)
	}
	endBits := uint(bits.TrailingZeros64(nonDigits&(nonDigits-1))) & 56
	if endBits <= integerBits+8 {
		return parseLongDecimal(data, position)
	}
	integerMask := getMask(integerBits)
	digits = digits&integerMask<<8 | digits&(^integerMask<<8)
	return joinDigits(digits << (-endBits & 63)), uint8((endBits-integerBits)/8 - 1), position + int(endBits/8)
}

// parseLongDecimal is parseDecimal for any sign and length.
func parseLongDecimal(data []byte, position int) (value uint64, scale uint8, end int) {
	isNegative := position < len(data) && data[position] == '-'
	if isNegative {
		position++
	}
	value, end = parseDigits(data, position, 0)
	integerCount, fractionCount := end-position, 0
	if integerCount == 0 || integerCount > 1 && data[position] == '0' {
		return 0, 0, noMatch
	}
	if start := end + 1; start < len(data) && data[end] == '.' && isDigit(data[start]) {
		value, end = parseDigits(data, start, value)
		fractionCount = end - start
	}
	if integerCount+fractionCount > maxDigitCount || value > math.MaxInt64 || isNegative && value == 0 {
		return 0, 0, noMatch
	}
	if isNegative {
		value = -value
	}
	return value, uint8(fractionCount), end
}

// formatDecimal writes value / 10^scale without the trailing zeros beyond minScale digits, and returns the size.
func formatDecimal(output *window, value uint64, scale, minScale uint) int {
	output[0] = '-'
	size := uint(value >> 63)
	value = (value ^ -uint64(size)) + uint64(size)
	if value >= 1e8 || scale >= 8 {
		if scale == 0 {
			return int(size) + formatDigits(output[size:], value, 1)
		}
		size += uint(formatDigits(output[size:], value/powersOfTen[scale], 1))
		return int(size) + formatFraction(output[size:], value%powersOfTen[scale], scale, minScale)
	}
	digits := splitDigits(value)
	text := digits | '0'*everyByte
	skippedBits := uint(bits.TrailingZeros64(digits|1<<((56-8*scale)&63))) & 56
	binary.LittleEndian.PutUint64(output[size:], text>>skippedBits)
	size = (size + 8 - skippedBits/8 - scale) & 15
	binary.LittleEndian.PutUint64(output[size:], text>>((56-8*scale)&63)&^0xff|'.')
	fractionCount := max(int(scale)-bits.LeadingZeros64(digits|1)>>3, int(minScale))
	return int(size) + fractionCount + (fractionCount+7)>>3
}

// formatSmallInteger is formatDecimal for an index of fourDigits without a scale. The compiler inlines it.
func formatSmallInteger(output *window, value uint64) int {
	digits := fourDigits[value]
	skippedBits := uint(bits.TrailingZeros32(digits|1<<24)) & 24
	binary.LittleEndian.PutUint32(output[:], (digits|0x30303030)>>skippedBits)
	return int(4 - skippedBits/8)
}

// formatFraction writes a decimal point and scale digits, without the trailing zeros beyond minScale digits.
func formatFraction(output []byte, fraction uint64, scale, minScale uint) int {
	output[0] = '.'
	formatDigits(output[1:], fraction, scale)
	for scale > minScale && output[scale] == '0' {
		scale--
	}
	return int(scale + min(scale, 1))
}

// formatDigits writes value with leading zeros up to minCount digits, and returns the size.
func formatDigits(output []byte, value uint64, minCount uint) int {
	count := getWidth(value) * 1233 >> 12 // log10(2) is 1233/4096
	if value >= powersOfTen[count] {
		count++
	}
	count = max(count, minCount, 1)
	firstShift := -count * 8 & 63
	switch {
	case count <= 8:
		binary.LittleEndian.PutUint64(output, (splitDigits(value)|'0'*everyByte)>>firstShift)
		return int(count)
	case count <= 16:
		binary.LittleEndian.PutUint64(output, (splitDigits(value/1e8)|'0'*everyByte)>>firstShift)
	default:
		binary.LittleEndian.PutUint64(output, (splitDigits(value/1e16)|'0'*everyByte)>>firstShift)
		binary.LittleEndian.PutUint64(output[count-16:], splitDigits(value/1e8%1e8)|'0'*everyByte)
	}
	binary.LittleEndian.PutUint64(output[count-8:], splitDigits(value%1e8)|'0'*everyByte)
	return int(count)
}

// getHexText returns the eight hexadecimal digits of value, with the first in the highest byte.
func getHexText(value uint64, hexKind kind) uint64 {
	nibbles := (value&0xffff0000)<<16 | value&0xffff
	nibbles = (nibbles<<8 | nibbles) & 0x00ff00ff00ff00ff
	return convertNibbles((nibbles<<4|nibbles)&(0x0f*everyByte), hexKind)
}

func convertNibbles(nibbles uint64, hexKind kind) uint64 {
	letterDistance := uint64('a' - '0' - 10)
	if hexKind == kindUpperHex {
		letterDistance = 'A' - '0' - 10
	}
	return nibbles + '0'*everyByte + (nibbles+6*everyByte)>>4&everyByte*letterDistance
}

func parseHex(data []byte, position int, digitCount uint, hexKind kind) (value uint64, end int) {
	unusedBits := -digitCount * 8 & 63
	text := bits.ReverseBytes64(loadWord(data, position)) >> unusedBits
	nibbles := (text&(0x0f*everyByte) + text>>6&everyByte*9) & (0x0f * everyByte)
	if end = position + int(digitCount); end > len(data) || (convertNibbles(nibbles, hexKind)^text)<<unusedBits != 0 {
		return 0, noMatch
	}
	value = (nibbles>>4 | nibbles) & 0x00ff00ff00ff00ff
	value = (value>>8 | value) & 0x0000ffff0000ffff
	return (value>>16 | value) & 0xffffffff, end
}

func formatHex(output *window, value uint64, digitCount uint, hexKind kind) int {
	binary.BigEndian.PutUint64(output[:], getHexText(value, hexKind)<<(-digitCount*8&63))
	return int(digitCount)
}
