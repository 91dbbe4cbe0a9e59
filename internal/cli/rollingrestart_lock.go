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
func (r *rollingRestart) lockCluster() error {
	values := map[string]string{controller.MaintenanceSetting: controller.LockedMaintenance, controller.RestartOwnerSetting: r.state.Owner}
	return r.alterSettings(api.AlterSettingsRequest{Set: values})
}

func (r *rollingRestart) alterSettings(request api.AlterSettingsRequest) error {
	return r.repeatRequest(func() (any, error) { return r.client.AlterSettings(r.ctx, request) })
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
	r.state.WasInMaintenance = isInMaintenance(settings)
	return nil
}

func isInMaintenance(settings []controller.ConfigValue) bool {
	isOn, _ := strconv.ParseBool(getSettingValue(settings, controller.MaintenanceSetting)) // the server has validated it
	return isOn
}

// unlockCluster ends the ownership, and the suspension unless that preceded this run.
func (r *rollingRestart) unlockCluster(settings []controller.ConfigValue) error {
	setting := controller.MaintenanceSetting // its end removes the owner too
	if r.state.WasInMaintenance && isInMaintenance(settings) {
		setting = controller.RestartOwnerSetting
	}
	return r.alterSettings(api.AlterSettingsRequest{Unset: []string{setting}})
}

func hasErrorCode(err error, code controller.ErrorCode) bool {
	refusal, isRefusal := errors.AsType[*api.Error](err)
	return isRefusal && refusal.Code == string(code)
}
