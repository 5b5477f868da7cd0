package server

import (
	"slices"
	"sync"
	"time"

	"vouch/internal/log/consensus"
	"vouch/internal/log/placement"
	"vouch/internal/wire/apiv1"
)

// Whether a log has lost its majority is judged from the probes of its servers, which work when the log
// does not. It only chooses words, spares waits and shares out rules: no answer is certified on it.

// recentOutages is what outages last found. Every refusal asks, and looking takes the log's lock for each
// stream, so an overloaded server would otherwise slow its log with its own refusals.
type recentOutages struct {
	mu    sync.Mutex
	at    time.Time
	found apiv1.Outages
}

func (s *server) outages() apiv1.Outages {
	const keptFor = 20 * time.Millisecond
	r := &s.recentOutages
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.at) > keptFor {
		r.found, r.at = s.findOutages(), time.Now()
	}
	return r.found
}

func (s *server) findOutages() (all apiv1.Outages) {
	for _, log := range s.members.logs() {
		outage := s.outageOf(log)
		if outage.Needed <= 0 {
			continue
		}
		i := slices.IndexFunc(all, func(o apiv1.Outage) bool {
			return o.Needed == outage.Needed && o.Recovered == outage.Recovered && slices.Equal(o.Missing, outage.Missing)
		})
		if i < 0 {
			i, all = len(all), append(all, outage)
		}
		all[i].Logs = append(all[i].Logs, log.Name)
	}
	return all
}

func (s *server) lacksMajority(name string) bool {
	for _, log := range s.members.logs() {
		if log.Name == name {
			return s.outageOf(log).Needed > 0
		}
	}
	return false
}

// isolated reports whether the server reaches no majority of those that have joined. Two in a zone that has lost its uplink are a majority
// of the shards that they share, and those would otherwise take the silence for the death of all their hosts.
func (s *server) isolated() bool {
	voters := placement.Map{Members: s.members.all()}.Voters()
	unreachable := 0
	for _, name := range voters {
		if p := s.members.peer(name); p != nil && p.isUnreachable() {
			unreachable++
		}
	}
	return unreachable > 0 && 2*unreachable >= len(voters)
}

// outageOf needs nobody if the log has its majority. A peer that is still starting when this server has started is being held back.
func (s *server) outageOf(log placement.Stream) apiv1.Outage {
	b, stream := s.Backend(), consensus.Status{Majority: true} // Until the log is open, only the probes can tell.
	if b != nil {
		stream = b.Log.Stream(log.Name)
	}
	return judgeOutage(log, stream, func(name string) bool {
		state := apiv1.Ready
		if p := s.members.peer(name); p != nil {
			state = p.seen.Load().state
		}
		isHeldBack := state == apiv1.Starting && b != nil
		return state == apiv1.Unreachable || isHeldBack || state.IsOfDisk()
	})
}

// besideDisks leaves out the outages that are all for full or failing disks. Those servers need no bringing back.
func besideDisks(all apiv1.Outages, servers []apiv1.ServerStatus) (left apiv1.Outages) {
	isGone := func(name string) bool {
		return !slices.ContainsFunc(servers, func(s apiv1.ServerStatus) bool { return s.Name == name && s.State.IsOfDisk() })
	}
	for _, o := range all {
		if slices.ContainsFunc(o.Missing, isGone) {
			left = append(left, o)
		}
	}
	return left
}

func judgeOutage(log placement.Stream, stream consensus.Status, away func(server string) bool) (o apiv1.Outage) {
	concerned := log.Owners
	o.Recovered = stream.Thin && stream.Leader != ""
	if !stream.Majority {
		concerned = log.Group() // The server that a replica is leaving may still have its vote.
		o.Emptied, o.Rebooted = slices.Sorted(slices.Values(stream.Emptied)), slices.Sorted(slices.Values(stream.Rebooted))
	}
	for _, name := range concerned {
		if away(name) || slices.Contains(o.Emptied, name) {
			o.Missing = append(o.Missing, name)
		}
	}
	slices.Sort(o.Missing)
	o.Needed = len(concerned)/2 + 1 - (len(concerned) - len(o.Missing))
	if o.Rebooted != nil {
		o.Needed = len(o.Missing)
	}
	return o
}

// ableForRules also holds while nobody is ready for lack of a majority, so that the rules on the other
// shards go on. A server that sees no peer in the same plight may be the one that is cut off.
func (s *server) ableForRules() bool {
	state := s.state()
	if state == apiv1.Ready && s.Backend().Log.Placement().IsSlow(s.cfg.Name) {
		return !s.relieved()
	}
	return state == apiv1.Ready || state == apiv1.Backfilling && !s.relieved() ||
		state == apiv1.NoMajority && len(s.peersIn(apiv1.Ready)) == 0 && len(s.peersIn(apiv1.NoMajority)) > 0
}
