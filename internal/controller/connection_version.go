package controller

import (
	"slices"
	"sort"
	"sync"
)

// maxOwnCommandCount bounds ConnectionVersion.ownCommands. One beyond it only costs the client a new connection.
const maxOwnCommandCount = maxChangeCount

// CodeOutdatedConnection is the refusal of ConnectionVersion.CheckCommand. It never crosses nodes.
const CodeOutdatedConnection ErrorCode = "outdated_connection"

// ConnectionVersion stands in for the version of a request that has none. The client has sent the request after some
// position of the log, and may have given it up long ago, so it must not undo another connection's revocation since
// then. A nil ConnectionVersion refuses nothing. It is safe for concurrent use.
type ConnectionVersion struct {
	mutex sync.Mutex
	// start is that position, or a later one up to which only this connection has changed users.
	start       Version
	ownCommands []ownCommand // sorted by endOffset
}

// ownCommand had the version startOffset, so each record up to endOffset that names one of its entities is its own.
type ownCommand struct {
	entities               entitySet
	startOffset, endOffset int64
	markerCount            int64 // of Command.buildRemovalMarkers
}

// NewConnectionVersion takes the version of the local catalog at a time when no request can have been sent yet.
func NewConnectionVersion(start Version) *ConnectionVersion { return &ConnectionVersion{start: start} }

// RecordCommand takes a command of the connection that has run with the version expected, and has ended at endOffset.
func (v *ConnectionVersion) RecordCommand(command *Command, expected Version, endOffset int64) {
	if v == nil || !command.MayChangeAccess() {
		return
	}
	own := ownCommand{newEntitySet(command.listEntities()), expected.Offset, endOffset, int64(len(command.buildRemovalMarkers()))}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.ownCommands = slices.Insert(v.ownCommands, v.findCommandAfter(endOffset), own)
	v.ownCommands = v.ownCommands[max(0, len(v.ownCommands)-maxOwnCommandCount):]
}

// findCommandAfter returns the index of the first own command that ends after offset.
func (v *ConnectionVersion) findCommandAfter(offset int64) int {
	return sort.Search(len(v.ownCommands), func(index int) bool { return v.ownCommands[index].endOffset > offset })
}

func (v *ConnectionVersion) isOwnChange(change entityChange) bool {
	// The metadata leader runs one command at a time, so no other own command can hold the record.
	index := v.findCommandAfter(change.offset)
	if index == len(v.ownCommands) {
		return false
	}
	own := &v.ownCommands[index]
	return own.startOffset <= change.offset && own.entities.hasOverlap(change.entity) || change.offset >= own.endOffset-own.markerCount
}

// CheckCommand refuses a command that could undo another connection's change in catalog, which is at least as new as
// current. The command must be sent with the version current, which covers the time from there on.
func (v *ConnectionVersion) CheckCommand(catalog *Catalog, current Version, command *Command) *Error {
	if v == nil || command.ValidateOnly {
		return nil
	}
	widened := command.listWidenedEntities()
	if len(widened.granted)+len(widened.logins)+len(widened.undenied) == 0 {
		return nil
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	granted, logins, undenied := newEntitySet(widened.granted), newEntitySet(widened.logins), newEntitySet(widened.undenied)
	isOutdated := !v.start.IsInLogOf(current) || v.start.Offset < catalog.changeLog.startOffset
	isOnlyOwn := !isOutdated
	for _, change := range catalog.changeLog.listChangesFrom(v.start.Offset) {
		if isUserEntity(change.entity) && !v.isOwnChange(change) {
			isOnlyOwn = false
			isOutdated = isOutdated || change.isDeletion && granted.hasOverlap(change.entity) ||
				(change.isDeletion || !change.isACL) && logins.hasOverlap(change.entity) || undenied.hasOverlap(change.entity)
		}
	}
	if isOnlyOwn {
		v.start, v.ownCommands = current, slices.Delete(v.ownCommands, 0, v.findCommandAfter(current.Offset))
	}
	if isOutdated {
		return newError(CodeOutdatedConnection, "the request could undo a change that another connection may have made to the same user "+
			"since it was sent; nothing was changed, so repeat it on a new connection")
	}
	return nil
}

// widenedEntities are those to which a command may give access, by the changes that it can undo.
type widenedEntities struct {
	granted  []string // a deletion
	logins   []string // a deletion, or a change of the password
	undenied []string // any change
}

func (c *Command) listWidenedEntities() (widened widenedEntities) {
	addACLs := func(isRemoval bool, acls ...ACL) {
		for _, acl := range acls {
			if isRemoval && acl.IsDenied {
				widened.undenied = append(widened.undenied, getUserEntity(acl.User))
			} else if !isRemoval && !acl.IsDenied {
				widened.granted = append(widened.granted, acl.listEntities()...)
			}
		}
	}
	switch {
	case c.ChangeACLs != nil:
		addACLs(c.ChangeACLs.IsRemoval, c.ChangeACLs.ACLs...)
	case c.AddACL != nil:
		addACLs(false, *c.AddACL)
	case c.RemoveACL != nil:
		addACLs(true, *c.RemoveACL)
	case c.PutUsers != nil && (c.PutUsers.Mode == PutCreate || c.PutUsers.Mode == PutRegister):
		widened.granted = c.listEntities()
	case c.PutUsers != nil || c.AlterCredentials != nil && c.AlterCredentials.setsPassword():
		widened.logins = c.listEntities()
	case c.RevokeAll != nil: // It gives no access, but must not follow its own repetition. Only allUsersEntity overlaps this name.
		widened.granted = []string{getUserEntity(allUsersMarker)}
	}
	return widened
}

// setsPassword is false for a command that only deletes verifiers, which is a revocation.
func (a *AlterCredentials) setsPassword() bool {
	return a.SHA256 != nil && !a.SHA256.IsZero() || a.SHA512 != nil && !a.SHA512.IsZero()
}
