package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/node/transactions"
	"pacelog/internal/replica"
)

type endedPermit struct{}

func (endedPermit) Check() error { return errors.New("revoked") }

func (endedPermit) GetCaller() *controller.Caller { return nil }

// uncheckedPermit has passed its last check on the node that has admitted it.
type uncheckedPermit struct{ caller *controller.Caller }

func (uncheckedPermit) Check() error { return nil }

func (p uncheckedPermit) GetCaller() *controller.Caller { return p.caller }

func TestRequestWhoseAccessHasEndedFencesNoTransaction(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, 1, func(s *scenario) {
		id := s.createCoordinators(time.Hour, nil)
		open := s.writeTransaction(s.initClient(id, true), "a")
		require.ErrorIs(t, s.awaitError(func(done func(error)) {
			request := transactions.InitRequest{ID: id.name, Expected: transactions.NoProducer, Timeout: time.Minute, Permit: endedPermit{}}
			s.leader.process.node.GetTransactions().InitProducer(request, func(_ transactions.Producer, err error) { done(err) })
		}), node.ErrNotLeader)
		require.ErrorIs(t, s.awaitError(func(done func(error)) {
			s.leader.process.node.GetTransactions().AbortTransaction(dataGroup, open.client.producer, endedPermit{}, done)
		}), node.ErrNotLeader)
		require.NoError(t, s.tryEnd(open, true))
	})
}

// The abort waits for the election of a coordinator.
func TestAbortThatReachesItsCoordinatorAfterARevocationEndsNoTransaction(t *testing.T) {
	t.Parallel()
	for name, isRevoked := range map[string]bool{"revoked": true, "valid": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, 3, func(s *scenario) {
				operator, err := controller.NewUser("operator", "secret", make([]byte, controller.SaltBytes))
				require.NoError(t, err)
				right := &controller.ACL{User: operator.Name, Right: controller.Admin}
				s.execute(controller.Command{PutUsers: &controller.PutUsers{Users: []controller.User{operator}, Mode: controller.PutCreate}})
				s.execute(controller.Command{AddACL: right})
				sender := s.leader.process.node
				id := s.createCoordinators(time.Hour, func(leader *server, _ []ids.Node) bool {
					return leader != s.leader && leader.config.ID != sender.GetGroupView(ids.MetadataGroup).Leader
				})
				open := s.writeTransaction(s.initClient(id, true), "a")
				_, coordinator := s.findCoordinator(id)
				reconnect := s.isolateServers(coordinator)
				permit := uncheckedPermit{controller.NewUserCaller(operator.Name, sender.GetCatalog().GetCredentialVersion(operator.Name))}
				abortErr := s.awaitError(func(done func(error)) {
					sender.GetTransactions().AbortTransaction(dataGroup, open.client.producer, permit, done)
					if isRevoked {
						sender.Execute(controller.Command{RemoveACL: right}, commandTimeout, func(error) {})
					}
				})
				reconnect()
				s.scheduler.RunFor(3 * time.Second)
				if isRevoked {
					require.Error(t, abortErr)
					require.NoError(t, s.tryEnd(open, true))
				} else {
					require.NoError(t, abortErr)
					require.ErrorIs(t, s.tryEnd(open, true), replica.ErrFencedEpoch)
				}
			})
		})
	}
}
