package test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/test/testcluster"
)

func TestOutdatedNodeDeniesNoDecommission(t *testing.T) {
	if testing.Short() {
		t.Skip("restarts a node of a real cluster")
	}
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 4})
	c.WaitUntilHealthy()
	outdatedClient := c.GetNodeClient(4)
	checkErrorCode := func(ctx context.Context, expected string) error {
		_, err := outdatedClient.GetDecommission(ctx, 4)
		if refusal, isRefused := errors.AsType[*api.Error](err); !isRefused || refusal.Code != expected {
			return errors.Join(fmt.Errorf("expected error code %s", expected), err)
		}
		return nil
	}
	c.WaitUntil("node 4 denies a decommissioning that has not started", func(ctx context.Context) error {
		return checkErrorCode(ctx, string(controller.CodeConflict))
	})

	c.Terminate(4)
	c.WaitUntil("the decommissioning starts", func(ctx context.Context) error {
		_, err := c.GetNodeClient(1).StartDecommission(ctx, 4)
		return err
	})
	c.Kill(1, 2, 3)
	c.Restart(4)
	c.WaitUntil("node 4 has loaded its catalog", func(ctx context.Context) error {
		_, err := outdatedClient.ListNodes(ctx)
		return err
	})
	require.NoError(t, checkErrorCode(t.Context(), api.CodeUnavailable))
}
