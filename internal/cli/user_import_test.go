package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"pacelog/internal/api"
)

const firstUserRow, secondUserRow = "truck-1,Zk3vQ9xw\r\n", "truck-2,Hs8cR4tn\r\n"

func TestImportSkipsARepeatedHeader(t *testing.T) {
	for _, header := range []string{"\ufeffname,password\r\n", "Username,Password\n"} {
		logins, err := readLogins(strings.NewReader(header + firstUserRow + header + secondUserRow))
		assert.NoError(t, err, header)
		assert.Equal(t, []api.Login{{Name: "truck-1", Password: "Zk3vQ9xw"}, {Name: "truck-2", Password: "Hs8cR4tn"}}, logins, header)
	}
}

func TestImportRefusesACSVFileWithoutAHeader(t *testing.T) {
	for _, row := range []string{
		"hunter2,alice", "Zk3vQ9xw,truck-1", "truck-3,Zk3vQ9xw", "device,secret", "Benutzer;Passwort", "Column1,Column2", "0,1", "Total,2",
		"Exported,2027-01-08\nname,password",
	} {
		_, err := readLogins(strings.NewReader("\n" + row + "\n" + firstUserRow))
		assert.EqualError(t, err, "line 2 "+errNoHeader.Error(), row)
	}
}

func TestImportRefusesAHeaderWithOtherColumns(t *testing.T) {
	for _, row := range []string{"truck,password", "name,password,depot", "password"} {
		_, err := readLogins(strings.NewReader("name,password\n" + firstUserRow + row + "\n" + secondUserRow))
		assert.ErrorContains(t, err, "line 3 is a header with other columns", row)
	}
}

func TestImportRefusesTheHeaderOfAnotherExport(t *testing.T) {
	for _, row := range []string{"device,secret", "login,pwd", "vin,pass", "truck_id,api_key", "VIN,API KEY", "vehicle,sharedSecret", "Name,Password (at least 8 characters)"} {
		_, err := readLogins(strings.NewReader("name,password\n" + firstUserRow + row + "\n" + secondUserRow))
		assert.ErrorContains(t, err, "line 3 has a placeholder or a column label", row)
	}
}

func TestImportRefusesALaterRowThatMayNotBeAUser(t *testing.T) {
	for _, row := range []string{"Benutzer;Passwort", "Ajoneuvo,Salasana", "0,1", "Total,2"} {
		_, err := readLogins(strings.NewReader("name,password\n" + firstUserRow + row + "\n" + secondUserRow))
		assert.ErrorContains(t, err, "line 3 ", row)
	}
}

func TestImportTakesTheLayoutFromTheHeader(t *testing.T) {
	for _, content := range []string{
		"\ufeff\"Name\",\"Password\"\r\n\"truck-1\",\"a,b;\"\"c\"\r\n,\r\n",
		"password;user\n\"a,b;\"\"c\";truck-1\n",
		"\t\t\n\tname\tpassword\t\n\ttruck-1\t\"a,b;\"\"c\"\t\n",
	} {
		logins, err := readLogins(strings.NewReader(content))
		assert.NoError(t, err, content)
		assert.Equal(t, []api.Login{{Name: "truck-1", Password: `a,b;"c`}}, logins, content)
	}
}

func TestImportAcceptsUsersThatResembleAHeader(t *testing.T) {
	for _, content := range []string{
		"name,password\nalice,correct-horse-battery\nbob,ZkvQxwLmPtRc\n",
		"name,password\nalice,QWKDJFHGNVMCXZLAPSOEIRUTYB\n" + firstUserRow,
		"name,password\ntruck-1,test-password\ntruck-2,passwords\n",
		`{"name":"device","password":"secret"}` + "\nname,password\n" + firstUserRow,
	} {
		logins, err := readLogins(strings.NewReader(content))
		assert.NoError(t, err, content)
		assert.Len(t, logins, 2, content)
	}
}
