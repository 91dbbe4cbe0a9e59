package quota

import (
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/auth/authtest"
	"pacelog/internal/controller"
)

var anyName = controller.QuotaName{IsDefault: true}

func setQuota(catalog *authtest.Catalog, user, clientID controller.QuotaName, bytesPerSecond float64) {
	catalog.Execute(controller.Command{AlterQuotas: []controller.Quota{{
		Entity: controller.QuotaEntity{User: user, ClientID: clientID}, Rates: map[controller.Direction]float64{controller.Produced: bytesPerSecond},
	}}})
}

func newTestLimiter(t testing.TB) (*Limiter, *authtest.Catalog) {
	catalog := authtest.NewCatalog(t)
	return NewLimiter(catalog.GetCatalog, slog.New(slog.DiscardHandler)), catalog
}

func TestMostSpecificQuotaApplies(t *testing.T) {
	limiter, catalog := newTestLimiter(t)
	user, clientID, absent := controller.QuotaName{Name: "billing"}, controller.QuotaName{Name: "export"}, controller.QuotaName{}
	for index, entity := range [][2]controller.QuotaName{
		{absent, anyName}, {absent, clientID}, {anyName, absent}, {anyName, anyName}, {anyName, clientID}, {user, absent}, {user, anyName}, {user, clientID},
	} {
		setQuota(catalog, entity[0], entity[1], float64(index+1))
		require.EqualValues(t, index+1, limiter.GetRate(Client{controller.Produced, "billing", "export"}))
	}
	require.EqualValues(t, 7, limiter.GetRate(Client{controller.Produced, "billing", ""}))
	require.Zero(t, limiter.GetRate(Client{controller.Fetched, "billing", "export"}))
}

func TestConnectionsOfAUserShareItsRateEvenly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, catalog := newTestLimiter(t)
		setQuota(catalog, anyName, controller.QuotaName{}, 10_000)
		var byteCounts [4]atomic.Int64
		var connections sync.WaitGroup
		start := time.Now()
		for index := range byteCounts {
			connections.Go(func() {
				client := Client{controller.Produced, []string{"billing", "other"}[index/3], fmt.Sprint(index)}
				for time.Since(start) < 100*time.Second {
					byteCounts[index].Add(1000)
					limiter.Wait(t.Context(), client, limiter.Charge(client, 1000), func() bool { return false })
				}
			})
		}
		connections.Wait()
		for index, expected := range []float64{333_333, 333_333, 333_333, 1_000_000} {
			require.InEpsilon(t, expected, byteCounts[index].Load(), 0.04)
		}
	})
}

func TestRemovedQuotaEndsAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, catalog := newTestLimiter(t)
		setQuota(catalog, anyName, anyName, 1)
		time.AfterFunc(time.Minute, func() { setQuota(catalog, anyName, anyName, 0) })
		client, start := Client{controller.Produced, "billing", "export"}, time.Now()
		limiter.Wait(t.Context(), client, limiter.Charge(client, 1<<25), func() bool { return false })
		require.InDelta(t, time.Minute, time.Since(start), float64(pollInterval))
	})
}

func TestInventedClientIDsTakeBoundedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, catalog := newTestLimiter(t)
		setQuota(catalog, controller.QuotaName{}, anyName, 1000)
		for index := range maxBucketCount + 100 {
			limiter.Charge(Client{controller.Produced, "billing", fmt.Sprint(index)}, 1000)
		}
		require.Len(t, limiter.buckets, maxBucketCount+1)
		time.Sleep(sweepInterval)
		limiter.Charge(Client{controller.Produced, "billing", "later"}, 1)
		require.Len(t, limiter.buckets, 2, "the shared bucket is still in debt")
	})
}

func BenchmarkCharge(b *testing.B) {
	for _, bytesPerSecond := range []float64{0, 1e15} {
		b.Run(fmt.Sprint(bytesPerSecond), func(b *testing.B) {
			limiter, catalog := newTestLimiter(b)
			setQuota(catalog, anyName, controller.QuotaName{}, bytesPerSecond)
			current := catalog.GetCatalog()
			limiter.getCatalog = func() *controller.Catalog { return current }
			for b.Loop() {
				limiter.Charge(Client{controller.Produced, "billing", "export"}, 1000)
			}
		})
	}
}
