package admin

import (
	"time"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
)

// checkCertificateCutoff refuses a time that would also revoke the certificates that are issued next, which
// could lock every administrator out. The controller checks the syntax.
func checkCertificateCutoff(catalog *controller.Catalog, command *controller.Command) error {
	if command.AlterSettings == nil {
		return nil
	}
	if refusal := catalog.CheckCutoffChange(command.AlterSettings); refusal != nil { // A metadata leader of release 0.5.0 would lower it.
		return refusal
	}
	value := command.AlterSettings.Set[controller.AdminCertificateCutoffSetting]
	cutoff, err := time.Parse(time.RFC3339, value)
	keepsCaller := command.Caller != nil && !command.Caller.CertificateStart.Before(cutoff)
	switch {
	case err != nil:
	case cutoff.After(time.Now()):
		return newError(controller.CodeInvalidConfig, "cluster setting %s=%s is in the future", controller.AdminCertificateCutoffSetting, value)
	case cutoff.After(auth.GetNewCertificateStart()) && !keepsCaller:
		return newError(controller.CodeInvalidConfig, "cluster setting %s=%s would also revoke new certificates, whose validity begins an hour before they are issued; "+
			"use pacelog cert revoke", controller.AdminCertificateCutoffSetting, value)
	}
	return nil
}
