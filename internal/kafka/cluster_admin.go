package kafka

import (
	"context"
	"errors"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	adminapi "pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/version"
)

// ClusterAdmin runs the operations that involve other nodes. *admin.Service implements it.
type ClusterAdmin interface {
	DescribeGroup(ctx context.Context, group ids.Group) (*adminapi.GroupDetail, error)
	TransferLeader(ctx context.Context, group ids.Group, request adminapi.TransferRequest) (*adminapi.TransferResponse, error)
	FinalizeUpgrade(ctx context.Context, isValidateOnly bool) error
}

// SetClusterAdmin must precede Serve. It is separate from Config because the admin service needs the Server.
func (s *Server) SetClusterAdmin(admin ClusterAdmin) { s.admin = admin }

// listClusterAPIs returns the requests that administer the whole cluster.
func listClusterAPIs() map[kmsg.Key]api {
	const small, names, partitions = maxSmallRequestBytes, maxNameListBytes, maxPartitionListBytes
	return map[kmsg.Key]api{
		// Version 0 of the ACL requests has no pattern type, so it would show a prefix as a name.
		kmsg.DescribeACLs:                 {1, 3, small, respondWith((*call).handleDescribeACLs)},
		kmsg.CreateACLs:                   {1, 3, names, respondWith((*call).handleCreateACLs)},
		kmsg.DeleteACLs:                   {1, 3, names, respondWith((*call).handleDeleteACLs)},
		kmsg.DescribeUserSCRAMCredentials: {0, 0, names, respondWith((*call).handleDescribeCredentials)},
		kmsg.AlterUserSCRAMCredentials:    {0, 0, names, respondWith((*call).handleAlterCredentials)},
		kmsg.DescribeClientQuotas:         {0, 1, small, respondWith((*call).handleDescribeClientQuotas)},
		kmsg.AlterClientQuotas:            {0, 1, names, respondWith((*call).handleAlterClientQuotas)},
		kmsg.ElectLeaders:                 {0, 2, names, respondWith((*call).handleElectLeaders)},
		kmsg.AlterPartitionAssignments:    {0, 1, partitions, respondWith((*call).handleAlterReassignments)},
		kmsg.AlterReplicaLogDirs:          {1, 2, names, respondWith((*call).handleAlterReplicaLogDirs)},
		kmsg.DescribeQuorum:               {0, 2, small, respondWith((*call).handleDescribeQuorum)},
		kmsg.UpdateFeatures:               {0, 2, small, respondWith((*call).handleUpdateFeatures)},
	}
}

func (c *connection) checkClusterRight(right auth.Right) error {
	return c.checkAccess(right, controller.ClusterResource, "")
}

// getAuthorizedCatalog returns the confirmed catalog to a user who has right on the cluster.
func (c *call) getAuthorizedCatalog(right auth.Right) (*controller.Catalog, error) {
	if err := c.checkClusterRight(right); err != nil {
		return nil, err
	}
	return c.waitForConfirmedCatalog()
}

// getCluster5Catalog is getAuthorizedCatalog for a request that a metadata leader of release 0.4.0 could not explain.
func (c *call) getCluster5Catalog(right auth.Right, feature string) (*controller.Catalog, error) {
	if err := c.checkClusterRight(right); err != nil {
		return nil, err
	}
	return c.requireCluster5(feature)
}

func (c *call) requireCluster5(feature string) (*controller.Catalog, error) {
	catalog, err := c.waitForConfirmedCatalog()
	if err != nil {
		return nil, err
	}
	if refusal := catalog.CheckClusterVersion(version.Cluster5, feature); refusal != nil {
		return nil, refusal
	}
	return catalog, nil
}

// describeClusterError is describeAdminError for a request that needs a right on the cluster.
func describeClusterError(err error) (int16, *string) {
	if hasCommandError(err, controller.CodeForbidden) {
		return kerr.ClusterAuthorizationFailed.Code, getMessage(err)
	}
	if failure, isFailure := errors.AsType[*adminapi.Error](err); isFailure && failure.Code != adminapi.CodeUnavailable && failure.Code != adminapi.CodeOutcomeUnknown {
		return kerr.InvalidRequest.Code, getMessage(err)
	}
	return describeAdminError(err)
}
