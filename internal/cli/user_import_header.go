package cli

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"pacelog/internal/api"
)

// A row that is not a user would become a login that anyone can guess, and a CSV file does not mark such rows.

const (
	digits         = "0123456789"
	passwordLabels = `pass ?words?|passwd|passphrase|passwort|kennwort|mot de passe|contraseña|senha|wachtwoord|lösenord|hasło|пароль|密码|パスワード`
	labelWord      = `((\p{Lu}?\p{Ll}{2,}){1,3}|\p{Lu}+|[\p{Lo}\p{Lm}\p{M}]+)`
	// maxLabelLength, in characters, is below the length of a generated password.
	maxLabelLength = 24
)

var (
	nameLabelPattern = regexp.MustCompile(
		`(?i)^(\D*(name|[ _.-]id)|(user|login|account|device|client|principal|identity|serial|e-?mail|benutzer|utilisateur|usuario|nom|nombre)(s|id)?|u?id)$`)
	passwordLabelPattern = regexp.MustCompile(`(?i)^(` + passwordLabels + `)$`)
	// wordsPattern matches a label in any language. A hyphen indicates a passphrase instead.
	wordsPattern = regexp.MustCompile(`^\(?` + labelWord + `([ _./(]+` + labelWord + `)*[ .)*:]*$`)
	// explicitLabelPattern is evidence even in a row with digits.
	explicitLabelPattern = regexp.MustCompile(`(?i)^(((api|access|auth|client|secret|shared)[ _-]?)?(secret|token|key)|pass|pwd?|passcode|pin|credentials?|(` +
		passwordLabels + `|secret|token|key|pin) ?\(.*\))$`)
	// secretLabelPattern also matches weak passwords, so it is evidence only beside a name label.
	secretLabelPattern  = regexp.MustCompile(`(?i)^\D*(` + passwordLabels + `|pass|pwd?|secret|token|key|pin|code|credentials?)([ _*:(].*)?$`)
	totalLabelPattern   = regexp.MustCompile(`(?i)^((sub)?totals?|sum|count|rows)$`)
	leadingCountPattern = regexp.MustCompile(`^(\d+([.,' ]\d{3})*)( \D*)?$`)
	datePattern         = regexp.MustCompile(`^(\d{4}-\d\d-\d\d|\d\d?[./]\d\d?[./]\d{4})([ T]\d\d?:\d\d.*)?$`)
	// placeholderPattern matches what spreadsheets, databases and scripts write for a missing value.
	placeholderPattern = regexp.MustCompile(
		`^(#[¡¿]?\p{Lu}[\p{Lu}/0_ ]*[!?]?|Err:\d+|\\N|0|[^\pL\pN]{1,3}|[#*•]+|System\.[\w.]+|` +
			`(?i:[(<\[]?(null|nil|none|nan|na|n/a|undefined|tbd|true|false|#error)[)>\]]?))$`)
)

func isStandardHeader(row api.Login) bool {
	return strings.EqualFold(row.Password, "password") && slices.Contains([]string{"name", "user", "username"}, strings.ToLower(row.Name))
}

// isPossibleHeader needs less evidence for the first row of a file without a header.
func isPossibleHeader(row api.Login, isFirstRow bool) bool {
	switch {
	case passwordLabelPattern.MatchString(row.Name), hasNumberedColumns(row):
		return true
	case nameLabelPattern.MatchString(row.Name) && passwordLabelPattern.MatchString(strings.TrimRight(row.Password, digits)):
		return true
	case explicitLabelPattern.MatchString(row.Password):
		return true
	case !hasDigit(row) && utf8.RuneCountInString(row.Password) <= maxLabelLength && wordsPattern.MatchString(row.Password):
		return true
	case passwordLabelPattern.MatchString(row.Password):
		return isFirstRow || !hasDigit(row)
	}
	return nameLabelPattern.MatchString(row.Name) && (secretLabelPattern.MatchString(row.Password) || isFirstRow && !hasDigit(row))
}

// hasNumberedColumns recognizes generated headers, such as Column1,Column2 and 0,1.
func hasNumberedColumns(row api.Login) bool {
	prefix := strings.TrimRight(row.Name, digits)
	return row == api.Login{Name: prefix + "0", Password: prefix + "1"} || row == api.Login{Name: prefix + "1", Password: prefix + "2"}
}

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

func hasDigit(row api.Login) bool {
	return strings.ContainsAny(row.Name, digits) || strings.ContainsAny(row.Password, digits)
}
