package controller

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/version"
)

func newRestoringCatalog(t *testing.T, settings map[string]string) *Catalog {
	overrides := map[string]string{}
	maps.Copy(overrides, settings)
	return newCatalogWithUser(t, version.NewestCluster, newRestoreRecord(overrides, RestoreState{BackupID: "backup"}))
}

func getYearStart(year int) time.Time { return time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC) }

func buildCutoffSetting(year int) map[string]string {
	return map[string]string{AdminCertificateCutoffSetting: getYearStart(year).Format(time.RFC3339)}
}

func TestCertificateCutoffOnlyRises(t *testing.T) {
	t.Parallel()
	catalog := newCatalogWithUser(t, version.NewestCluster)
	for _, year := range []int{2020, 2020, 2022} {
		catalog = applyCommand(t, catalog, Command{AlterSettings: &AlterSettings{Set: buildCutoffSetting(year)}})
	}
	for _, change := range []*AlterSettings{{Set: buildCutoffSetting(2021)}, {Unset: []string{AdminCertificateCutoffSetting}}} {
		_, refusal := Plan(catalog, View{}, Command{AlterSettings: change})
		require.NotNil(t, refusal)
		require.Contains(t, refusal.Message, "only rises")
	}
}

func TestRestoreKeepsTheCallersCertificateAndTheLaterCutoff(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ own, saved, caller, expected int }{
		{1970, 2022, 2023, 2022}, {1970, 2022, 2021, 2021}, {2020, 2022, 2023, 2022}, {2023, 2022, 2024, 2023},
	} {
		var own map[string]string
		if test.own != 1970 {
			own = buildCutoffSetting(test.own)
		}
		catalog := applyCommand(t, newRestoringCatalog(t, own), Command{
			Caller:  &Caller{CertificateStart: getYearStart(test.caller)},
			Restore: &RestoreStep{BackupID: "backup", Finish: &FinishRestore{Settings: buildCutoffSetting(test.saved)}},
		})
		require.Equal(t, test.expected, catalog.Settings.AdminCertificateCutoff.Year(), "%+v", test)
	}
}

func TestCommandOfAnExpiredLoginIsRefused(t *testing.T) {
	t.Parallel()
	catalog, expiry := newCatalogWithUser(t, version.NewestCluster), getYearStart(2020)
	command := Command{Caller: &Caller{Expiry: expiry}, DeleteUser: &DeleteUser{Name: "clerk"}}
	_, refusal := Plan(catalog, View{EarliestTimeMillis: expiry.UnixMilli() - 1}, command)
	require.Nil(t, refusal)
	_, refusal = Plan(catalog, View{EarliestTimeMillis: expiry.UnixMilli()}, command)
	require.NotNil(t, refusal)
	require.Equal(t, CodeForbidden, refusal.Code)
}

func TestRestoreByAUserRaisesNoCutoff(t *testing.T) {
	t.Parallel()
	command := Command{Caller: &Caller{User: "clerk"}, Restore: &RestoreStep{BackupID: "backup", Finish: &FinishRestore{Settings: buildCutoffSetting(2022)}}}
	_, refusal := Plan(newRestoringCatalog(t, nil), View{}, command)
	require.NotNil(t, refusal)
	require.Contains(t, refusal.Message, "with the admin certificate")
	require.True(t, applyCommand(t, newRestoringCatalog(t, buildCutoffSetting(2022)), command).Restore.IsFinished)
}
