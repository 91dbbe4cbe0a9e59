package cli

import (
	"errors"
	"testing"

	"pacelog/internal/api"
	"pacelog/internal/expectedtest"
)

func TestLaterRowWithASecretLabelIsAPossibleHeader(t *testing.T) {
	var err error
	if !isPossibleHeader(api.Login{Name: "truck", Password: "secret"}, false) {
		err = errors.New("the header row truck,secret becomes a login")
	}
	expectedtest.RequireFailure(t, err, "becomes a login")
}
