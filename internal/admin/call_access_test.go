package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

func TestCallThatArrivesAfterItsCallersRevocationChangesNothing(t *testing.T) {
	t.Parallel()
	s := startSingleNodeService(t)
	access := &callAccess{Caller: &controller.Caller{CertificateStart: time.Unix(1e9, 0)}, Version: s.node.GetCommandVersion()}
	require.NoError(t, s.checkAccess(access))
	revocation := controller.AlterSettings{Set: map[string]string{controller.AdminCertificateCutoffSetting: "2020-01-01T00:00:00Z"}}
	_, err := s.execute(t.Context(), controller.Command{AlterSettings: &revocation})
	require.NoError(t, err)

	_, err = transferMethod.call(t.Context(), s, 1, transferRequest{Group: ids.MetadataGroup, Access: access})
	require.ErrorContains(t, err, "the admin certificate is revoked")
	_, err = compactMethod.call(t.Context(), s, 1, compactRequest{Group: ids.MetadataGroup, Access: access})
	require.ErrorContains(t, err, "the admin certificate is revoked")
	_, err = recoverMethod.call(t.Context(), s, 1, recoverRequest{node.RecoveryRequest{Group: ids.MetadataGroup}, access})
	require.ErrorContains(t, err, "the admin certificate is revoked")

	access.Version.Offset = s.node.GetCommandVersion().Offset + 1
	require.NoError(t, s.checkAccess(access), "the sender's catalog is newer, and may have a new user")
}
