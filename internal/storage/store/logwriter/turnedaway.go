package logwriter

import (
	"maps"
	"time"

	"vouch/internal/sched/share"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/holdup"
)

const (
	// Answers wait for a host that alone is being refused for awaitFor, once in awaitEvery.
	awaitFor   = 2500 * time.Millisecond
	awaitEvery = 10 * time.Minute
	// listFor is how long ticks list a producer after its last refusal, by when it has tried again.
	listFor = 15 * time.Second
	// A host's ports are bounded by themselves, so that they crowd out no other host.
	maxListedOfHost = 128
	maxListed       = 50_000
)

// turnedAway are the producers whose batches a shard has lately left waiting, while it took those of others.
// The shard's ticks list them, so that their silence pages nobody. The writer's lock guards it.
type turnedAway struct {
	byHost map[string]map[uint32]time.Duration // when each holdup.Sender's Producer was last refused
	listed int

	crowd        share.Crowd              // of the hosts that could be declared absent
	alone        map[string]time.Duration // since when each host's refusals have counted by themselves
	awaitedUntil time.Duration
}

func (a *turnedAway) note(producer string, t time.Duration) {
	host := batch.HostOf(producer)
	id := holdup.HashOf(producer)
	switch _, known := a.byHost[host][id]; {
	case known:
	case len(a.byHost[host]) >= maxListedOfHost:
		return
	case a.listed >= maxListed:
		host = ""
		id = holdup.Any
	default:
		a.listed++
	}
	if a.byHost == nil {
		a.byHost = map[string]map[uint32]time.Duration{}
	}
	if a.byHost[host] == nil {
		a.byHost[host] = map[uint32]time.Duration{}
	}
	a.byHost[host][id] = t
}

// await has answers wait for the refused hosts, for as long as an overload lasts. Otherwise a host gets only a moment, since
// it can be refused at will: to name it as absent is true, and better than having every query that it could match refused as stale.
func (a *turnedAway) await(host string, t time.Duration) {
	if overload := a.crowd.Refuse(host, t); overload || t < a.aloneSince(host, t)+awaitFor {
		a.awaitedUntil = t + RefusingFor
	}
}

func (a *turnedAway) aloneSince(host string, t time.Duration) time.Duration {
	if since, known := a.alone[host]; known && t <= since+awaitEvery {
		return since
	}
	if a.alone == nil || len(a.alone) == maxRefused {
		a.alone = map[string]time.Duration{}
	}
	a.alone[host] = t
	return t
}

func (a *turnedAway) areAwaited(t time.Duration) bool { return t < a.awaitedUntil }

// list returns them for a tick.
func (a *turnedAway) list(t time.Duration) holdup.List {
	senders := make([]holdup.Sender, 0, a.listed)
	for host, ports := range a.byHost {
		maps.DeleteFunc(ports, func(_ uint32, refused time.Duration) bool { return t > refused+listFor })
		if len(ports) == 0 {
			delete(a.byHost, host)
		}
		for id := range ports {
			senders = append(senders, holdup.Sender{Producer: id, Awaited: a.areAwaited(t)})
		}
	}
	a.listed = len(senders)
	return holdup.ListOf(senders...)
}
