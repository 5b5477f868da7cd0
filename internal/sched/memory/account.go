package memory

import (
	"runtime"
	"sync/atomic"
)

// An Account is the bytes that a server keeps or builds for its clients, as their owners count them. Whatever it lacks is
// taken for series, and so has a server refuse them early.
type Account struct {
	Requests  int64 // queries while they run, their replies, and the making and mending of summaries
	Results   int64 // prepared queries, and their cached points
	Summaries int64 // with the views that are held for readers
	Plan      int64 // the definitions of declared and learned queries, and those of rules, with their place in each shard
	Rules     int64 // what else they keep
	Shared    int64 // see ChargeWhileAlive

	// Defined is the part of the last three that is for sets and rules. No reader causes it, and nothing evicts it.
	Defined int64
}

// caches is what outlives requests, and readers can make grow.
func (a Account) caches() int64 {
	return a.Results + a.Summaries + max(0, a.Plan+a.Rules+a.Shared-a.Defined)
}

// ByKind returns the parts by their names.
func (a Account) ByKind() map[string]int64 {
	return map[string]int64{"requests": a.Requests, "results": a.Results, "summaries": a.Summaries, "plan": a.Plan, "rules": a.Rules, "shared": a.Shared}
}

var shared atomic.Int64

// ChargeWhileAlive counts bytes until an object has been collected. It is for what has no one owner, such as a compiled pattern.
// It sets no bound, so whoever keeps the object must count it against a share too.
func ChargeWhileAlive[T any](object *T, bytes int64) {
	shared.Add(bytes)
	runtime.AddCleanup(object, func(bytes int64) { shared.Add(-bytes) }, bytes)
}

// Shared is what ChargeWhileAlive counts now, in the whole process.
func Shared() int64 { return shared.Load() }
