package controller

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runOnConnection runs command as the node that has received it on connection does.
func (c *versionedCatalog) runOnConnection(connection *ConnectionVersion, command Command) (hasRun bool) {
	expected := c.getCurrentVersion()
	if connection.CheckCommand(c.Catalog, expected, &command) != nil {
		return false
	}
	c.runCommand(command)
	connection.RecordCommand(&command, expected, c.endOffset)
	return true
}

func TestConnectionCannotUndoARevocationOfAnother(t *testing.T) {
	t.Parallel()
	grant, denial := ACL{User: "clerk", Right: Consume}, ACL{User: "clerk", Right: Consume, IsDenied: true}
	commands := map[string]Command{
		"grant":                  {ChangeACLs: &ChangeACLs{ACLs: []ACL{grant}}},
		"repeated grant":         {AddACL: &ACL{User: "clerk", Right: Produce}},
		"absent removal":         {RemoveACL: &grant},
		"filter":                 {ChangeACLs: &ChangeACLs{IsRemoval: true, FilteredUsers: []string{"clerk"}}},
		"filter of all":          {ChangeACLs: &ChangeACLs{IsRemoval: true, FiltersAllUsers: true}},
		"filter of its name":     {ChangeACLs: &ChangeACLs{IsRemoval: true, FilteredNames: []string{"", "other"}}},
		"filter of another name": {ChangeACLs: &ChangeACLs{IsRemoval: true, FilteredNames: []string{"other"}}},
		"denial":                 {AddACL: &denial},
		"denial removal":         {RemoveACL: &denial},
		"password":               {AlterCredentials: &AlterCredentials{Name: "clerk", SHA256: &newTestUsers(t, 1)[0].SHA256}},
		"password deletion":      {AlterCredentials: &AlterCredentials{Name: "clerk", SHA256: &Credential{}}},
		"registration":           {PutUsers: &PutUsers{Mode: PutRegister, Users: []User{{Name: "clerk"}}}},
		"revocation":             {DeleteUser: &DeleteUser{Name: "clerk"}},
		"other user":             {DeleteUser: &DeleteUser{Name: "other"}},
		"revoke-all":             {RevokeAll: &struct{}{}, Caller: &Caller{CertificateStart: time.Unix(1e9, 0)}},
	}
	for _, test := range []struct {
		earlier, delayed string
		shouldRun        bool
	}{
		{"absent removal", "grant", false}, {"filter", "grant", false}, {"filter of all", "grant", false}, {"revocation", "grant", false},
		{"revoke-all", "grant", false}, {"revocation", "registration", false}, {"revocation", "password", false}, {"password", "password", false},
		{"denial", "denial removal", false}, {"revoke-all", "revoke-all", false},
		{"filter of its name", "grant", false}, {"filter of its name", "password", true}, {"filter of another name", "grant", true}, {"grant", "password", true},
		{"grant", "grant", true}, {"repeated grant", "grant", true}, {"password", "grant", true}, {"other user", "password", true},
		{"password", "password deletion", true}, {"grant", "revoke-all", true}, {"grant", "revocation", true}, {"revocation", "denial", true}, {"grant", "filter of all", true},
	} {
		for _, isOwn := range []bool{false, true} {
			c := newPopulatedCatalog(t)
			connection := NewConnectionVersion(c.getCurrentVersion())
			if isOwn {
				require.True(t, c.runOnConnection(connection, commands[test.earlier]))
			} else {
				c.runCommand(commands[test.earlier])
			}
			require.Equal(t, isOwn || test.shouldRun, c.runOnConnection(connection, commands[test.delayed]), "%+v, own: %v", test, isOwn)
		}
	}
}

func TestOwnCommandHidesNoEarlierRevocationOfAnotherConnection(t *testing.T) {
	t.Parallel()
	c := newPopulatedCatalog(t)
	connection, grant := NewConnectionVersion(c.getCurrentVersion()), ACL{User: "clerk", Right: Produce}
	c.runCommand(Command{RemoveACL: &grant})
	require.True(t, c.runOnConnection(connection, Command{RemoveACL: &grant}))
	require.True(t, c.runOnConnection(connection, Command{AddACL: &ACL{User: "other", Right: Consume}}))
	require.False(t, c.runOnConnection(connection, Command{AddACL: &grant}))
}

func TestConnectionOutlastsTheChangeLogWithItsOwnChanges(t *testing.T) {
	t.Parallel()
	c := newVersionedCatalog(t)
	connection := NewConnectionVersion(c.getCurrentVersion())
	for page := range 4 {
		users := make([]User, maxChangeCount/2)
		for index := range users {
			users[index].Name = fmt.Sprint("truck-", page, "-", index)
		}
		require.True(t, c.runOnConnection(connection, Command{PutUsers: &PutUsers{Mode: PutRegister, Users: users}}))
	}
}
