package load

import "time"

// TokenBucket spreads work over time. Its owner passes the current rate, in tokens per second, to each call. The
// balance may be negative, so that work of any size can start and is paid for afterwards.
type TokenBucket struct {
	tokens     float64
	refillTime time.Duration
}

// RefillTokens adds the tokens since the previous call, up to a balance of capacity.
func (b *TokenBucket) RefillTokens(now time.Duration, rate, capacity float64) {
	added := float64(rate * (now - b.refillTime).Seconds()) // the conversion forbids a fused operation
	b.tokens, b.refillTime = min(capacity, b.tokens+added), now
}

// SpendTokens subtracts count from the balance. A negative count is a refund.
func (b *TokenBucket) SpendTokens(count float64) { b.tokens -= count }

// LimitDebt raises the balance to at least -maxDebt.
func (b *TokenBucket) LimitDebt(maxDebt float64) { b.tokens = max(b.tokens, -maxDebt) }

// GetDelay returns the time from the latest refill until the balance is count. It is negative for a higher balance.
func (b *TokenBucket) GetDelay(count, rate float64) time.Duration {
	return time.Duration((count - b.tokens) / rate * float64(time.Second))
}

// GetReadyTime returns the time at which the balance is 0.
func (b *TokenBucket) GetReadyTime(rate float64) time.Duration {
	return b.refillTime + b.GetDelay(0, rate)
}
