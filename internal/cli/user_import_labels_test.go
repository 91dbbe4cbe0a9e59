package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestImportRefusesALaterHeaderInAnyWords(t *testing.T) {
	for _, row := range []string{
		"Column1,Column2", "field_0,field_1", "login,passwd", "account,passphrase", "Benutzer,Passwort", "id,credential", "utilisateur,mot de passe",
		"usuario,clave", "uzytkownik,hasło", "ID,パスワード", "deviceId,deviceSecret", "string,string", "KENNUNG,GEHEIMNIS",
		"device_id,authentication_token", "DEVICE_ID,PROVISIONING_SECRET", "device_id,password_v2", "deviceId,passwordPlain", "Username,Password [Required]", "0,1",
	} {
		for _, rest := range []string{secondUserRow, ""} {
			_, err := readLogins(strings.NewReader("name,password\n" + firstUserRow + row + "\n" + rest))
			assert.ErrorContains(t, err, "line 3 looks like a header", row)
		}
	}
	_, err := readLogins(strings.NewReader("name,password\nalice,wonderland\nBenutzer,Kennwort\nbob,builder\n"))
	assert.ErrorContains(t, err, "line 3 looks like a header")
}

func TestImportAcceptsPasswordsThatAreWordsLikeTheOthers(t *testing.T) {
	generated := "name,password\nalice,qwkdjfhgnv\n"
	for index := range 30 {
		generated += fmt.Sprintf("user-%d,Zk3vQ9xw%02d\n", index, index)
	}
	for _, content := range []string{generated, "name,password\nalice,wonderland\nbob,builder\ncarol,x7Kq2mPz\n", "name,password\nuser1,pass1\nuser2,pass2\n",
		"name,password\nbilling,billing-password\ntruck-1,truck-password\n"} {
		logins, err := readLogins(strings.NewReader(content))
		assert.NoError(t, err, content)
		assert.Len(t, logins, strings.Count(content, "\n")-1)
	}
}
