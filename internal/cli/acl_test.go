package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/auth/authtest"
	"pacelog/internal/controller"
)

func TestEveryRightCanBeGrantedOnEverything(t *testing.T) {
	for right, expectedCount := range map[controller.Right]int{controller.Consume: 1, controller.Describe: 4, controller.Create: 2} {
		catalog := authtest.NewCatalog(t)
		require.NoError(t, changeACLParts(api.ACL{User: "*", Right: right}, func(part api.ACL) error {
			catalog.Execute(controller.Command{AddACL: &part})
			return nil
		}))
		require.Len(t, catalog.GetCatalog().GetACLs(), expectedCount)
	}
}

func TestRemovalOnEverythingFailsOnlyIfNoPartExists(t *testing.T) {
	for existing, isFound := range map[controller.ResourceType]bool{controller.TopicResource: true, "": false} {
		err := changeACLParts(api.ACL{User: "*", Right: controller.Describe}, func(part api.ACL) error {
			if part.Resource.Type == existing {
				return nil
			}
			return &api.Error{Code: string(controller.CodeNotFound)}
		})
		require.Equal(t, isFound, err == nil)
	}
}

func TestUnconfirmedPartOfAnACLDoesNotStopTheOthers(t *testing.T) {
	partCount, unconfirmed := 0, &api.Error{Code: api.CodeOutcomeUnknown}
	require.ErrorIs(t, changeACLParts(api.ACL{User: "*", Right: controller.Describe}, func(api.ACL) error {
		partCount++
		return unconfirmed
	}), unconfirmed)
	require.Equal(t, 4, partCount)
}
