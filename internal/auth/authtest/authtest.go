// Package authtest gives tests a catalog of users without a cluster.
package authtest

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/version"
)

// Catalog is the changing catalog of a cluster with nodes 1 to 3.
type Catalog struct {
	// KeepsNamesReserved leaves the deletions of topics unconfirmed.
	KeepsNamesReserved bool

	t       testing.TB
	mutex   sync.Mutex
	current *controller.Catalog
	changed chan struct{}
}

// NewCatalog returns a catalog without topics or users.
func NewCatalog(t testing.TB) *Catalog {
	var seeds []controller.Node
	for id := ids.Node(1); id <= 3; id++ {
		seeds = append(seeds, controller.Node{ID: id, Rack: string('a' + rune(id)), Incarnation: 1, State: controller.NodeActive})
	}
	bootstrapped, err := controller.NewCatalog().Apply(controller.PlanBootstrap(seeds, controller.ChooseInitialVoters(seeds), version.NewestCluster))
	require.NoError(t, err)
	return &Catalog{t: t, current: bootstrapped, changed: make(chan struct{})}
}

// GetCatalog returns the current version.
func (c *Catalog) GetCatalog() *controller.Catalog {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.current
}

// WatchTopology returns a channel that the next change closes.
func (c *Catalog) WatchTopology() (uint64, <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return 0, c.changed
}

// NotifyWatchers closes the channel of WatchTopology.
func (c *Catalog) NotifyWatchers() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	close(c.changed)
	c.changed = make(chan struct{})
}

// Execute applies command, and fails the test if it is refused.
func (c *Catalog) Execute(command controller.Command) {
	records, refusal := controller.Plan(c.GetCatalog(), newView(), command)
	require.Nil(c.t, refusal)
	next, err := c.GetCatalog().Apply(records)
	require.NoError(c.t, err)
	if deleted := command.DeleteTopic; deleted != nil && !c.KeepsNamesReserved {
		next, err = next.Apply(controller.PlanNameRelease(next, *next.FindDeletion(deleted.Name), time.Now()))
		require.NoError(c.t, err)
	}
	c.mutex.Lock()
	c.current = next
	c.mutex.Unlock()
	c.NotifyWatchers()
}

// PutUser creates a user or rotates its password.
func (c *Catalog) PutUser(name, password string) {
	user, err := controller.NewUser(name, password, []byte(cryptorand.Text()))
	require.NoError(c.t, err)
	c.Execute(controller.Command{PutUsers: &controller.PutUsers{Users: []controller.User{user}, Mode: controller.PutUpsert}})
}

// AddACL grants a right.
func (c *Catalog) AddACL(user string, right auth.Right, topicPrefix string) {
	c.Execute(controller.Command{AddACL: &controller.ACL{User: user, Right: right, TopicPrefix: topicPrefix}})
}

// StartAuthenticator returns an authenticator that runs until the test ends.
func (c *Catalog) StartAuthenticator() *auth.Authenticator {
	authenticator := auth.NewAuthenticator(c.GetCatalog)
	go authenticator.Run(c.t.Context(), c.WatchTopology)
	return authenticator
}

func newView() controller.View {
	return controller.View{
		GetDowntime: func(ids.Node) time.Duration { return 0 },
		GetGroup:    func(ids.Group) controller.GroupView { return controller.GroupView{} },
		NewRandom:   rand.Uint64,
	}
}
