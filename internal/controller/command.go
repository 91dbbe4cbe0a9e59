package controller

import (
	"fmt"
	"slices"

	"pacelog/internal/ids"
	"pacelog/internal/version"
)

// ErrorCode classifies a refused command.
type ErrorCode string

// The error codes.
const (
	CodeInvalid             ErrorCode = "invalid"
	CodeInvalidTopic        ErrorCode = "invalid_topic"
	CodeInvalidConfig       ErrorCode = "invalid_config"
	CodeInvalidPartitions   ErrorCode = "invalid_partitions"
	CodeInvalidReplicaCount ErrorCode = "invalid_replica_count"
	CodeInvalidAssignment   ErrorCode = "invalid_assignment"
	CodeNotMoving           ErrorCode = "not_moving"
	CodeNotFound            ErrorCode = "not_found"
	CodeExists              ErrorCode = "exists"
	CodeForbidden           ErrorCode = "forbidden"
	CodeConflict            ErrorCode = "conflict" // valid, but not in the cluster's present state
	CodeVersionMismatch     ErrorCode = "version_mismatch"
	CodeVersionRequired     ErrorCode = "version_required"
)

// Error is a refusal; nothing was changed. It crosses nodes as JSON.
type Error struct {
	Code    ErrorCode `json:"code"`
	Message string    `json:"message"`
}

func (e *Error) Error() string { return e.Message }

