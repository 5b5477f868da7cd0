package e2e_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/batch"
	"vouch/tools/harness"
)

// askRaw returns the status and the body of a GET under /api/v1. params are names and values in turn.
func askRaw(t *testing.T, server, path string, params ...string) string {
	t.Helper()
	form := url.Values{}
	for pair := range slices.Chunk(params, 2) {
		form.Set(pair[0], pair[1])
	}
	reply, err := harness.Do(t.Context(), "GET", server+"/api/v1/"+path+"?"+form.Encode(), nil)
	if err != nil {
		return err.Error()
	}
	return reply.Status + " " + reply.Text
}

// uncertified is an error unless a reply is a success that says first of all that it is not certified.
func uncertified(reply string, parts ...string) error {
	var body struct {
		Certified *bool
		Warnings  []string
	}
	text, ok := strings.CutPrefix(reply, "200 OK ")
	if !ok || json.Unmarshal([]byte(text), &body) != nil || body.Certified == nil || *body.Certified ||
		len(body.Warnings) == 0 || !strings.Contains(body.Warnings[0], "not certified") || strings.Contains(text, `"cut"`) {
		return fmt.Errorf("this is no uncertified answer: %s", reply)
	}
	return lacks(reply, parts...)
}

func TestALoneSurvivorSaysWhoIsMissingAndShowsWhatItHas(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--shards", "2")
	declareCounts(t, c)
	pushOneByOne(t, c, "before", 5)
	firstCountIs(t, c, "before", 5)
	ask := func(server string, params ...string) string {
		return askRaw(t, server, "query", append(params, "query", countOf("before"), "min_coverage", "0", "max_staleness", "5m")...)
	}
	if reply := ask(c.Query[0], "unconfirmed", "allow"); !strings.HasPrefix(reply, "200") || strings.Contains(reply, "certified") {
		t.Fatalf("a healthy cluster answers %s", reply)
	}
	harness.Must(t, lacks(ask(c.Query[0], "unconfirmed", "yes"), "400"))

	c.Kill("server-1")
	c.Kill("server-2")
	const advice = "bring back server-1 or server-2"
	harness.Eventually(t, func() error {
		return lacks(ask(c.Query[0]), "503", `"refused":"unavailable"`, "majority is lost", advice)
	})
	status, _ := c.Vouch("status")
	harness.Must(t, lacks(status, advice, "waiting for a majority"))
	if strings.Contains(status, "catching up") || strings.Contains(status, "server-0 has no") {
		t.Errorf("the survivor is blamed:\n%s", status)
	}

	shows := func() error {
		output, _ := c.Vouch("query", "--unconfirmed=allow", "--min-coverage=0", countOf("before"))
		return errors.Join(
			lacks(output, "{}  5", "not certified"),
			uncertified(ask(c.Query[0], "unconfirmed", "allow"), `,"5"]`, advice, `"certified":false,"plan"`),
			uncertified(ask(c.Push[0], "unconfirmed", "allow"), `,"5"]`),
			uncertified(askRaw(t, c.Query[0], "query", "query", "vector(1) or never", "max_staleness", "1s", "unconfirmed", "allow"), `,"1"]`),
			uncertified(askRaw(t, c.Query[0], "query", "query", "vouch_producer_up", "unconfirmed", "allow")),
			uncertified(askRaw(t, c.Query[0], "label/instance/values", "unconfirmed", "allow"), `["before"]`),
			lacks(askRaw(t, c.Query[0], "label/instance/values"), "503", advice),
			lacks(ask(c.Query[0]), "503"))
	}
	harness.Must(t, shows())

	// It has taken no checkpoint yet, so after a crash all of this comes from its own log.
	c.Kill("server-0")
	c.Restart("server-0")
	harness.Eventually(t, shows)
	harness.Must(t, lacks(ask(c.Query[0]), "503", advice))

	c.Restart("server-1")
	firstAnswer := awaitSeries(t, c, 0, countOf("before"), "min_coverage", "0")
	if len(firstAnswer) != 1 || firstAnswer[0].Values[0].Value != 5 {
		t.Errorf("with a majority again, the count is %v", firstAnswer)
	}
}

// producerIn returns the name of one that a shard has.
func producerIn(shard, shards int) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint("host", i); batch.ShardOf(name, shards) == shard {
			return name
		}
	}
}

