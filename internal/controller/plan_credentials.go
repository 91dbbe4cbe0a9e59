package controller

import (
	"pacelog/internal/batch"
	"pacelog/internal/version"
)

// AlterCredentials changes single SCRAM verifiers of one user, and keeps the others. It creates an unknown user.
type AlterCredentials struct {
	Name string `json:"name"`
	// A nil verifier stays as it is, and a zero one is deleted.
	SHA256 *Credential `json:"scram_sha_256,omitempty"`
	SHA512 *Credential `json:"scram_sha_512,omitempty"`
}

func planAlterCredentials(catalog *Catalog, command *AlterCredentials) ([]batch.Record, *Error) {
	if err := catalog.CheckClusterVersion(version.Cluster5, "a change of one SCRAM credential"); err != nil {
		return nil, err
	}
	user := User{Name: command.Name}
	if stored := catalog.GetUser(command.Name); stored != nil {
		user = *stored
	}
	for _, change := range [][2]*Credential{{&user.SHA256, command.SHA256}, {&user.SHA512, command.SHA512}} {
		switch stored, next := change[0], change[1]; {
		case next == nil:
		case next.IsZero() && stored.IsZero():
			return nil, newError(CodeNotFound, "user %.140q has no credential for this SCRAM mechanism", command.Name)
		default:
			*stored = *next
		}
	}
	return planUserRecords(catalog, &PutUsers{Users: []User{user}, Mode: PutUpsert})
}
