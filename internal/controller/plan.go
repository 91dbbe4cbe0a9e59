package controller

import (
	"time"

	"pacelog/internal/batch"
)

// Plan validates command and returns its records, which are appended as one atomic batch of at most
// 32 MiB. It returns no records if nothing would change. It runs off the loop.
func Plan(catalog *Catalog, view View, command Command) ([]batch.Record, *Error) {
	if refusal := command.Caller.CheckExpiry(time.UnixMilli(view.EarliestTimeMillis)); refusal != nil {
		return nil, refusal
	}
	records, err := planCommand(catalog, view, command)
	if err != nil || command.ValidateOnly {
		return nil, err
	}
	return records, nil
}

func planCommand(catalog *Catalog, view View, command Command) ([]batch.Record, *Error) {
	switch {
	case command.RegisterNode != nil:
		return planRegisterNode(catalog, view, *command.RegisterNode)
	case command.ReplaceProcess != nil:
		return planReplaceProcess(catalog, command.ReplaceProcess)
	case command.SetNodeState != nil:
		return planSetNodeState(catalog, view, command.SetNodeState)
	case command.CreateTopic != nil:
		return planCreateTopic(catalog, view, command.CreateTopic)
	case command.AlterTopic != nil:
		return planAlterTopic(catalog, view, command.AlterTopic)
	case command.DeleteTopic != nil:
		return planDeleteTopic(catalog, view, *command.DeleteTopic)
	case command.UndeleteTopic != nil:
		return planUndeleteTopic(catalog, view, command.UndeleteTopic)
	case command.PurgeTopic != nil:
		return planPurgeTopic(catalog, command.PurgeTopic)
	case command.Reassign != nil:
		return planReassign(catalog, view, command.Reassign)
	case command.AdoptTopic != nil:
		return planAdoptTopic(catalog, view, command.AdoptTopic)
	case command.DeleteForgotten != nil:
		return planUnskip(catalog, view, command.DeleteForgotten.Groups)
	case command.RecordRecovery != nil:
		return planRecordRecovery(catalog, command.RecordRecovery)
	case command.AlterSettings != nil:
		if refusal := catalog.CheckCutoffChange(command.AlterSettings); refusal != nil {
			return nil, refusal
		}
		return planAlterSettings(catalog, command.AlterSettings)
	case command.FinalizeUpgrade != nil:
		return planFinalizeUpgrade(catalog, view, *command.FinalizeUpgrade)
	case command.Restore != nil:
		return planRestoreAccess(catalog, view, command.Restore, command.Caller)
	case command.PutUsers != nil:
		return planPutUsers(catalog, command.PutUsers)
	case command.DeleteUser != nil:
		return planDeleteUser(catalog, command.DeleteUser.Name)
	case command.OfferDecoySecret != nil:
		return planDecoySecret(catalog, *command.OfferDecoySecret), nil
	case command.RevokeAll != nil:
		return planRevokeAll(catalog, command.Caller)
	case command.AlterCredentials != nil:
		return planAlterCredentials(catalog, command.AlterCredentials)
	case command.AlterQuotas != nil:
		return planAlterQuotas(catalog, command.AlterQuotas)
	case command.ChangeACLs != nil:
		return planChangeACLs(catalog, command.ChangeACLs)
	case command.AddACL != nil:
		return planAddACL(catalog, *command.AddACL)
	case command.RemoveACL != nil:
		return planRemoveACL(catalog, *command.RemoveACL)
	}
	return nil, newError(CodeInvalid, "the command is empty, or newer than the metadata leader's version")
}
