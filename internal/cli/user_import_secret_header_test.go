package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestLaterRowWithASecretLabelIsAPossibleHeader(t *testing.T) {
	for _, row := range []string{
		"truck,secret", "Ajoneuvo;Salasana", "VIN,API KEY", "vehicle,sharedSecret", "depot,initial_password", "plate,Geheimes Wort*", "car,암호",
		"truck,api-key", "Truck,Password (at least 8 characters)", "Trucks2027,Secret",
	} {
		_, err := readLogins(strings.NewReader("name,password\n" + firstUserRow + row + "\n" + secondUserRow))
		assert.ErrorContains(t, err, "line 3 looks like a header", row)
	}
}

func TestFirstRowWithoutADigitNeedsAHeader(t *testing.T) {
	_, err := readLogins(strings.NewReader("depot,log-in-phrase\nhamburg,correct-horse-battery\n"))
	assert.ErrorContains(t, err, "line 1 may be a header or a user")
}
