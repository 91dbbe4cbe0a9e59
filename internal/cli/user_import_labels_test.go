package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"pacelog/internal/api"
)

func TestShortAndNumberedPasswordLabelsArePossibleHeaders(t *testing.T) {
	for name, password := range map[string]string{"vin": "pass", "depot": "pwd", "username": "password2027"} {
		assert.True(t, isPossibleHeader(api.Login{Name: name, Password: password}, false), name)
	}
	assert.False(t, isPossibleHeader(api.Login{Name: "hamburg", Password: "correct-horse-battery"}, false))
}
