package cli

import (
	"regexp"
	"strconv"
	"strings"

	"pacelog/internal/api"
)

// A spreadsheet's missing value or footer would become a login that anyone can guess.

const digits = "0123456789"

var (
	totalLabelPattern   = regexp.MustCompile(`(?i)^((sub)?totals?|sum|count|rows)$`)
	leadingCountPattern = regexp.MustCompile(`^(\d+([.,' ]\d{3})*)( \D*)?$`)
	datePattern         = regexp.MustCompile(`^(\d{4}-\d\d-\d\d|\d\d?[./]\d\d?[./]\d{4})([ T]\d\d?:\d\d.*)?$`)
	// placeholderPattern matches what spreadsheets, databases and scripts write for a missing value, and the label of a
	// secret's column, which the header of a concatenated file has.
	placeholderPattern = regexp.MustCompile(
		`^(#[¡¿]?\p{Lu}[\p{Lu}/0_ ]*[!?]?|Err:\d+|\\N|0|[^\pL\pN]{1,3}|[#*•]+|System\.[\w.]+|` +
			`(?i:[(<\[]?(null|nil|none|nan|na|n/a|undefined|tbd|true|false|#error)[)>\]]?)|` +
			`(?i:((api|access|auth|client|shared)[ _-]?)?(secret|token|key)|pass|pwd?|pin|password ?\(.*\)))$`)
)

// isTotalRow recognizes a footer in any language by its date, or by its count of the userCount rows above it.
func isTotalRow(row api.Login, userCount int) bool {
	count := leadingCountPattern.FindStringSubmatch(row.Password)
	switch {
	case totalLabelPattern.MatchString(row.Name):
		return count != nil || strings.Trim(row.Password, digits+"., ") == ""
	case userCount == 0 || strings.ContainsAny(row.Name, digits):
		return false
	}
	separators := strings.NewReplacer(".", "", ",", "", "'", "", " ", "")
	return datePattern.MatchString(row.Password) || count != nil && separators.Replace(count[1]) == strconv.Itoa(userCount)
}
