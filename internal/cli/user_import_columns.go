package cli

import (
	"strings"
	"unicode"

	"pacelog/internal/api"
	"pacelog/internal/controller"
)

// User names are listed and logged, so a password in the column of the names is disclosed.

const (
	// A generated password has at least minGeneratedLength characters and minClassChangeCount changes of character class.
	minGeneratedLength  = 8
	minClassChangeCount = 3
	// minNamePrefixLength is the length of a common prefix that indicates the names of a fleet.
	minNamePrefixLength = 3
	// One row in rowsPerIrregularName may have a repeated or invalid name.
	rowsPerIrregularName = 10
)

// mayHaveSwappedColumns reports whether the rows of a file without a header are more plausible as password,name.
func mayHaveSwappedColumns(rows []api.Login) bool {
	var generatedNameCount, generatedPasswordCount, irregularCount, lengthDifference int
	seenPasswords := map[string]bool{}
	for _, row := range rows {
		if seenPasswords[row.Password] || controller.ValidateUserName(row.Password) != nil {
			irregularCount++
		}
		seenPasswords[row.Password] = true
		lengthDifference += len(row.Name) - len(row.Password)
		if isLikelyGenerated(row.Name) {
			generatedNameCount++
		}
		if isLikelyGenerated(row.Password) {
			generatedPasswordCount++
		}
	}
	if irregularCount > len(rows)/rowsPerIrregularName || hasCommonPrefix(rows, func(row api.Login) string { return row.Name }) {
		return false
	}
	hasFleetNames := hasCommonPrefix(rows, func(row api.Login) string { return row.Password })
	// Names such as VINs all look generated, and some random passwords do not.
	return generatedNameCount > 2*generatedPasswordCount || hasFleetNames && (generatedNameCount > 0 || lengthDifference > 0)
}

func hasCommonPrefix(rows []api.Login, getField func(api.Login) string) bool {
	if len(rows) < 2 || len(getField(rows[0])) < minNamePrefixLength {
		return false
	}
	prefix := getField(rows[0])[:minNamePrefixLength]
	for _, row := range rows {
		if !strings.HasPrefix(getField(row), prefix) {
			return false
		}
	}
	return true
}

// isLikelyGenerated counts no change at a separator or after a capital, which are common in names.
func isLikelyGenerated(text string) bool {
	var changeCount int
	var previous rune
	for _, current := range text {
		if unicode.IsDigit(previous) && unicode.IsLetter(current) || unicode.IsLetter(previous) && unicode.IsDigit(current) ||
			unicode.IsLower(previous) && unicode.IsUpper(current) {
			changeCount++
		}
		previous = current
	}
	return len(text) >= minGeneratedLength && changeCount >= minClassChangeCount
}
