package admin

import (
	"context"
	"net/http"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/transport"
)

var kafkaListenerMethod = method[api.Empty, api.KafkaListener]{"admin.kafka-listener", transport.Control, reportTimeout}

// PublishKafkaListener makes this node describe its listener to the others.
func (s *Service) PublishKafkaListener(listener api.KafkaListener) {
	kafkaListenerMethod.register(s, func(context.Context, api.Empty) (*api.KafkaListener, error) { return &listener, nil })
}

func (s *Service) listKafkaListeners(request *http.Request, _ *api.Empty) (*api.KafkaListeners, error) {
	catalog, err := s.getCatalog()
	if err != nil {
		return nil, err
	}
	answers := kafkaListenerMethod.callAll(request.Context(), s, catalog.GetNodeIDs(), api.Empty{})
	result := &api.KafkaListeners{}
	for _, id := range catalog.GetNodeIDs() {
		switch registered := catalog.Nodes[id]; {
		case registered.State == controller.NodeDecommissioned:
		case answers[id] != nil:
			result.Listeners = append(result.Listeners, *answers[id])
		default:
			result.Listeners = append(result.Listeners, api.KafkaListener{Node: id, AdvertisedAddress: registered.KafkaAddress})
		}
	}
	return result, nil
}
