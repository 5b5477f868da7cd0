package main

import (
	"fmt"
	"net/url"
	"sync/atomic"
	"time"

	"vouch/tools/faults/load"
	"vouch/tools/faults/rig"
	"vouch/tools/faults/workload"
)

// ofProducers are the scenarios in which samples go missing before any server has seen them.
var ofProducers = []scenario{
	{name: "producers", about: "scrapes fail, collectors die, queues stall, limits refuse, and pods come and go", script: producers(func(*stage) {}, nil),
		flags: lowLimits, demands: oneServerLost, short: true, seconds: 105},
	{name: "producers-kill", about: "likewise, on five, of which one is killed and then one frozen", script: producers(killThenFreeze, nil),
		flags: lowLimits, servers: 5, shards: 10, demands: oneOfManyLost},
	{name: "forgetting", about: "producers, and then 20 minutes in which ended series leave memory and come back", script: producers(func(*stage) {}, outlastEndedSeries),
		flags: lowLimits, demands: oneServerLost, seconds: 1380},
}

var lowLimits = []string{"--max-series", "40", "--max-label-bytes", "32768"}

func killThenFreeze(s *stage) {
	s.lean(1)
	s.wait(3)
	s.Pause(s.Servers[2])
	s.wait(12)
	s.Resume(s.Servers[2])
}

// A scraped is a producer of the troubled fleet that has a collector.
type scraped struct {
	workload.Producer
	*rig.Process
	failing atomic.Bool
}

func (s *stage) scrape(f *load.Troubled, id, job string) *scraped {
	x := &scraped{Producer: workload.Producer{ID: id, Job: job, Depot: "east"}}
	x.Process = s.AddCollector(id+"-"+job, x.Producer, f.Target(&x.failing), rig.Seeds(s.servers))
	s.Start(x.Process)
	return x
}

// producers has every trouble begin at once, lets meanwhile harm the servers, and then ends those that do end.
// afterwards may be nil.
func producers(meanwhile func(*stage), afterwards func(*stage, *pushers)) func(*stage) {
	jobs := []string{"scraped-failing", "scraped-dead", "scraped-probed", "scraped-probe", "stalled", "lossy", "twins", "late", "exports", "churn", "limited", "pods"}
	return func(s *stage) {
		s.load.WithTroubled(s.ctx, jobs, func(f *load.Troubled) {
			failing, stopped, wiped := s.scrape(f, "failing", "scraped-failing"), s.scrape(f, "stopped", "scraped-dead"), s.scrape(f, "wiped", "scraped-dead")
			probed := s.scrape(f, "probed", "scraped-probed")
			s.scrape(f, "probed", "scraped-probe")
			pushers := startPushers(f)
			s.wait(20)

			f.Away([]workload.Producer{stopped.Producer, wiped.Producer, probed.Producer}, func() {
				s.Stop(stopped.Process)
				s.Kill(wiped.Process, probed.Process)
				s.Wipe(wiped.Process)
				failing.failing.Store(true)
				pushers.trouble()
				end := time.Now().Add(20 * time.Second)
				meanwhile(s)
				s.wait(time.Until(end).Seconds())
				s.Start(stopped.Process, wiped.Process, probed.Process)
			})
			failing.failing.Store(false)
			pushers.recover()
			s.wait(30)
			if afterwards != nil {
				afterwards(s, pushers)
			}
		})
	}
}

// outlastEndedSeries ends series with so many labels that they leave memory after 15 minutes, and not after two hours.
// One producer's then come back. Another's have successors, for which there is room only if they have left.
func outlastEndedSeries(s *stage, p *pushers) {
	const series, padding = 10, 2000
	returning := p.exports
	renamed := p.Push(&load.Sender{ID: "renamed", Job: "exports", Depot: "west", OTLP: true})
	export := func(n int64) {
		returning.Extra.Store(n)
		renamed.Extra.Store(n)
	}
	awaitAll := func(what string) {
		all := url.QueryEscape(fmt.Sprintf(`count(level{job="exports", part=~".*x"}) == %d`, 2*series))
		s.await(what, func() bool {
			data := s.load.Get(s.ctx, s.Servers[0].URL+"/api/v1/query?query="+all).Reply().Data
			return data != nil && len(data.Result) == 1
		})
	}
	returning.Padding.Store(padding)
	renamed.Padding.Store(padding)
	export(series)
	awaitAll("the series that will end are saved")
	s.wait(20)
	export(0)
	s.wait(17 * 60)

	s.lean(1)
	renamed.Padding.Add(1)
	export(series)
	awaitAll("the ended series have made room")
	s.wait(40)
}

type pushers struct {
	*load.Troubled
	stalled, lossy, west, exports, churn, many, long *load.Sender
	pods                                             []*load.Sender
}

func startPushers(f *load.Troubled) *pushers {
	push := func(id, job string) *load.Sender { return f.Push(&load.Sender{ID: id, Job: job, Depot: "east"}) }
	p := &pushers{Troubled: f, stalled: push("stalled", "stalled"), lossy: push("lossy", "lossy"), churn: push("churn", "churn"),
		many: push("many", "limited"), long: push("long", "limited"),
		west:    f.Push(&load.Sender{ID: "twins", Job: "twins", Depot: "west"}),
		exports: f.Push(&load.Sender{ID: "exports", Job: "exports", Depot: "east", OTLP: true})}
	push("twins", "twins")
	push("timely", "late")
	f.Push(&load.Sender{ID: "late", Job: "late", Depot: "east", Delay: 12 * time.Second})
	for i := range 4 {
		p.pods = append(p.pods, push(fmt.Sprint("pod-", i), "pods"))
	}
	return p
}

// trouble replaces three pods of four, and scales the last away.
func (p *pushers) trouble() {
	p.stalled.Stalled.Store(true)
	p.lossy.Lose.Store(1)
	p.west.Gone.Store(true)
	p.exports.Batch.Add(1)
	p.churn.Batch.Add(1)
	p.many.Extra.Store(50)
	p.long.Padding.Store(8000)
	p.long.Extra.Store(6)
	for i, old := range p.pods {
		old.Gone.Store(true)
		if i > 0 {
			p.Push(&load.Sender{ID: "new-" + old.ID, Job: old.Job, Depot: old.Depot})
			p.Ledger.Replaced(old.ID)
		}
	}
}

func (p *pushers) recover() {
	p.stalled.Stalled.Store(false)
	p.lossy.Lose.Store(8)
	p.exports.Batch.Add(1)
	p.many.Extra.Store(0)
	p.long.Extra.Store(0)
}
