package controller

import (
	"crypto/sha256"
	"fmt"
	"time"
)

// Caller is the login behind a command, which the metadata leader authorizes again.
type Caller struct {
	User             string `json:"user,omitempty"` // empty for an admin certificate
	CredentialDigest string `json:"credential_digest,omitempty"`
	// CertificateStart is the NotBefore of an admin certificate.
	CertificateStart time.Time `json:"certificate_start,omitzero"`
	// Expiry ends a login by certificate or token.
	Expiry time.Time `json:"expiry,omitzero"`
}

// CheckExpiry refuses a caller whose login has expired. c may be nil.
func (c *Caller) CheckExpiry(now time.Time) *Error {
	if c != nil && !c.Expiry.IsZero() && !now.Before(c.Expiry) {
		return newError(CodeForbidden, "the login expired at %s", c.Expiry.UTC().Format(time.RFC3339))
	}
	return nil
}

// NewUserCaller takes the result of GetCredentialVersion at the login.
func NewUserCaller(name, credentialVersion string) *Caller {
	return &Caller{User: name, CredentialDigest: digestText(credentialVersion)}
}

// getRequiredRight returns the right that the command needs on a topic, or on the cluster for "". The front ends give
// an AlterTopic that needs two rights only to a caller with Admin.
func (c *Command) getRequiredRight() (_ Right, topic string) {
	switch alter := c.AlterTopic; {
	case c.CreateTopic != nil:
		return Create, c.GetTopicName()
	case c.DeleteTopic != nil:
		return Delete, c.GetTopicName()
	case c.UndeleteTopic != nil || c.PurgeTopic != nil:
		return Admin, c.GetTopicName()
	case alter != nil && (alter.GroupCount != 0 || alter.ReplicaCount != 0 || alter.ClearsAssignments):
		return Alter, c.GetTopicName()
	case alter != nil:
		return AlterConfigs, c.GetTopicName()
	case c.AlterQuotas != nil:
		return AlterConfigs, ""
	case c.Reassign != nil || c.ChangeACLs != nil || c.AlterCredentials != nil || c.FinalizeUpgrade != nil:
		return Alter, ""
	}
	return Admin, ""
}

// AuthorizeCommand refuses a command whose caller is revoked, or lacks the right that it needs.
func (c *Catalog) AuthorizeCommand(command *Command) *Error {
	right, topic := command.getRequiredRight()
	return c.AuthorizeCaller(command.Caller, right, topic)
}

// AuthorizeCaller refuses a caller who is revoked, or lacks right on a topic or, for "", on the cluster. caller may be nil.
func (c *Catalog) AuthorizeCaller(caller *Caller, right Right, topic string) *Error {
	switch {
	case caller == nil:
	case caller.User == "":
		if caller.CertificateStart.Before(c.Settings.AdminCertificateCutoff) {
			return newError(CodeForbidden, "the admin certificate is revoked")
		}
	case digestText(c.GetCredentialVersion(caller.User)) != caller.CredentialDigest:
		return newError(CodeForbidden, "the credentials of user %q are revoked", caller.User)
	case !c.IsAllowed(caller.User, right, topic):
		return newError(CodeForbidden, "user %q lacks the %s right on %.260q", caller.User, right, topic)
	}
	return nil
}

// ReauthorizeCaller is for the receiver of a call, which may have waited on its link. checked is the version of a catalog by which
// the sender has allowed it, and current is no newer than c. Only a catalog that is newer than the sender's refuses a right.
func (c *Catalog) ReauthorizeCaller(caller *Caller, right Right, topic string, checked, current Version, now time.Time) *Error {
	if refusal := caller.CheckExpiry(now); refusal != nil || checked == current || !checked.IsInLogOf(current) {
		return refusal
	}
	return c.AuthorizeCaller(caller, right, topic)
}

func digestText(text string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(text))) }