func newError(code ErrorCode, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// Command is one change to the catalog. Exactly one pointer from RegisterNode on is set. It crosses nodes as JSON.
type Command struct {
	ValidateOnly bool `json:"validate_only,omitempty"`
	// Caller is nil without authentication, and for a node's own commands.
	Caller *Caller `json:"caller,omitempty"`
	// Version, if set, refuses the command once a later one has named the same entity. Without it, the command counts as
	// concurrent with all others until it has a result or is abandoned.
	Version *Version `json:"version,omitempty"`
	// KeepsRecords refuses the command if it can delete records. The front ends set it on a command without a Version.
	KeepsRecords bool `json:"keeps_records,omitempty"`
	// Connection, if set, refuses the command if it may have been sent before another connection's revocation.
	Connection *ConnectionVersion `json:"-"`
	// HandleVersion, if set, gets the entities' next version before the result of a command that had a current one.
	// isLastStep concerns RevokeAll.
	HandleVersion func(next Version, isLastStep bool) `json:"-"`
	// IsAbandoned, if set, reports without blocking that the client has gone. No attempt starts after that.
	IsAbandoned func() bool `json:"-"`

	RegisterNode *Node        `json:"register_node,omitempty"` // State is ignored
	CreateTopic  *CreateTopic `json:"create_topic,omitempty"`
	AlterTopic   *AlterTopic  `json:"alter_topic,omitempty"`
	DeleteTopic  *DeleteTopic `json:"delete_topic,omitempty"`
	Reassign     *Reassign    `json:"reassign,omitempty"`

	UndeleteTopic *DeletedTopic `json:"undelete_topic,omitempty"`
	PurgeTopic    *DeletedTopic `json:"purge_topic,omitempty"`

	AdoptTopic      *AdoptTopic      `json:"adopt_topic,omitempty"`
	DeleteForgotten *DeleteForgotten `json:"delete_forgotten,omitempty"`
	RecordRecovery  *RecordRecovery  `json:"record_recovery,omitempty"`

	SetNodeState  *SetNodeState  `json:"set_node_state,omitempty"`
	AlterSettings *AlterSettings `json:"alter_settings,omitempty"`
	PutUsers      *PutUsers      `json:"put_users,omitempty"`
	DeleteUser    *DeleteUser    `json:"delete_user,omitempty"`
	AddACL        *ACL           `json:"add_acl,omitempty"`
	RemoveACL     *ACL           `json:"remove_acl,omitempty"`

	ChangeACLs       *ChangeACLs       `json:"change_acls,omitempty"`
	AlterCredentials *AlterCredentials `json:"alter_credentials,omitempty"`

	AlterQuotas []Quota `json:"alter_quotas,omitempty"`

	RevokeAll *struct{} `json:"revoke_all,omitempty"` // one step; see planRevokeAll

	FinalizeUpgrade *version.Cluster `json:"finalize_upgrade,omitempty"`
	Restore         *RestoreStep     `json:"restore,omitempty"`

	ReplaceProcess   *ReplaceProcess `json:"replace_process,omitempty"`
	OfferDecoySecret *string         `json:"offer_decoy_secret,omitempty"` // has no effect once the catalog has one
}

// SetsDeletionRules reports whether the command names a setting by which groups may delete records or
// producers: those of one topic for AlterTopic, and all for AlterSettings.
func (c *Command) SetsDeletionRules() bool {
	switch {
	case c.ValidateOnly:
	case c.AlterTopic != nil:
		return c.AlterTopic.ReplaceConfig || len(c.AlterTopic.SetConfig) > 0 || len(c.AlterTopic.UnsetConfig) > 0 ||
			len(c.AlterTopic.ListChanges) > 0
	case c.AlterSettings != nil:
		return c.AlterSettings.hasSetting(producerExpirySetting) || c.AlterSettings.hasSetting(namedProducerExpirySetting)
	}
	return false
}

// MayChangeAccess reports whether the command can create or invalidate a credential or a right.
func (c *Command) MayChangeAccess() bool {
	return c.DeleteUser != nil || c.AddACL != nil || c.RemoveACL != nil || c.PutUsers != nil ||
		c.ChangeACLs != nil || c.AlterCredentials != nil || c.MayRevokeCertificates()
}

// MayRevokeCertificates reports whether the command can change the cutoff of the admin certificates.
func (c *Command) MayRevokeCertificates() bool {
	return c.RevokeAll != nil || c.AlterSettings != nil && c.AlterSettings.hasSetting(AdminCertificateCutoffSetting)
}

// PublishesTopic reports whether the command gives a hidden topic to the clients.
func (c *Command) PublishesTopic() bool {
	return c.UndeleteTopic != nil || c.Restore != nil && c.Restore.Topic != nil && c.Restore.Topic.IsFinish
}

// SetsGroupCount reports whether the command may add groups to a topic.
func (c *Command) SetsGroupCount() bool {
	return !c.ValidateOnly && c.AlterTopic != nil && c.AlterTopic.GroupCount != 0
}

// CreateTopic creates a topic. A count of -1 selects the default.
type CreateTopic struct {
	Name         string            `json:"name"`
	GroupCount   int               `json:"group_count"`
	ReplicaCount int               `json:"replica_count"`
	Config       map[string]string `json:"config"`
	// Assignments, if set, has the nodes of each group. A metadata leader before version.Cluster5 would ignore it.
	Assignments [][]ids.Node `json:"assignments,omitempty"`
	// IsInternal must be set for OffsetsTopic, and never on behalf of a client.
	IsInternal bool `json:"is_internal,omitempty"`
}

// AlterTopic changes a topic. A count of 0 is left unchanged.
type AlterTopic struct {
	Name         string            `json:"name"`
	GroupCount   int               `json:"group_count"`
	ReplicaCount int               `json:"replica_count"`
	SetConfig    map[string]string `json:"set_config"`
	UnsetConfig  []string          `json:"unset_config"`
	// ReplaceConfig unsets every override that SetConfig does not name.
	ReplaceConfig bool         `json:"replace_config,omitempty"`
	ListChanges   []ListChange `json:"list_changes,omitempty"`
	// Assignments is as in CreateTopic, for the added groups.
	Assignments [][]ids.Node `json:"assignments,omitempty"`
	// ClearsAssignments returns the topic's groups to automatic placement.
	ClearsAssignments bool `json:"clears_assignments,omitempty"`
}

// DeleteTopic deletes a topic and its data.
type DeleteTopic struct {
	Name string `json:"name"`
	// ID, unless zero, protects a topic that was created again under the same name.
	ID [16]byte `json:"id,omitzero"`
	// IsUndoable keeps the topic hidden for Settings.DeletedTopicRetention. It has no effect before version.Cluster5.
	IsUndoable bool `json:"is_undoable,omitempty"`
}

// SetNodeState drains, undrains or decommissions nodes, or cancels their decommissioning.
type SetNodeState struct {
	Nodes []ids.Node `json:"nodes"`
	// From, if set, refuses the command for a node that is in neither this state nor State.
	From  NodeState `json:"from,omitempty"`
	State NodeState `json:"state"` // not NodeDecommissioned, which only Reconcile sets
}

// AlterSettings changes cluster settings.
type AlterSettings struct {
	Set   map[string]string `json:"set"`
	Unset []string          `json:"unset"`
}

func (a *AlterSettings) hasSetting(name string) bool {
	_, isSet := a.Set[name]
	return isSet || slices.Contains(a.Unset, name)
}

// PutMode says what PutUsers requires of the existing users.
type PutMode string

// The put modes.
const (
	PutCreate PutMode = "create" // no user exists
	PutRotate PutMode = "rotate" // every user exists
	PutUpsert PutMode = "upsert"
	// PutRegister keeps the existing users as they are. The others need no verifiers.
	PutRegister PutMode = "register"
)

// PutUsers stores up to MaxUsersPerCommand users.
type PutUsers struct {
	Users []User  `json:"users"`
	Mode  PutMode `json:"mode"`
}

// DeleteUser revokes a user, and removes the ACLs that name exactly that user.
type DeleteUser struct {
	Name string `json:"name"`
}
