package cli

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"pacelog/internal/api"
	"pacelog/internal/controller"
)

// readLogins reads an import file. Its errors quote nothing that could be a password.
func readLogins(input io.Reader) ([]api.Login, error) {
	var logins, csvLogins []api.Login
	nameLines := map[string]int{}
	var hasHeader, isFirstRowAmbiguous bool
	for lines := newLineReader(input); ; {
		line, err := lines.readLine()
		if err == io.EOF && len(logins) == 0 {
			return nil, errors.New("the file lists no user")
		} else if err == io.EOF && isFirstRowAmbiguous && len(logins) > 1 {
			return nil, fmt.Errorf("line %d may be a header or a user; replace a header with name,password, or add that line above a user", nameLines[logins[0].Name])
		} else if err == io.EOF && !hasHeader && mayHaveSwappedColumns(csvLogins) {
			return nil, errors.New("the first column may hold the passwords; put the names first, and start the file with name,password")
		} else if err == io.EOF {
			return logins, nil
		}
		var login api.Login
		if err == nil {
			login, err = parseLogin(line)
		}
		isCSV, isFirstRow := !isJSONObject(line), len(logins) == 0 && !hasHeader
		switch {
		case err != nil:
		case login == api.Login{}:
			continue
		case isStandardHeader(login) && !hasHeader && !isFirstRow:
			err = fmt.Errorf("is the first header, so line %d may be a title; remove a title, or start the file with name,password", nameLines[logins[0].Name])
		case isStandardHeader(login):
			hasHeader = true
			continue
		case isCSV && isPossibleHeader(login, isFirstRow):
			err = errors.New("looks like a header, which must be name,password; give a user with these values as JSON Lines")
		case isCSV && placeholderPattern.MatchString(login.Password):
			err = errors.New("has a placeholder for a missing value instead of a password")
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
		if isFirstRow { // A header in any language differs from most users in that it has no digit.
			isFirstRowAmbiguous = isCSV && !hasDigit(login)
		}
		nameLines[login.Name] = lines.lineNumber
		if logins = append(logins, login); isCSV && !hasHeader {
			csvLogins = append(csvLogins, login)
		}
	}
}

func isJSONObject(line []byte) bool { return bytes.HasPrefix(bytes.TrimSpace(line), []byte("{")) }

// parseLogin returns the zero Login for a spreadsheet's empty row.
func parseLogin(line []byte) (login api.Login, err error) {
	if !utf8.Valid(line) {
		return login, errNotUTF8
	}
	if isJSONObject(line) {
		if json.Unmarshal(line, &login) != nil || login.Name == "" {
			return login, errors.New(`is not a JSON object with the strings "name" and "password"`)
		}
		return login, nil
	}
	// A name contains no delimiter, so the first one on the line is the file's.
	reader := csv.NewReader(bytes.NewReader(line))
	if index := bytes.IndexAny(line, ",;\t"); index >= 0 {
		reader.Comma = rune(line[index])
	}
	fields, err := reader.Read()
	if err != nil || len(fields) < 2 || strings.Join(fields[2:], "") != "" {
		return login, errors.New("does not have exactly two CSV fields, name and password")
	}
	if fields[1] != strings.TrimSpace(fields[1]) {
		return login, errors.New("has spaces around the password; remove them, or use JSON Lines if they belong to it")
	}
	return api.Login{Name: strings.TrimSpace(fields[0]), Password: fields[1]}, nil
}
