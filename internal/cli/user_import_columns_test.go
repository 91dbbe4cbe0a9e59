package cli

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
)

func TestImportRefusesPasswordsInTheFirstColumn(t *testing.T) {
	for _, content := range []string{
		"Zk3vQ9xw,truck-1\n",
		"Zk3vQ9xw,alice\nHs8cR4tn,bob\n",
		"9f86d081884c7d65,WDB9634031L123456\n2c26b46b68ffc68f,WDB9634031L123457\n",
		"correct-horse-battery,truck-1\nstaple-orange-window,truck-2\n",
	} {
		_, err := readLogins(strings.NewReader(content))
		require.EqualError(t, err, "the first column may hold the passwords; put the names first, and start the file with name,password", content)
		_, err = readLogins(strings.NewReader("name,password\n" + content))
		require.NoError(t, err, content)
	}
	for _, content := range []string{
		"alice,Zk3vQ9xw\nbob,Hs8cR4tn\n",
		"WDB9634031L123456,48213977\nWDB9634031L123457,90417725\n",
		"9f86d081884c7d65,Zk3vQ9xw\n2c26b46b68ffc68f,Hs8cR4tn\n",
		"alice,secret-1\nbob,secret-2\n",
		`{"name":"Zk3vQ9xw","password":"truck-1"}`,
	} {
		_, err := readLogins(strings.NewReader(content))
		require.NoError(t, err, content)
	}
}

func TestImportComparesColumnsByAClearMajority(t *testing.T) {
	_, err := readLogins(strings.NewReader("WDB9634031L1,Zk3vQ9xw\nYV2RT40A8LB2,Hs8cR4tn\nXLR4TE300G3,qwhzkfXB7\n"))
	require.NoError(t, err)

	var swapped strings.Builder
	for index := range rowsPerIrregularName {
		fmt.Fprintf(&swapped, "%dZk3vQ9xw,truck-%d\n", index, max(index, 1))
	}
	_, err = readLogins(strings.NewReader(swapped.String()))
	require.ErrorContains(t, err, "the first column may hold the passwords")
}

func TestImportRefusesSwappedColumnsThatLookAlike(t *testing.T) {
	var disclosure error
	if _, err := readLogins(strings.NewReader("hunter2,alice\nsunshine7,bob\n")); err == nil {
		disclosure = errors.New("the passwords became user names")
	}
	expectedtest.RequireFailure(t, disclosure, "became user names")
}
