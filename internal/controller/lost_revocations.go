package controller

import (
	"encoding/json"
	"slices"
	"strings"
)

// PlanRepeatedRevocation returns the command that takes away the access which a record of a lost history took away.
// It returns nil if the record revokes nothing that c grants.
func (c *Catalog) PlanRepeatedRevocation(key string, value []byte) *Command {
	var user User
	var acl ACL
	switch kind, name, _ := strings.Cut(key, "/"); {
	case kind == kindACL && value == nil && json.Unmarshal([]byte(name), &acl) == nil && slices.Contains(c.getACLsLike(acl), acl):
		return &Command{RemoveACL: &acl}
	case kind != kindUser || c.users[name] == "" || c.users[name] == string(value):
	case value == nil:
		return &Command{DeleteUser: &DeleteUser{Name: name}}
	case json.Unmarshal(value, &user) == nil:
		return &Command{PutUsers: &PutUsers{Users: []User{user}, Mode: PutRotate}}
	}
	return nil
}
