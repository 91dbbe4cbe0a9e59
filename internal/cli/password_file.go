package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"unicode/utf8"
)

// readPasswordFile returns the first line that is not blank.
func readPasswordFile(path string) (password string, hasMoreLines bool, err error) {
	file, err := os.Open(path)
	if err != nil {
		return "", false, err
	}
	defer file.Close()
	lines := newLineReader(file)
	line, err := lines.readLine()
	if err != nil {
		return "", false, fmt.Errorf("%s holds no password: %w", path, err)
	}
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() { // a terminal or a pipe may stay open
		_, err = lines.readLine()
		hasMoreLines = err != io.EOF
	}
	return string(line), hasMoreLines, nil
}

// readNewPasswordFile refuses an ambiguous file, because no login checks the result.
func readNewPasswordFile(path string) (string, error) {
	password, hasMoreLines, err := readPasswordFile(path)
	switch {
	case hasMoreLines:
		return "", fmt.Errorf("%s has more than one line; it must hold only the password", path)
	case !utf8.ValidString(password):
		return "", fmt.Errorf("%s %w", path, errNotUTF8)
	case password != strings.TrimSpace(password):
		return "", fmt.Errorf("%s has spaces around the password; remove them, or use 'pacelog user import' with JSON Lines if they belong to it", path)
	}
	return password, err
}
