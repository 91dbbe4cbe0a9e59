package cli

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/storage/vfs"
)

var errUnlockedRestart = &api.Error{Code: string(controller.CodeConflict), Message: "maintenance is on, and with nodes of " +
	"release 0.3.0 that may be the only sign of another rolling restart; if none is running, unset maintenance first"}

// lockStateFile keeps --resume and --abort from running beside the process whose state they read.
func (r *rollingRestart) lockStateFile() (unlock func(), err error) {
	path := r.statePath + ".lock"
	if err := vfs.MakeDirectories(path); err != nil {
		return nil, err
	}
	lock, err := vfs.LockDirectory(path, true)
	if err != nil {
		return nil, fmt.Errorf("another rolling-restart process may be using %s: %w", r.statePath, err)
	}
	return func() {
		if _, err := os.Stat(r.statePath); err != nil {
			_ = os.Remove(path) // an empty directory is harmless
		}
		lock.Close()
	}, nil
}

// newRestartOwner returns a unique value that also tells an operator where the rolling restart runs.
func newRestartOwner() string {
	host, _ := os.Hostname() // the random part alone is unique
	return fmt.Sprintf("%.100s/uid-%d/%s/%.8s", host, os.Getuid(), time.Now().UTC().Format(time.RFC3339), rand.Text())
}

// lockCluster suspends rebalancing, and takes or confirms this run's ownership of the cluster.
func (r *rollingRestart) lockCluster(isNewRun bool) error {
	values := map[string]string{controller.MaintenanceSetting: controller.LockedMaintenance, controller.RestartOwnerSetting: r.state.Owner}
	alterSettings := func() (any, error) { return r.client.AlterSettings(r.ctx, api.AlterSettingsRequest{Set: values}) }
	err := r.repeatRequest(alterSettings)
	if !hasErrorCode(err, controller.CodeInvalidConfig) {
		return err
	}
	// A metadata leader of release 0.3.0 has no lock, so maintenance is the only sign of another run.
	if r.state.WasInMaintenance && isNewRun {
		return errUnlockedRestart
	}
	values = map[string]string{controller.MaintenanceSetting: controller.UnlockedMaintenance}
	return r.repeatRequest(alterSettings)
}

// getUnlockedSettings returns the cluster's settings, or an error if another run owns the cluster.
func (r *rollingRestart) getUnlockedSettings() ([]controller.ConfigValue, error) {
	settings, err := retryTransient(r.ctx, r.stepTimeout, func() (*api.Settings, error) { return r.client.GetSettings(r.ctx) })
	if err != nil {
		return nil, err
	}
	owner := getSettingValue(settings.Settings, controller.RestartOwnerSetting)
	if owner != "" && owner != r.state.Owner && getSettingValue(settings.Settings, controller.MaintenanceSetting) == controller.LockedMaintenance {
		return nil, controller.NewRestartConflict(owner)
	}
	return settings.Settings, nil
}

// readMaintenance records whether the suspension precedes this run, or returns an error if it belongs to another run.
func (r *rollingRestart) readMaintenance() error {
	settings, err := r.getUnlockedSettings()
	if err != nil {
		return err
	}
	if getSettingValue(settings, controller.MaintenanceSetting) == controller.UnlockedMaintenance {
		return errUnlockedRestart
	}
	r.state.WasInMaintenance = isInMaintenance(settings)
	return nil
}

func isInMaintenance(settings []controller.ConfigValue) bool {
	isOn, _ := strconv.ParseBool(getSettingValue(settings, controller.MaintenanceSetting)) // the server has validated it
	return isOn
}

// unlockCluster ends the ownership, and the suspension unless that preceded this run.
func (r *rollingRestart) unlockCluster(settings []controller.ConfigValue) error {
	request := api.AlterSettingsRequest{Unset: []string{controller.MaintenanceSetting}} // its end removes the owner too
	alterSettings := func() (any, error) { return r.client.AlterSettings(r.ctx, request) }
	if !r.state.WasInMaintenance || !isInMaintenance(settings) {
		return r.repeatRequest(alterSettings)
	}
	request = api.AlterSettingsRequest{
		Set: map[string]string{controller.MaintenanceSetting: controller.LockedMaintenance}, Unset: []string{controller.RestartOwnerSetting},
	}
	if err := r.repeatRequest(alterSettings); !hasErrorCode(err, controller.CodeInvalidConfig) {
		return err
	}
	// The metadata leader runs release 0.3.0.
	request = api.AlterSettingsRequest{Set: map[string]string{controller.MaintenanceSetting: controller.ReleasedMaintenance}}
	return r.repeatRequest(alterSettings)
}

func hasErrorCode(err error, code controller.ErrorCode) bool {
	refusal, isRefusal := errors.AsType[*api.Error](err)
	return isRefusal && refusal.Code == string(code)
}
