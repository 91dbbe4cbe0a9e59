package cli

import (
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"pacelog/internal/api"
)

// Concatenated files have further headers, in any language. One that became a user would have a password that anyone can guess.

var (
	// wordsPattern matches up to four words, each in lower case, upper case or capitalized.
	wordsPattern = regexp.MustCompile(`^(\p{Lu}?[\p{Ll}\p{Lo}\p{Lm}\pM]{1,20}|\p{Lu}{1,20})([ ._'-]+(\p{Lu}?[\p{Ll}\p{Lo}\p{Lm}\pM]{1,20}|\p{Lu}{1,20})){0,3}[:*]?$`)
	// passwordLabelPattern matches a label that nobody has as a password.
	passwordLabelPattern = regexp.MustCompile(`(?i)^(passw(or)?d|passwort|kennwort|passphrase|passcode|credential|wachtwoord|contraseña|mot de passe)s?[:*]?$`)
	// nameWordPattern and secretWordPattern match a word of a compound label, such as device_id or clientSecret, after splitWords.
	nameWordPattern     = regexp.MustCompile(`(?i)\b(id|uid|vin|serial|(user|benutzer)?name|user|login|account|device|client|principal|benutzer|e ?mail)\b`)
	secretWordPattern   = regexp.MustCompile(`(?i)(passw(or)?[dt]|kennwort|passphrase|credential|secret|token)|\b((api)?key|pass|pwd?|pin|code|hash|value)\b`)
	wordBoundaryPattern = regexp.MustCompile(`(\p{Ll})(\p{Lu})`)
	// numberedLabelPattern matches the labels that tools generate, such as Column1, _c0 or 0.
	numberedLabelPattern = regexp.MustCompile(`^([\pL _.-]{0,20})([012])$`)
)

func splitWords(label string) string {
	return strings.ReplaceAll(wordBoundaryPattern.ReplaceAllString(label, "$1 $2"), "_", " ")
}

func mayBeNameLabel(name string) bool { return !strings.ContainsAny(name, digits+"@") }

// isHeaderRow reports a row that has labels whatever the other rows are, such as Column1,Column2 or device_id,device_token.
func isHeaderRow(row api.Login) bool {
	first, second := numberedLabelPattern.FindStringSubmatch(row.Name), numberedLabelPattern.FindStringSubmatch(row.Password)
	if first != nil && second != nil {
		return first[1] == second[1] && first[2] != second[2]
	}
	return mayBeNameLabel(row.Name) && (passwordLabelPattern.MatchString(row.Password) || hasSecretLabel(row.Password) && nameWordPattern.MatchString(splitWords(row.Name)))
}

// hasSecretLabel allows one digit, as in password_v2. A password that contains such a word usually has more.
func hasSecretLabel(password string) bool {
	return strings.IndexAny(password, digits) == strings.LastIndexAny(password, digits) && secretWordPattern.MatchString(splitWords(password))
}

// labelSurvey finds a header by its form: it has only words, unlike the rows around it.
type labelSurvey struct {
	candidates []labelCandidate
	// wordCount counts the passwords that are words, and otherCountByLength the others.
	wordCount, otherCount int
	otherCountByLength    map[int]int
}

type labelCandidate struct {
	lineNumber int
	// letterCount is 0 unless the password has only letters, as a random one can.
	letterCount int
}

func (s *labelSurvey) addRow(lineNumber int, row api.Login) {
	const maxLabelLength = 18 // a longer run of words is a passphrase
	if utf8.RuneCountInString(row.Password) > maxLabelLength || !wordsPattern.MatchString(row.Password) {
		if s.otherCountByLength == nil {
			s.otherCountByLength = map[int]int{}
		}
		s.otherCountByLength[len(row.Password)]++
		s.otherCount++
		return
	}
	if s.wordCount++; mayBeNameLabel(row.Name) {
		candidate := labelCandidate{lineNumber: lineNumber}
		if !strings.ContainsAny(row.Password, " ._'-:*") {
			candidate.letterCount = len(row.Password)
		}
		s.candidates = append(s.candidates, candidate)
	}
}

// checkRows follows the last row. If most passwords are words, those are the file's passwords. A random password can
// be all letters too, but only in a long file, and it then has the length of the others.
func (s *labelSurvey) checkRows() error {
	const minGeneratedCount = 20
	if s.wordCount > s.otherCount {
		return nil
	}
	for _, row := range s.candidates {
		if equalCount := s.otherCountByLength[row.letterCount]; equalCount < minGeneratedCount || 2*equalCount < s.otherCount {
			return fmt.Errorf("line %d %w", row.lineNumber, errHeaderRow)
		}
	}
	return nil
}