// partialOutage finds two servers whose loss takes the majority of one shard, but not of another or of the cluster's own logs.
func partialOutage(t *testing.T, c *harness.Cluster) (victims []string, sick, healthy int) {
	t.Helper()
	status, err := c.Server(0).Status(t.Context())
	harness.Must(t, err)
	for i, a := range status.Placement.Servers {
		for _, b := range status.Placement.Servers[:i] {
			lost := func(log string) bool { return slices.Contains(a.Streams, log) && slices.Contains(b.Streams, log) }
			sick, healthy = -1, -1
			for shard := range status.Shards {
				if lost(fmt.Sprint("shard-", shard)) {
					sick = shard
				} else {
					healthy = shard
				}
			}
			if sick >= 0 && healthy >= 0 && !lost("alerts") && !lost("control") {
				return []string{b.Name, a.Name}, sick, healthy
			}
		}
	}
	t.Fatalf("no two servers will do in %+v", status.Placement)
	return nil, 0, 0
}

func TestQueriesAndRulesOnHealthyShardsOutliveAnotherShardsMajority(t *testing.T) {
	t.Parallel()
	const shards = 8
	c := harness.Up(t, "--nodes", "5", "--shards", fmt.Sprint(shards))
	awaitSettled(t, c)
	victims, sickShard, healthyShard := partialOutage(t, c)
	sick, healthy := producerIn(sickShard, shards), producerIn(healthyShard, shards)
	push := func(producer string, v float64) {
		sample := harness.Sample{Labels: labels.FromStrings("__name__", "heat", "instance", producer, "site", producer), T: time.Now().UnixMilli(), V: v}
		harness.Eventually(t, func() error { return harness.Write(t.Context(), c.Push[0], sample) })
	}
	harness.Must(t, c.Server(0).PutRules(t.Context(), "heat.yml", fmt.Appendf(nil, `
groups:
  - name: heat
    interval: 1s
    rules:
      - {alert: Hot, expr: 'heat{instance=%q} > 1'}
      - {alert: AnyHot, expr: 'max(heat) > 1'}
`, healthy)))
	push(sick, 1)
	push(healthy, 1)
	for server := range c.Query {
		awaitValue(t, c, server, 2, "count(heat)", "min_coverage", "0", "source", "exact")
	}

	var survivors []string
	for i, url := range c.Query {
		if name := fmt.Sprint("server-", i); slices.Contains(victims, name) {
			c.Kill(name)
		} else {
			survivors = append(survivors, url)
		}
	}
	c.Use(survivors)
	advice := fmt.Sprintf("bring back %s or %s", victims[0], victims[1])
	for _, server := range survivors {
		harness.Eventually(t, func() error { return lacks(askRaw(t, server, "query", "query", "heat"), "503", advice) })
	}

	push(healthy, 2)
	own := fmt.Sprintf("heat{instance=%q}", healthy)
	for i, server := range survivors {
		harness.Eventually(t, func() error {
			push(healthy, 2)
			return lacks(askRaw(t, server, "query", "query", own), "200", `,"2"]`)
		})
		cut := cutOf(t, c, own)
		awaitValue(t, c, i, 2, fmt.Sprintf("sum(heat{instance=~%q})", healthy+"|"+producerIn(healthyShard, shards)), "cut", cut, "min_coverage", "0")
		harness.Must(t, lacks(askRaw(t, server, "series", "match[]", own), "200", healthy))

		// The sick shard may have acknowledged a series that these match, whatever its roster last said.
		for _, expr := range []string{fmt.Sprintf("heat{site=%q}", healthy), own + " or heat", fmt.Sprintf("heat{instance!=%q}", sick), fmt.Sprintf("heat{instance=~%q}", healthy+".*")} {
			harness.Must(t, lacks(askRaw(t, server, "query", "query", expr), "503", advice))
		}
		harness.Eventually(t, func() error { // Two of the survivors only mirror the sick shard.
			return uncertified(askRaw(t, server, "query", "query", "count(heat)", "min_coverage", "0", "source", "exact", "unconfirmed", "allow"), `,"2"]`)
		})
	}

	harness.Eventually(t, func() error {
		push(healthy, 2)
		alerts := askRaw(t, survivors[0], "alerts")
		if strings.Contains(alerts, "AnyHot") {
			t.Fatalf("a rule was decided without a shard: %s", alerts)
		}
		return lacks(alerts, `"alertname":"Hot"`)
	})

	// A cut that lacks a shard is good for its own query, and for no query that needs that shard.
	cut := cutOf(t, c, own)
	c.Restart(victims[0])
	awaitValue(t, c, 0, 2, "count(heat)", "min_coverage", "0")
	awaitValue(t, c, 0, 2, own, "min_coverage", "0", "cut", cut)
	harness.Eventually(t, func() error {
		reply := askRaw(t, survivors[0], "query", "query", "count(heat)", "min_coverage", "0", "cut", cut)
		if strings.HasPrefix(reply, "200") {
			t.Fatalf("it answers without the shard: %s", reply)
		}
		return lacks(reply, "cut_expired", "without a shard")
	})
}
