// Command slos times the error budgets of many SLOs with 30 days behind them, through the HTTP API. It checks every value.
//
//	vouch up --dir /tmp/slos --retention 45d --max-late 32d &
//	slos /tmp/slos/cluster.json
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"net/url"
	"os"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"vouch/internal/cli/client"
)

var (
	slos     = flag.Int("slos", 1000, "how many there are")
	interval = flag.Duration("interval", 15*time.Second, "that of their rules")
	alerts   = flag.Bool("alerts", false, "load each one's two alerts too")
	history  = flag.Duration("history", (30*24+1)*time.Hour, "how much to push first; less if the cluster has the rest from an earlier run")
	phase    = flag.Duration("phase", time.Minute, "how long each measurement takes")
	rounds   = flag.Int("rounds", 3, "how many times to measure")
)

type bench struct {
	Query, Push []string
	Processes   []struct {
		Role string
		PID  int
	}
	want budgets
}

func main() {
	flag.Parse()
	b := &bench{want: budgets{interval.Milliseconds(), map[[2]int64]float64{}}}
	text, err := os.ReadFile(flag.Arg(0))
	if err != nil || json.Unmarshal(text, b) != nil {
		log.Fatal("usage: slos [flags] DIR/cluster.json")
	}
	services := *slos + *rounds
	pushed := b.pushHistory(services)
	go func() {
		for ; ; pushed++ {
			time.Sleep(time.Until(time.UnixMilli((pushed + 1) * minute)))
			push(b.Push[0], 0, services, pushed+1, pushed+1)
		}
	}()
	b.awaitCalm()
	log.Printf("without rules, the servers take %.2f cores", b.cores(func() { time.Sleep(*phase) }))

	began := time.Now()
	b.load(0, *slos)
	log.Printf("loading %d SLOs took %s", *slos, time.Since(began).Round(time.Millisecond))
	for server := range b.Query {
		for _, err := b.read(server, -1, *slos); err != nil; _, err = b.read(server, -1, *slos) {
			log.Printf("server %d: %.200s", server, err)
			time.Sleep(10 * time.Second)
		}
	}
	log.Printf("every server had all the budgets %s after that began", time.Since(began).Round(time.Second))
	b.awaitCalm()
	for loaded := *slos; loaded < services; loaded++ {
		b.measure("steady", *phase, loaded)
		go b.load(loaded, loaded+1)
		b.measure("while one more is loaded", *phase/4, loaded)
	}
}

// pushHistory goes on until it has caught up, and returns its last minute.
func (b *bench) pushHistory(services int) (last int64) {
	const minutesAtOnce, servicesAtOnce = 720, 20
	for last = time.Now().Add(-*history).UnixMilli() / minute; last < time.Now().UnixMilli()/minute; {
		from, to := last+1, min(last+minutesAtOnce, time.Now().UnixMilli()/minute)
		var group errgroup.Group
		group.SetLimit(4)
		for first := 0; first < services; first += servicesAtOnce {
			group.Go(func() error { push(b.Push[0], first, min(first+servicesAtOnce, services), from, to); return nil })
		}
		_ = group.Wait() // A push ends the program if it fails.
		last = to
	}
	return last
}

func (b *bench) load(first, end int) {
	files := map[string][]byte{}
	for service := first; service < end; service++ {
		files[fmt.Sprintf("svc%d.yml", service)] = ruleFile(service, fmt.Sprint(interval.Milliseconds(), "ms"), *alerts)
	}
	if err := client.New(b.Query[0], nil).PutRuleFiles(context.Background(), files); err != nil {
		log.Fatal(err)
	}
}

// cores returns how many the servers take together during some work.
func (b *bench) cores(work func()) float64 {
	seconds := func() (total float64) {
		for _, p := range b.Processes {
			if process, err := procfs.NewProc(p.PID); err == nil && p.Role == "server" {
				stat, _ := process.Stat() // It has none once it has ended, and then the reads fail.
				total += stat.CPUTime()
			}
		}
		return total
	}
	before, began := seconds(), time.Now()
	work()
	return (seconds() - before) / time.Since(began).Seconds()
}

// awaitCalm gives the servers up to five minutes for the work that a load has left them.
func (b *bench) awaitCalm() {
	for range 20 {
		if b.cores(func() { time.Sleep(15 * time.Second) }) < 2 {
			return
		}
	}
}

// read asks for one service's budget, or for those of all if that is negative, and returns how long the reply took.
func (b *bench) read(server, service, loaded int) (time.Duration, error) {
	expr, least := budget, loaded
	if service >= 0 {
		expr, least = fmt.Sprintf(`%s{sloth_service="svc%d"}`, budget, service), 1
	}
	began := time.Now()
	reply, err := client.New(b.Query[server], nil).Query(context.Background(), url.Values{"query": {expr}})
	took := time.Since(began)
	switch {
	case err != nil:
		return took, err
	case reply.Err() != nil:
		return took, reply.Err()
	case len(reply.Data.Series) < least || len(reply.Warnings) > 0:
		return took, fmt.Errorf("%s has %d series, and the warnings %q", expr, len(reply.Data.Series), reply.Warnings)
	}
	for _, s := range reply.Data.Series {
		fmt.Sscanf(string(s.Metric["sloth_service"]), "svc%d", &service)
		at := int64(s.Values[0].Timestamp)
		if got, want := float64(s.Values[0].Value), b.want.at(service, at-at%b.want.interval); math.Abs(got-want) > 1e-9 {
			log.Fatalf("%s is %v at %d, and must be %v", s.Metric, got, at, want)
		}
	}
	return took, nil
}

// measure reads all budgets once a second, and one of them ten times, from each server in turn. A few are read far more than the rest.
func (b *bench) measure(what string, length time.Duration, loaded int) {
	var all, one []time.Duration
	failures, popular := 0, rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 1, uint64(loaded-1))
	cores := b.cores(func() {
		tick := time.Tick(time.Second / 11)
		for n, end := 0, time.Now().Add(length); time.Now().Before(end); n++ {
			<-tick
			service, times := int(popular.Uint64()), &one
			if n%11 == 0 {
				service, times = -1, &all
			}
			took, err := b.read(n%len(b.Query), service, loaded)
			if err != nil {
				log.Print(err)
				failures++
			}
			*times = append(*times, took)
		}
	})
	log.Printf("%s: all budgets %s; one %s; %d failed; the servers take %.2f cores", what, quantiles(all), quantiles(one), failures, cores)
}

func quantiles(times []time.Duration) string {
	slices.Sort(times)
	at := func(share float64) float64 { return times[int(share*float64(len(times)-1))].Seconds() * 1000 }
	return fmt.Sprintf("p50 %.1f, p99 %.1f, max %.1f ms", at(0.5), at(0.99), at(1))
}
