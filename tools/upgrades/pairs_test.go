package upgrades_test

import (
	"context"
	"fmt"
	"math"
	"net/url"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"vouch/internal/cli/client"
	"vouch/internal/sched/pause"
	"vouch/tools/harness"
)

const pairedHosts = 4

// A pair scrapes its hosts every second. Each replica fails some scrapes, and is cut off now and then, at other times for each host.
// Those are the troubles that the two releases judge differently.
type pair struct {
	*traffic
	sent  [2]int // the values that are acknowledged, by replica. It belongs to the pushers until they are stopped
	clean map[instantOf]string
}

func (tr *traffic) startPair() *pair {
	p := &pair{traffic: tr, clean: map[instantOf]string{}}
	for replica := range p.sent {
		tr.running.Go(func() { p.keepScraping(tr.ctx, replica) })
	}
	return p
}

func (p *pair) keepScraping(ctx context.Context, replica int) {
	var waiting [pairedHosts][]harness.Sample
	for at := time.Now().Unix() - 30; ctx.Err() == nil; at++ {
		t := 1000*at + 400*int64(replica)
		pause.For(ctx, time.Until(time.UnixMilli(t)))
		for host := range waiting {
			phase := (at + int64(7*host+9*replica)) % 23
			fails, isCutOff := phase < 3, 8 <= phase && phase < 13
			add := func(metric string, v float64) {
				l := labels.FromStrings("__name__", metric, "instance", fmt.Sprint("paired-", host), "job", "pair", "__replica__", fmt.Sprint("r", replica))
				waiting[host] = append(waiting[host], harness.Sample{Labels: l, T: t, V: v})
			}
			if fails {
				add("up", 0)
			} else {
				add("up", 1)
				add("paired_total", float64(t))
				p.sent[replica]++
			}
			if phase == 0 {
				add("paired_total", math.Float64frombits(value.StaleNaN))
			}
			if !isCutOff || ctx.Err() != nil {
				p.send(&waiting[host])
			}
		}
	}
	for host := range waiting {
		p.send(&waiting[host])
	}
}

func (p *pair) send(waiting *[]harness.Sample) {
	for len(*waiting) > 0 && harness.Write(p.t.Context(), p.gateway(), *waiting...) != nil && pause.For(p.t.Context(), 100*time.Millisecond) {
	}
	*waiting = nil
}

type instantOf struct {
	host int
	at   int64
}

// ask gives the whole reply in place of an answer that is refused, or that ends before its time.
// It reads raw samples, since summaries would move a recent time to their last step.
func (p *pair) ask(server int, q instantOf) (answer string, isClean bool) {
	reply, err := client.New(p.url(server), nil).Query(p.t.Context(), url.Values{
		"query": {fmt.Sprintf(`paired_total{instance="paired-%d"}`, q.host)}, "time": {fmt.Sprint(q.at)}, "min_coverage": {"0"}, "source": {"exact"}})
	if err != nil {
		return err.Error(), false
	} else if reply.Err() != nil || reply.Certificate.Watermark < float64(q.at) {
		return string(reply.JSON), false
	}
	return fmt.Sprint("[", reply.Data.Series, "]"), len(reply.Warnings) == 0
}

// noteCleanAnswers asks about the last seconds, for which backlogs may still come.
func (p *pair) noteCleanAnswers() {
	now := time.Now().Unix()
	for at := now - 20; at < now; at++ {
		for host := range pairedHosts {
			q := instantOf{host, at}
			if answer, isClean := p.ask(host%len(p.servers), q); isClean && p.clean[q] == "" {
				p.clean[q] = answer
			}
		}
	}
}

// judge follows that of the traffic.
func (p *pair) judge() {
	for replica, sent := range p.sent {
		p.await(float64(sent), time.Now().Unix()+2, fmt.Sprintf(`sum(count_over_time(paired_total{__sender__="r%d"}[1h]))`, replica))
	}
	if len(p.clean) < 10*pairedHosts {
		p.t.Errorf("only %d answers about the pair were clean", len(p.clean))
	}
	for q, was := range p.clean {
		for server := range p.servers {
			if is, _ := p.ask(server, q); is != was {
				p.t.Errorf("%+v gave %s, and on server %d now gives %s", q, was, server, is)
			}
		}
	}
}
