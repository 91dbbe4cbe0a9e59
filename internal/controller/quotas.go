package controller

import (
	"cmp"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"unicode/utf8"

	"pacelog/internal/batch"
	"pacelog/internal/version"
)

// Limits on quotas.
const (
	MaxQuotas = 10_000
	// MaxClientIDBytes is the part of a Kafka client ID that a node keeps.
	MaxClientIDBytes = 256
)

// Direction is the traffic that a rate limits. Its values are Kafka's names of the quotas.
type Direction string

// The directions.
const (
	Produced Direction = "producer_byte_rate"
	Fetched  Direction = "consumer_byte_rate"
)

// QuotaName is one name, or with IsDefault each name that has no quota of its own. Its zero value is absent.
type QuotaName struct {
	Name      string `json:"name,omitempty"`
	IsDefault bool   `json:"is_default,omitempty"`
}

// QuotaEntity selects clients. Its JSON is its record's key.
type QuotaEntity struct {
	User     QuotaName `json:"user,omitzero"`
	ClientID QuotaName `json:"client_id,omitzero"`
}

// Quota holds an entity's rates, in bytes per second and node. In a command, the rate 0 removes a limit.
type Quota struct {
	Entity QuotaEntity           `json:"entity"`
	Rates  map[Direction]float64 `json:"rates"`
}

// HasQuotas is cheap enough for every request.
func (c *Catalog) HasQuotas() bool { return len(c.quotas) > 0 }

// FindQuota returns the most specific entity that limits a client, in Kafka's order, and its rate. The rate is 0 without one.
func (c *Catalog) FindQuota(direction Direction, user, clientID string) (QuotaEntity, float64) {
	for _, userName := range [...]QuotaName{{Name: user}, {IsDefault: true}, {}} {
		for index, clientName := range [...]QuotaName{{Name: clientID}, {IsDefault: true}, {}} {
			if entity := (QuotaEntity{userName, clientName}); (index > 0 || clientID != "") && c.quotas[entity][direction] > 0 {
				return entity, c.quotas[entity][direction]
			}
		}
	}
	return QuotaEntity{}, 0
}

// ListQuotas returns all quotas, sorted. They share their rates with the catalog.
func (c *Catalog) ListQuotas() (quotas []Quota) {
	for _, entity := range slices.SortedFunc(maps.Keys(c.quotas), compareQuotaEntities) {
		quotas = append(quotas, Quota{entity, c.quotas[entity]})
	}
	return quotas
}

func compareQuotaEntities(a, b QuotaEntity) int {
	return cmp.Or(cmp.Compare(a.User.Name, b.User.Name), toInt(a.User.IsDefault)-toInt(b.User.IsDefault),
		cmp.Compare(a.ClientID.Name, b.ClientID.Name), toInt(a.ClientID.IsDefault)-toInt(b.ClientID.IsDefault))
}

func (c *Catalog) applyQuota(name string, value []byte) error {
	var entity QuotaEntity
	if err := json.Unmarshal([]byte(name), &entity); err != nil || value == nil {
		delete(c.quotas, entity)
		return err
	}
	var rates map[Direction]float64
	err := json.Unmarshal(value, &rates)
	c.quotas[entity] = rates
	return err
}

func newQuotaRecord(entity QuotaEntity, rates map[Direction]float64) batch.Record {
	if len(rates) == 0 {
		return newRecord(kindQuota, string(encodeJSON(entity)), nil)
	}
	return newRecord(kindQuota, string(encodeJSON(entity)), encodeJSON(rates))
}

// Check refuses an invalid change.
func (q *Quota) Check() *Error {
	user, client := q.Entity.User, q.Entity.ClientID
	switch {
	case q.Entity == QuotaEntity{} || user.IsDefault && user.Name != "" || client.IsDefault && client.Name != "":
		return newError(CodeInvalid, "a quota needs a user, a client ID or both, each with either a name or the default")
	case user.Name != "" && ValidateUserName(user.Name) != nil:
		return ValidateUserName(user.Name)
	case len(client.Name) > MaxClientIDBytes || !utf8.ValidString(client.Name):
		return newError(CodeInvalid, "client ID %.260q must be up to %d bytes of UTF-8", client.Name, MaxClientIDBytes)
	}
	for _, direction := range slices.Sorted(maps.Keys(q.Rates)) {
		if direction != Produced && direction != Fetched {
			return newError(CodeInvalid, "quota %.80q is not supported; the supported ones are %s and %s", direction, Produced, Fetched)
		}
		if rate := q.Rates[direction]; rate != 0 && !(rate >= 1 && rate <= math.MaxInt64) {
			return newError(CodeInvalid, "quota %s=%v must be at least 1 byte per second", direction, rate)
		}
	}
	return nil
}

// planAlterQuotas keeps the rates that changes do not name. It returns a record for each change, even without an effect.
func planAlterQuotas(catalog *Catalog, changes []Quota) (records []batch.Record, _ *Error) {
	if err := catalog.CheckClusterVersion(version.Cluster5, "a quota"); err != nil {
		return nil, err
	}
	quotaCount, isChanged := len(catalog.quotas), map[QuotaEntity]bool{}
	for _, change := range changes {
		if err := change.Check(); err != nil {
			return nil, err
		}
		if isChanged[change.Entity] {
			return nil, newError(CodeInvalid, "the quota of %s is changed twice", encodeJSON(change.Entity))
		}
		rates := map[Direction]float64{}
		maps.Copy(rates, catalog.quotas[change.Entity])
		maps.Copy(rates, change.Rates)
		maps.DeleteFunc(rates, func(_ Direction, rate float64) bool { return rate == 0 })
		quotaCount += toInt(len(rates) > 0) - toInt(catalog.quotas[change.Entity] != nil)
		isChanged[change.Entity], records = true, append(records, newQuotaRecord(change.Entity, rates))
	}
	if quotaCount > MaxQuotas {
		return nil, newError(CodeInvalid, "%d quotas would exceed the limit of %d; give many users one limit with the default entity", quotaCount, MaxQuotas)
	}
	return records, nil
}
