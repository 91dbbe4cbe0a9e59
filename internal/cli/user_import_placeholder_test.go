package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlaceholdersAndFootersAreNoLogins(t *testing.T) {
	const start = "name,password\ntruck-1,x7Kq2mPz\n"
	for expected, rows := range map[string][]string{
		"line 3 has a placeholder": {"truck-2,#N/A", "truck-2,#REF!", "truck-2,#DIV/0!", "truck-2,#NV", "truck-2,NULL", `truck-2,\N`, "truck-2,nan", "truck-2,-",
			"truck-2,#¡REF!", "truck-2,#¿NOMBRE?", "truck-2,########", "truck-2,#Error", "truck-2,[NULL]", "truck-2,0", "truck-2,FALSE", "truck-2,********", "truck-2,—", "truck-2,System.Security.SecureString"},
		"line 3 looks like a total": {"Gesamt,1", "Total,1 truck", "Exported,2027-01-08", "Stand,08.01.2027 14:30"},
	} {
		for _, row := range rows {
			_, err := readLogins(strings.NewReader(start + row))
			require.ErrorContains(t, err, expected, row)
		}
	}
	for _, row := range []string{"truck-2,#Xq9vT2b", "truck-2,1", "alice,48213977", "truck-2,nullarbor7"} {
		logins, err := readLogins(strings.NewReader(start + row))
		require.NoError(t, err, row)
		require.Len(t, logins, 2)
	}
}
