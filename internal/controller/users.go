package controller

import (
	"crypto/hmac"
	"crypto/pbkdf2"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/json"
	"fmt"
	"hash"
	"maps"
	"regexp"
	"slices"
)

// Limits on users.
const (
	MaxUsers           = 1_000_000
	MaxUsersPerCommand = 50_000
	MaxPasswordBytes   = 1024
	// ScramIterations is the iteration count of new credentials, and the lowest that clients accept.
	ScramIterations = 4096
	// SaltBytes is the length of a new salt, and the shortest accepted.
	SaltBytes = 16

	maxScramIterations     = 16384 // Kafka's limit
	maxSaltBytes           = 64
	maxUserBytesPerCommand = 30 << 20 // leaves room for record headers in a batch of 32 MiB
)

// Credential is a SCRAM verifier (RFC 5802). It does not reveal the password, but must not be logged.
type Credential struct {
	Salt       []byte `json:"salt"`
	Iterations int    `json:"iterations"`
	StoredKey  []byte `json:"stored_key"`
	ServerKey  []byte `json:"server_key"`
}

// IsZero reports whether the verifier is absent.
func (c Credential) IsZero() bool {
	return c.Iterations == 0 && len(c.Salt)+len(c.StoredKey)+len(c.ServerKey) == 0
}

// User is a name with a verifier for each SCRAM mechanism. From version.Cluster5, either may be absent.
type User struct {
	Name   string     `json:"name"`
	SHA256 Credential `json:"scram_sha_256,omitzero"`
	SHA512 Credential `json:"scram_sha_512,omitzero"`
}

var userNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@+-]{0,127}$`)

// ValidateUserName refuses names that would need escaping in SCRAM, HTTP basic authentication or an ACL.
func ValidateUserName(name string) *Error {
	if !userNamePattern.MatchString(name) {
		return newError(CodeInvalid, "user name %.140q must be 1 to 128 ASCII letters, digits or any of . _ @ + -, and start with a letter or digit", name)
	}
	return nil
}

// ValidateLogin checks a user name and the length of its password.
func ValidateLogin(name, password string) *Error {
	if password == "" || len(password) > MaxPasswordBytes {
		return newError(CodeInvalid, "the password of user %.140q must have 1 to %d bytes", name, MaxPasswordBytes)
	}
	return ValidateUserName(name)
}

// NewUser derives a user's credentials from password and a random salt of SaltBytes. It takes a few
// milliseconds. As in Kafka, the password's bytes are used without SASLprep.
func NewUser(name, password string, salt []byte) (User, error) {
	if err := ValidateLogin(name, password); err != nil {
		return User{}, err
	}
	user := User{Name: name}
	var err error
	if user.SHA256, err = deriveCredential(sha256.New, password, salt, ScramIterations); err != nil {
		return User{}, err
	}
	user.SHA512, err = deriveCredential(sha512.New, password, salt, ScramIterations)
	return user, err
}

// HasPassword reports whether password is that of the user's SCRAM-SHA-256 verifier, or else of the other one. It takes
// about a millisecond.
func (u *User) HasPassword(password string) bool {
	newHash, stored := sha256.New, u.SHA256
	if stored.IsZero() {
		newHash, stored = sha512.New, u.SHA512
	}
	derived, err := deriveCredential(newHash, password, stored.Salt, stored.Iterations)
	return err == nil && hmac.Equal(derived.StoredKey, stored.StoredKey)
}

func deriveCredential(newHash func() hash.Hash, password string, salt []byte, iterations int) (Credential, error) {
	saltedPassword, err := pbkdf2.Key(newHash, password, salt, iterations, newHash().Size())
	if err != nil {
		return Credential{}, fmt.Errorf("derive SCRAM key: %w", err)
	}
	return NewCredential(newHash, saltedPassword, salt, iterations), nil
}

// NewCredential returns the verifier of a password that PBKDF2 has salted.
func NewCredential(newHash func() hash.Hash, saltedPassword, salt []byte, iterations int) Credential {
	digest := newHash()
	computeKey := func(label string) []byte {
		mac := hmac.New(newHash, saltedPassword)
		mac.Write([]byte(label))
		return mac.Sum(nil)
	}
	digest.Write(computeKey("Client Key"))
	return Credential{Salt: salt, Iterations: iterations, StoredKey: digest.Sum(nil), ServerKey: computeKey("Server Key")}
}

func (c *Credential) isValid(keyBytes int) bool {
	return c.IsZero() || len(c.Salt) >= SaltBytes && len(c.Salt) <= maxSaltBytes &&
		c.Iterations >= ScramIterations && c.Iterations <= maxScramIterations &&
		len(c.StoredKey) == keyBytes && len(c.ServerKey) == keyBytes
}

// GetUser decodes a user, in a few microseconds. It returns nil if the user does not exist.
func (c *Catalog) GetUser(name string) *User {
	var user User
	if json.Unmarshal([]byte(c.users[name]), &user) != nil {
		return nil
	}
	return &user
}

// GetCredentialVersion returns, without allocating, an opaque value that changes when the user's credentials do.
// It is empty if the user does not exist. It must not be logged.
func (c *Catalog) GetCredentialVersion(name string) string { return c.users[name] }

// GetUserNames returns all user names in ascending order.
func (c *Catalog) GetUserNames() []string { return slices.Sorted(maps.Keys(c.users)) }
