package query_test

import (
	"fmt"
	"strings"
	"testing"

	"vouch/internal/certificate"
	"vouch/internal/query/querytest"
)

// wantMembers checks an answer's value, or that it is withheld, how many it requires, and whom it names.
func (s *scene) wantMembers(expr string, at int, value string, required int, named ...string) {
	s.t.Helper()
	for _, source := range []certificate.Source{certificate.Auto, certificate.Exact} {
		a, err := s.Ask(expr, querytest.At(fromStart(at)), querytest.From(source))
		got := "withheld"
		if err == nil {
			_, got, _ = strings.Cut(strings.Split(a.Value.String(), " @")[0], "=> ")
		}
		var names []string
		for _, p := range a.Certificate.Producers.Absent {
			names = append(names, p.Name()+" "+p.State)
		}
		if got != value || a.Certificate.Producers.Required != required || fmt.Sprint(names) != fmt.Sprint(named) {
			s.t.Errorf("%s at %d is %s, requires %d and names %q (%v)", expr, at, got, a.Certificate.Producers.Required, names, err)
		}
	}
}

func TestHostsWithoutAnInstanceCountAsProducers(t *testing.T) {
	s := newScene(t, `sum(cpu)`)
	start := func(host string) { s.senders[host] = &sender{series: fmt.Sprintf("cpu{host=%q} 1", host), every: 10} }
	for host := range strings.SplitSeq("abcdef", "") {
		start(host)
	}
	s.until(100)
	s.wantMembers(`sum(cpu)`, 95, "6", 6)
	s.wantMembers(`sum(cpu{host=~"a|b"})`, 95, "2", 2)

	delete(s.senders, "a")
	s.until(500)
	s.wantMembers(`sum(cpu)`, 495, "5", 5, `{host="a"} absent`)
	s.wantMembers(`sum(cpu{host="a"})`, 495, "withheld", 0, `{host="a"} absent`)
	s.wantMembers(`sum(cpu{host="b"})`, 495, "1", 1)

	delete(s.senders, "b")
	s.until(550)
	s.wantMembers(`sum(cpu)`, 545, "withheld", 4, `{host="a"} absent`, `{host="b"} absent`)
	start("g") // It replaces one.
	s.until(600)
	s.wantMembers(`sum(cpu)`, 595, "6", 5, `{host="a"} absent`, `{host="b"} absent`)

	start("a")
	start("b")
	s.until(700)
	s.Restart()
	s.wantMembers(`sum(cpu)`, 695, "7", 7)
	s.wantMembers(`sum(cpu)`, 495, "5", 7, `{host="a"} gap`)
}

func TestClustersThatShareAnInstanceCountAsProducers(t *testing.T) {
	s := newScene(t, `sum(pods)`)
	for _, cluster := range []string{"east", "north", "west"} {
		s.senders[cluster] = &sender{series: fmt.Sprintf("up{instance='k',job='j',cluster=%q} 1\npods{instance='k',job='j',cluster=%[1]q} 10", cluster), every: 10}
	}
	s.until(100)
	delete(s.senders, "east")
	s.until(600)
	s.wantMembers(`sum(pods)`, 595, "20", 2, `k{cluster="east"} absent`)
	s.wantMembers(`sum by (instance) (pods)`, 595, "20", 2, `k{cluster="east"} absent`)
	s.until(1100)
	s.wantMembers(`sum(pods)`, 1095, "20", 2, `k{cluster="east"} down`)
	clear(s.senders)
	s.until(1200)
	s.wantMembers(`sum(pods)`, 1195, "withheld", 0, `k{cluster="east"} down`, `k{cluster="north"} absent`, `k{cluster="west"} absent`)
}

// Envoy and Elasticsearch give their own series a label cluster.
func TestATargetsOwnLabelMakesNoMembers(t *testing.T) {
	s := newScene(t)
	s.senders["a"] = &sender{series: "up{instance='a',job='j'} 1\nx{instance='a',job='j',cluster='1'} 1\nx{instance='a',job='j',cluster='2'} 1", every: 10}
	s.until(100)
	s.wantMembers(`sum(x)`, 95, "2", 1)
}

func TestACertificateGivesItsWeakestEvidence(t *testing.T) {
	s := newScene(t)
	s.senders["a"] = &sender{series: "x{instance='a'} 1", every: 10, scrapes: true}
	s.senders["b"] = &sender{series: "up{instance='b',job='j'} 1\nx{instance='b',job='j'} 1", every: 10}
	s.senders["c"] = &sender{series: "x{instance='c'} 1", every: 10}
	s.senders["d"] = &sender{series: "up{instance='d',job='j'} 1\nx{instance='d',job='other'} 1", every: 10}
	s.until(60)
	for hosts, want := range map[string]string{"a": "attested", "a|b": "scraped", "a|b|c": "inferred", "d": "inferred", "none": ""} {
		a, err := s.Ask(fmt.Sprintf(`x{instance=~%q}`, hosts), querytest.At(fromStart(55)))
		if err != nil || a.Certificate.Evidence != want {
			t.Errorf("%s: %q (%v)", hosts, a.Certificate.Evidence, err)
		}
	}
}
