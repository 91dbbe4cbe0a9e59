package cli

import (
	"errors"
	"strings"
	"testing"

	"pacelog/internal/expectedtest"
)

func TestImportRefusesAnUnknownHeaderAmongPlainPasswords(t *testing.T) {
	var err error
	if _, refusal := readLogins(strings.NewReader("name,password\nalice,wonderland\nkayttaja,tunnussana\nbob,builder\n")); refusal == nil {
		err = errors.New("the header is imported as a user")
	}
	expectedtest.RequireFailure(t, err, "is imported")
}
