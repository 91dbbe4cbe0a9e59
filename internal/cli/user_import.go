package cli

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"pacelog/internal/api"
	"pacelog/internal/controller"
)

var errNoHeader = errors.New("is not the header name,password, which a CSV file must start with")

var errHeaderRow = errors.New(`looks like a header, because it has only labels or words; remove it, or give a user with these values as a line {"name":"...","password":"..."}`)

// readLogins reads an import file. Its errors quote nothing that could be a password.
func readLogins(input io.Reader) ([]api.Login, error) {
	var logins []api.Login
	var header csvHeader
	var survey labelSurvey
	nameLines := map[string]int{}
	for lines := newLineReader(input); ; {
		line, err := lines.readLine()
		if err == io.EOF && len(logins) == 0 {
			return nil, errors.New("the file lists no user")
		} else if err == io.EOF {
			if err := survey.checkRows(); err != nil {
				return nil, err
			}
			return logins, nil
		}
		var login api.Login
		isCSV := !bytes.HasPrefix(bytes.TrimSpace(line), []byte("{"))
		switch {
		case err != nil:
		case !utf8.Valid(line):
			err = errNotUTF8
		case isCSV:
			login, err = header.parseRow(string(line))
		case json.Unmarshal(line, &login) != nil || login.Name == "":
			err = errors.New(`is not a JSON object with the strings "name" and "password"`)
		}
		switch {
		case err != nil:
		case login == api.Login{}:
			continue
		case isCSV && placeholderPattern.MatchString(login.Password):
			err = errors.New("has a placeholder or a column label instead of a password")
		case isCSV && isHeaderRow(login):
			err = errHeaderRow
		case isCSV && isTotalRow(login, len(logins)):
			err = errors.New("looks like a total; remove it, or give a user with these values as JSON Lines")
		case controller.ValidateUserName(login.Name) != nil:
			err = errors.New("has an invalid name: expected 1 to 128 ASCII letters, digits or any of . _ @ + -")
		case controller.ValidateLogin(login.Name, login.Password) != nil:
			err = fmt.Errorf("needs a password of 1 to %d bytes", controller.MaxPasswordBytes)
		case nameLines[login.Name] != 0:
			err = fmt.Errorf("repeats the user of line %d", nameLines[login.Name])
		case len(logins) == controller.MaxUsers:
			err = fmt.Errorf("is past the limit of %d users", controller.MaxUsers)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d %w", lines.lineNumber, err)
		}
		if isCSV {
			survey.addRow(lines.lineNumber, login)
		}
		nameLines[login.Name] = lines.lineNumber
		logins = append(logins, login)
	}
}

// csvHeader is the layout that the latest header gave. It is zero before the first.
type csvHeader struct {
	delimiter                rune
	nameIndex, passwordIndex int
}

// parseRow returns the zero Login for an empty row, and for a header, which replaces h: concatenated files have several.
func (h *csvHeader) parseRow(line string) (api.Login, error) {
	if strings.Trim(line, ",;\t\" ") == "" {
		return api.Login{}, nil
	}
	for _, delimiter := range ",;\t" {
		labels := splitFields(strings.ToLower(line), delimiter)
		findLabel := func(names ...string) int {
			return slices.IndexFunc(labels, func(label string) bool { return slices.Contains(names, strings.TrimSpace(label)) })
		}
		switch header := (csvHeader{delimiter, findLabel("name", "user", "username"), findLabel("password")}); {
		case header.matchesFields(labels):
			*h = header
			return api.Login{}, nil
		case header.passwordIndex >= 0:
			return api.Login{}, errors.New("is a header with other columns than name,password")
		}
	}
	if h.delimiter == 0 {
		return api.Login{}, errNoHeader
	}
	fields := splitFields(line, h.delimiter)
	if !h.matchesFields(fields) {
		return api.Login{}, fmt.Errorf("does not have exactly two CSV fields, name and password, separated by %q", h.delimiter)
	}
	login := api.Login{Name: strings.TrimSpace(fields[h.nameIndex]), Password: fields[h.passwordIndex]}
	if login.Password != strings.TrimSpace(login.Password) {
		return api.Login{}, errors.New("has spaces around the password; remove them, or use JSON Lines if they belong to it")
	}
	return login, nil
}

// matchesFields reports whether fields has both columns, and no value in any other.
func (h *csvHeader) matchesFields(fields []string) bool {
	return min(h.nameIndex, h.passwordIndex) >= 0 && max(h.nameIndex, h.passwordIndex) < len(fields) &&
		len(strings.Join(fields, "")) == len(fields[h.nameIndex])+len(fields[h.passwordIndex])
}

// splitFields returns nil for invalid quoting.
func splitFields(line string, delimiter rune) []string {
	reader := csv.NewReader(strings.NewReader(line))
	reader.Comma = delimiter
	fields, err := reader.Read()
	if err != nil {
		return nil
	}
	return fields
}
