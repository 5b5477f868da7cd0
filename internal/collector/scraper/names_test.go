package scraper

import (
	"slices"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/relabel"
)

func TestTwoMachinesThatScrapeLocalhostAreNamedAndToldSo(t *testing.T) {
	for _, c := range []struct {
		name, machine string
		ambiguous     bool
	}{{"localhost:9100", "another", true}, {"[::1]:9100", "another", true}, {"localhost:9100", "", false}, {"db-1:9100", "another", false}} {
		withSite(t, func(s *site) {
			other := newSite(s.T, s.cluster)
			other.sink.machine += c.machine
			var wg sync.WaitGroup
			for _, one := range []*site{s, other} {
				wg.Go(func() { one.discoverAs(c.name, "5s", "/").run(6, "x") })
			}
			wg.Wait()
			for _, one := range []*site{s, other} {
				if told := slices.Contains(one.sink.streams.Ambiguous(), c.name); told != c.ambiguous {
					s.Errorf("%+v: that a collector is told is %t", c, told)
				}
			}
			s.expectEverNamed(c.name, map[bool]string{true: "conflict"}[c.ambiguous])
		})
	}
}

func TestARenameHoldsWhereverTheNameCameFromAndOutlastsTheRun(t *testing.T) {
	dir := t.TempDir() + "/targets"
	if err := (renames{}).with("localhost:9100", "debian", 7).with("debian:9100", "debian", 7).save(dir); err != nil {
		t.Fatal(err)
	}
	cfg := &config.Config{ScrapeConfigs: []*config.ScrapeConfig{{JobName: "node"}}}
	rules := readRenames(dir).applyTo(cfg, "instance").ScrapeConfigs[0].RelabelConfigs
	for given, want := range map[[2]string]string{
		{"localhost:9100", ""}:           "debian-00000007:9100",
		{"10.0.0.1:1", "localhost:9100"}: "debian-00000007:9100",
		{"localhost:9100", "db-1"}:       "db-1",
		{"localhost:9090", ""}:           "",
	} {
		target := labels.NewBuilder(labels.FromStrings("__address__", given[0], "instance", given[1]))
		relabel.ProcessBuilder(target, rules...)
		if got := target.Get("instance"); got != want {
			t.Errorf("%v is called %q, want %q", given, got, want)
		}
	}
}
