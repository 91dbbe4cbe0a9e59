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
	// compoundPattern matches a name such as deviceId.
	compoundPattern = regexp.MustCompile(`^\pL[\pL._-]*$`)
	// secretLabelPattern matches the usual labels of a password's column, also as the end of a compound.
	secretLabelPattern = regexp.MustCompile(`(?i)^[\pL ._-]*(passw(or)?d|passwort|kennwort|passphrase|passcode|credentials?|wachtwoord|contraseña|mot de passe)s?[:*]?$`)
	// camelCaseLabelPattern matches a label such as clientSecret.
	camelCaseLabelPattern = regexp.MustCompile(`^\p{Lu}*\p{Ll}*(\p{Lu}\p{Ll}+)?(Secret|Token|Key|Pass|Pwd|Pin|Code|Hash|Value)$`)
	// numberedLabelPattern matches the labels that tools generate, such as Column1 or _c0.
	numberedLabelPattern = regexp.MustCompile(`^([\pL _.-]{1,20})([012])$`)
)

// isHeaderRow reports a row that has labels whatever the other rows are: Column1,Column2, or a label of a password.
func isHeaderRow(row api.Login) bool {
	first, second := numberedLabelPattern.FindStringSubmatch(row.Name), numberedLabelPattern.FindStringSubmatch(row.Password)
	if first != nil && second != nil {
		return first[1] == second[1] && first[2] != second[2]
	}
	return compoundPattern.MatchString(row.Name) && (secretLabelPattern.MatchString(row.Password) || camelCaseLabelPattern.MatchString(row.Password))
}

// labelSurvey finds a header by its form: it has only words, unlike the rows around it.
type labelSurvey struct {
	wordRows []wordRow
	// otherCountByLength counts the other rows by the length of their password.
	otherCountByLength map[int]int
	otherCount         int
}

type wordRow struct{ lineNumber, passwordBytes int }

func (s *labelSurvey) addRow(lineNumber int, row api.Login) {
	const maxLabelLength = 18 // a longer run of words is a passphrase
	if !strings.ContainsAny(row.Name, digits+"@") && utf8.RuneCountInString(row.Password) <= maxLabelLength && wordsPattern.MatchString(row.Password) {
		s.wordRows = append(s.wordRows, wordRow{lineNumber, len(row.Password)})
		return
	}
	if s.otherCountByLength == nil {
		s.otherCountByLength = map[int]int{}
	}
	s.otherCountByLength[len(row.Password)]++
	s.otherCount++
}

// checkRows follows the last row. If most rows have only words, those are the file's passwords. A random password can
// be all letters too, but only in a long file, and it then has the length of the others.
func (s *labelSurvey) checkRows() error {
	const minGeneratedCount = 20
	if len(s.wordRows) > s.otherCount {
		return nil
	}
	for _, row := range s.wordRows {
		if equalCount := s.otherCountByLength[row.passwordBytes]; equalCount < minGeneratedCount || 2*equalCount < s.otherCount {
			return fmt.Errorf("line %d %w", row.lineNumber, errHeaderRow)
		}
	}
	return nil
}
