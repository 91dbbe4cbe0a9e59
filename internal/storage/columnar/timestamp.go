package columnar

import "encoding/binary"

// A timestamp is a decimal number of seconds in a calendar whose months all have 31 days, which is reversible for
// invalid dates too. With yearCount years, nanoseconds fit in 63 bits.
const (
	dateBytes         = len("2006-01-02")
	timestampBytes    = len("2006-01-02T15:04:05")
	maxZoneBytes      = len(" +00:00")
	firstYear         = 1970
	yearCount         = 256
	maxTimestampScale = 9
	secondsPerDay     = 24 * 60 * 60

	// The words for "00-00-00" and "00:00:00".
	zeroDate = 0x30302d30302d3030
	zeroTime = 0x30303a30303a3030
)

func mayBeTimestamp(data []byte, position int) bool {
	return position+timestampBytes <= len(data) && data[position+4] == '-' && data[position+13] == ':'
}

// isTimestampDocument reports whether the remainder of data is a timestamp and at most a time zone.
func isTimestampDocument(data []byte, position int) bool {
	if !mayBeTimestamp(data, position) {
		return false
	}
	_, _, end := parseTimestamp(data, position, data[position+dateBytes])
	return end != noMatch && len(data)-end <= maxZoneBytes
}

// parseTriple returns the three numbers of a word that has the separators of zero.
func parseTriple(word, zero uint64) (first, second, third uint64, isValid bool) {
	digits := word ^ zero
	pairs := digits*10 + digits>>8
	return pairs & 0xff, pairs >> 24 & 0xff, pairs >> 48 & 0xff, findNonDigits(digits)|digits&0x0000ff0000ff0000 == 0
}

func formatTriple(first, second, third, zero uint64) uint64 {
	pairs := first | second<<24 | third<<48
	tens := pairs * 103 >> 10 & 0x000f00000f00000f
	return zero | tens | (pairs-10*tens)<<8
}

// parseTimestamp returns the seconds times 10^scale of an ISO 8601 date and time, without its time zone.
func parseTimestamp(data []byte, position int, separator byte) (value uint64, scale uint8, end int) {
	if end = position + timestampBytes; end > len(data) {
		return 0, 0, noMatch
	}
	text := data[position:end]
	year, month, day, isDate := parseTriple(binary.LittleEndian.Uint64(text[2:]), zeroDate)
	hour, minute, second, isTime := parseTriple(binary.LittleEndian.Uint64(text[dateBytes+1:]), zeroTime)
	year += uint64(text[0]-'0')*1000 + uint64(text[1]-'0')*100 - firstYear
	if !isDate || !isTime || !isDigit(text[1]) || text[dateBytes] != separator || separator != 'T' && separator != ' ' ||
		year >= yearCount || month-1 >= 12 || day-1 >= 31 || hour >= 24 || minute >= 60 || second >= 60 {
		return 0, 0, noMatch
	}
	value = ((year*12+month-1)*31+day-1)*secondsPerDay + (hour*60+minute)*60 + second
	if start := end + 1; start < len(data) && data[end] == '.' && isDigit(data[start]) {
		if value, end = parseDigits(data, start, value); end-start > maxTimestampScale {
			return 0, 0, noMatch
		}
		scale = uint8(end - start)
	}
	return value, scale, end
}

func formatTimestamp(output *window, value uint64, separator byte, scale, minScale uint) int {
	seconds, fraction := value/powersOfTen[scale], value%powersOfTen[scale]
	days, second := seconds/secondsPerDay, seconds%secondsPerDay
	year := days/(12*31) + firstYear
	output[0], output[1], output[dateBytes] = '0'+byte(year/1000), '0'+byte(year/100%10), separator
	binary.LittleEndian.PutUint64(output[2:], formatTriple(year%100, days/31%12+1, days%31+1, zeroDate))
	binary.LittleEndian.PutUint64(output[dateBytes+1:], formatTriple(second/3600, second/60%60, second%60, zeroTime))
	if scale == 0 {
		return timestampBytes
	}
	return timestampBytes + formatFraction(output[timestampBytes:], fraction, scale, minScale)
}
