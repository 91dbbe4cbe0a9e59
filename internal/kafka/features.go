package kafka

import (
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
	"pacelog/internal/version"
)

// clusterVersionFeature is the only feature that can be updated. Its level is the cluster version.
const clusterVersionFeature = "pacelog.version"

const upgradeTypeUpgrade = 1

// addFeatures completes an ApiVersions response. Cluster versions only grow, so the version also serves as the epoch.
func (s *Server) addFeatures(response *kmsg.ApiVersionsResponse) {
	level := int16(s.node.GetCatalog().ClusterVersion)
	response.SupportedFeatures = append(response.SupportedFeatures,
		kmsg.ApiVersionsResponseSupportedFeature{Name: clusterVersionFeature, MinVersion: int16(version.OldestCluster), MaxVersion: int16(version.NewestCluster)})
	response.FinalizedFeatures = append(response.FinalizedFeatures,
		kmsg.ApiVersionsResponseFinalizedFeature{Name: clusterVersionFeature, MinVersionLevel: level, MaxVersionLevel: level})
	response.SupportedFeatures = append(response.SupportedFeatures,
		kmsg.ApiVersionsResponseSupportedFeature{Name: transactionVersionFeature, MinVersion: transactionVersion, MaxVersion: transactionVersion})
	if level >= int16(version.Cluster5) {
		response.FinalizedFeatures = append(response.FinalizedFeatures,
			kmsg.ApiVersionsResponseFinalizedFeature{Name: transactionVersionFeature, MinVersionLevel: transactionVersion, MaxVersionLevel: transactionVersion})
	}
	response.FinalizedFeaturesEpoch = int64(level)
}

// handleUpdateFeatures is pacelog cluster finalize-upgrade.
func (c *call) handleUpdateFeatures(request *kmsg.UpdateFeaturesRequest) *kmsg.UpdateFeaturesResponse {
	defer c.limitCommandTime(request.TimeoutMillis)()
	response := &kmsg.UpdateFeaturesResponse{}
	response.ErrorCode, response.ErrorMessage = describeClusterError(c.updateFeatures(request))
	for _, update := range request.FeatureUpdates {
		response.Results = append(response.Results, kmsg.UpdateFeaturesResponseResult{Feature: update.Feature, ErrorCode: response.ErrorCode})
	}
	return response
}

func (c *call) updateFeatures(request *kmsg.UpdateFeaturesRequest) error {
	catalog, err := c.getAuthorizedCatalog(auth.Alter)
	if err != nil {
		return err
	}
	isUpgrade := false
	for _, update := range request.FeatureUpdates {
		switch level := int(update.MaxVersionLevel); {
		case update.Feature != clusterVersionFeature:
			return refuse(kerr.InvalidUpdateVersion, fmt.Sprintf("feature %.80q cannot be updated; the only one that can is %s", update.Feature, clusterVersionFeature))
		case level != int(catalog.ClusterVersion) && level != int(version.NewestCluster):
			return refuse(kerr.InvalidUpdateVersion, fmt.Sprintf("%s is %d and can only rise, to %d; it cannot become %d",
				clusterVersionFeature, catalog.ClusterVersion, version.NewestCluster, level))
		case level > int(catalog.ClusterVersion) && c.version > 0 && update.UpgradeType != upgradeTypeUpgrade:
			return refuse(kerr.InvalidUpdateVersion, fmt.Sprintf("a downgrade cannot raise %s to %d", clusterVersionFeature, level))
		default:
			isUpgrade = isUpgrade || level > int(catalog.ClusterVersion)
		}
	}
	if !isUpgrade {
		return nil
	}
	return c.server.admin.FinalizeUpgrade(auth.WithPrincipal(c.ctx, c.principal), request.ValidateOnly)
}
