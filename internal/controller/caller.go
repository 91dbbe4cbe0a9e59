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
}

// NewUserCaller takes the result of GetCredentialVersion at the login.
func NewUserCaller(name, credentialVersion string) *Caller {
	return &Caller{User: name, CredentialDigest: digestText(credentialVersion)}
}

// AuthorizeCommand refuses a command whose caller is revoked, or lacks the admin right that it needs.
func (c *Catalog) AuthorizeCommand(command *Command) *Error {
	caller, prefix := command.Caller, command.GetTopicName()
	if command.AdoptTopic != nil {
		prefix = ""
	}
	switch {
	case caller == nil:
	case caller.User == "":
		if caller.CertificateStart.Before(c.Settings.AdminCertificateCutoff) {
			return newError(CodeForbidden, "the admin certificate is revoked")
		}
	case digestText(c.GetCredentialVersion(caller.User)) != caller.CredentialDigest:
		return newError(CodeForbidden, "the credentials of user %q are revoked", caller.User)
	case !c.IsAllowed(caller.User, Admin, prefix):
		return newError(CodeForbidden, "user %q lacks the admin right on %.260q", caller.User, prefix)
	}
	return nil
}

func digestText(text string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(text))) }
