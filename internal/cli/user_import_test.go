package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"pacelog/internal/api"
)

const firstUserRow, secondUserRow = "truck-1,Zk3vQ9xw\r\n", "truck-2,Hs8cR4tn\r\n"

func TestImportSkipsARepeatedHeader(t *testing.T) {
	for _, header := range []string{"\ufeffname,password\r\n", "Username;Password\n", `{"name":"name","password":"password"}` + "\n"} {
		logins, err := readLogins(strings.NewReader(header + firstUserRow + header + secondUserRow))
		assert.NoError(t, err, header)
		assert.Equal(t, []api.Login{{Name: "truck-1", Password: "Zk3vQ9xw"}, {Name: "truck-2", Password: "Hs8cR4tn"}}, logins, header)
	}
}

func TestImportRefusesARowThatMayNotBeAUser(t *testing.T) {
	for _, row := range []string{
		"device,secret", "login,pwd", "truck_id,api_key", "Benutzer;Passwort", "password,name", "Name,Password (at least 8 characters)",
		"Column1,Column2", "0,1", "truck,password", "Total,2",
	} {
		_, err := readLogins(strings.NewReader(row + "\n" + firstUserRow))
		assert.ErrorContains(t, err, "line 1 looks like a", row)
		_, err = readLogins(strings.NewReader("name,password\n" + firstUserRow + row + "\n" + secondUserRow))
		assert.ErrorContains(t, err, "line 3 looks like a", row)
	}
	for content, message := range map[string]string{
		"\nAjoneuvo,Salasana\n" + firstUserRow:                "line 2 looks like a header",
		"Exported,2027-01-08\nname,password\n" + firstUserRow: "line 1 may be a title",
	} {
		_, err := readLogins(strings.NewReader(content))
		assert.ErrorContains(t, err, message)
	}
}

func TestImportAcceptsUsersThatResembleAHeader(t *testing.T) {
	for _, content := range []string{
		"name,password\nalice,correct-horse-battery\nbob,ZkvQxwLmPtRc\n",
		"name,password\nalice,QWKDJFHGNVMCXZLAPSOEIRUTYB\n" + firstUserRow,
		"truck-1,test-password\ntruck-2,password\n",
		`{"name":"device","password":"secret"}` + "\n" + firstUserRow,
	} {
		logins, err := readLogins(strings.NewReader(content))
		assert.NoError(t, err, content)
		assert.Len(t, logins, 2, content)
	}
}
