package absence_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"vouch/tools/faults/produced"
	"vouch/tools/harness"
)

const (
	minute = 60
	strict = "min_coverage=1"
	loose  = "min_coverage=0"
)

func TestTheInterface(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--max-series", "12", "--absence-for", `{job="patient"} overdue=10m; {job="brief"} overdue=2s down-after=12s retire-after=30s`)
	trials(t, c, map[string]func(trial){
		"an overdue producer is named until it catches up": overdue,
		"groups are withheld by their coverage":            coverage,
		"after 15m it is down":                             down,
		"a gap is named until it is filled":                gap,
		"a long gap counts for 15m":                        longGap,
		"a failing scrape ends nothing":                    failing,
		"refused samples are named":                        limited,
		"one stream does not vouch for another":            streams,
		"an overdue series ends after 5m":                  ending,
		"retiring changes only later steps":                retiring,
		"the times can be set by label":                    byLabel,
		"replaced pods do not count":                       replaced,
		"a steady delay is waited for, or named":           delayed,
		"a new target on a long interval is answered":      slowTarget,
		"series without the label are one producer":        unlabelled,
		"an export ends what it leaves out":                leftOut,
		"a collector's failing scrape":                     scrapeFails,
		"a stopped collector has not signed off":           collectorStops,
	})
}

func overdue(t trial) {
	t.plan(`sum(od)`)
	t.live(-minute, `od{instance="od-a"}`, `od_other{instance="od-a"}`)
	t.push(t.samples(-minute, 0, 5, 10, `od{instance="od-b"}`))
	t.await(`sum(od)`, "11")
	t.until(12) // It is due at 5, and overdue at 15.
	if r := t.ask(`sum(od)`); gist(r) != "11" && t.now() < 15 || gist(r) == "11" && r.Certificate.Watermark >= float64(t.time(5).Unix()) {
		t.Errorf("it should be waited for: %s", r.JSON)
	}
	t.await(`sum(od)`, "11; od-b absent")
	certifies := func(source string, watermark int) {
		r := t.ask(`sum(od)`, source)
		if c := r.Certificate; c.Producers.Required != 1 || c.Producers.AbsentCount != 1 || c.Producers.Absent[0].Through != float64(t.start.Unix()) ||
			c.Watermark < float64(t.time(watermark).Unix()) || !strings.Contains(r.Warnings[len(r.Warnings)-1], "od-b") {
			t.Errorf("with %s, the certificate is wrong: %s", source, r.JSON)
		}
	}
	certifies("source=exact", 10)
	t.want(`sum(od)`, "11", strict, t.at(-30))
	t.wantByNextStep(`sum(od)`, "incomplete; od-b absent", strict)
	certifies("source=auto", 1)
	t.want(`sum(od{instance!="od-b"})`, "1", strict)
	t.want(`od_other`, "1", strict)

	t.until(25)
	t.push(t.samples(5, 5, 5, 10, `od{instance="od-b"}`))
	t.want(`sum(od)`, "11; od-b absent") // It has not caught up.
	t.push(t.samples(10, t.now()+5, 5, 10, `od{instance="od-b"}`))
	t.await(`sum(count_over_time(od{instance="od-b"}[1m]))`, "12", strict)
}

func coverage(t trial) {
	t.plan(`sum by (depot) (cv)`, `avg(sum by (instance) (cv))`)
	for depot, hosts := range map[string][2]int{"dark": {0, 2}, "pair": {1, 1}, "short": {8, 2}, "large": {18, 2}} {
		var alive []string
		for i := range hosts[0] + hosts[1] {
			host := fmt.Sprintf(`{instance="cv-%s-%d",depot=%q}`, depot, i, depot)
			if i < hosts[0] {
				alive = append(alive, "cv"+host)
			} else {
				t.push(t.samples(-3*minute, -minute, 5, 1, "cv"+host, "up"+host))
			}
		}
		if alive != nil {
			t.live(-3*minute, alive...)
		}
	}
	const dark = "cv-dark-0 absent; cv-dark-1 absent"
	const all = dark + "; cv-large-18 absent; cv-large-19 absent; cv-pair-1 absent; cv-short-8 absent; cv-short-9 absent"
	t.await(`sum by (depot) (cv)`, "2 20; "+all+"; 2 withheld")
	t.want(`sum by (depot) (cv)`, "10 2 20; "+all+"; 1 withheld", "min_coverage=0.8")
	t.want(`sum by (depot) (cv)`, "10 2 2 20; "+all, loose)
	t.want(`sum by (depot) (cv)`, "incomplete; "+all, strict)
	t.want(`sum by (depot) (cv)`, "10 2 2 20", strict, t.at(-90))
	t.want(`topk(9, sum by (depot) (cv))`, "2 20; "+all+"; 2 withheld")
	t.want(`avg(sum by (instance) (cv{depot="pair"}))`, "1; cv-pair-1 absent")
	t.want(`sum(cv{depot="pair"}) / sum(cv{depot="dark"})`, "incomplete; "+dark+"; cv-pair-1 absent")
	t.want(`sum(rate(cv{depot="dark"}[30s])) or vector(0)`, "incomplete; "+dark)
	t.want(`absent_over_time(cv{depot="dark"}[30s])`, "1; "+dark, strict)
	t.want(`absent(cv{depot="dark"})`, "nothing; "+dark, strict)
	t.want(`present_over_time(cv{depot="dark"}[5m])`, "1 1; "+dark, strict)
	t.want(`sum(up{depot="dark"})`, "2; "+dark, strict)
}

func down(t trial) {
	t.live(-20*minute, `dn{instance="dn-a"}`)
	t.push(t.samples(-20*minute, -16*minute, 15, 1, `dn{instance="dn-b"}`, `dn{instance="dn-c"}`))
	t.push(t.samples(-20*minute, -14*minute, 15, 1, `dn{instance="dn-d"}`))
	t.await(`sum(dn)`, "1; dn-b down; dn-c down; dn-d absent")
	t.want(`sum(dn{instance!="dn-d"})`, "1; dn-b down; dn-c down", strict)
	t.want(`sum(dn{instance!="dn-d"})`, "incomplete; dn-b down; dn-c down", t.at(-10*minute))
}

func gap(t trial) {
	const holed, whole = `gp{instance="gp",lane="a"}`, `gp{instance="gp",lane="b"}`
	t.plan(`sum(gp)`, `sum(count_over_time(gp[1m]))`)
	t.push(t.samples(-10*minute, -5*minute, 1, 1, holed), t.samples(-4*minute, -1, 1, 1, holed), t.samples(-10*minute, -1, 1, 1, whole))
	t.live(0, holed, whole)
	const named = `gp gap {lane="a"}`
	t.await(`sum(count_over_time(gp[1m]))`, "120", strict)
	t.want(`sum(gp)`, "2", strict, t.at(-5*minute))
	t.want(`sum(gp)`, "incomplete; "+named, t.at(-270))
	t.want(`gp`, "1; "+named+"; 1 withheld", t.at(-270))
	t.want(whole, "1", strict, t.at(-270))
	t.want(`sum(count_over_time(gp[1m]))`, "91; "+named, strict, t.at(-210))
	t.want(`sum(count_over_time(gp[1m]))`, "120", strict, t.at(-180))
	t.want(`sum(count_over_time(gp[1m] offset 3m))`, "91; "+named, strict, t.at(-30))
	t.want(`min_over_time(sum(count_over_time(gp[10s]))[2m:10s] offset 1m)`, "incomplete; "+named, t.at(-120))
	t.want(`sum(count_over_time(gp[30d]))`, "1141; "+named, strict, t.at(-1))

	t.push(t.samples(-299, -271, 1, 1, holed))
	t.want(`sum(gp)`, "2", strict, t.at(-280))
	t.want(`sum(gp)`, "incomplete; "+named, t.at(-260))
	t.push(t.samples(-270, -241, 1, 1, holed))
	t.want(`sum(count_over_time(gp[30d]))`, "1200", strict, t.at(-1))
}

func longGap(t trial) {
	t.live(-60*minute, `lg{instance="lg-a"}`)
	t.push(t.samples(-60*minute, -50*minute, 1, 1, `lg{instance="lg-b"}`))
	t.live(-10*minute, `lg{instance="lg-b"}`)
	t.await(`sum(lg)`, "2", strict)
	t.want(`sum(lg)`, "incomplete; lg-b gap", strict, t.at(-40*minute))
	t.want(`sum(lg)`, "1; lg-b gap", strict, t.at(-30*minute))
}

func failing(t trial) {
	const up, x, other = `up{instance="fl",job="a"}`, `fl{instance="fl",job="a"}`, `fl{instance="fl",job="b"}`
	for at := -40 * minute; at < 0; at += 5 * minute { // As a Prometheus would, which sends its markers once.
		fails := at >= -30*minute && at < -10*minute
		scrapes := t.samples(at, at+5*minute-1, 1, 1, up, x, other)
		if fails {
			scrapes = slices.Concat(t.samples(at, at+5*minute-1, 1, 0, up), t.samples(at, at+5*minute-1, 1, 1, other))
		}
		if at == -30*minute {
			scrapes = append(scrapes, t.samples(at, at, 1, produced.Stale, x)...)
		}
		t.push(scrapes)
	}
	t.live(0, up, x, other)
	const named = `fl failing {__name__="fl", job="a"}`
	t.await(`sum(fl)`, "2", strict)
	t.want(`sum(fl{job="a"}) or vector(0)`, "incomplete; "+named, t.at(-25*minute))
	t.want(`sum by (job) (fl)`, "1; "+named+"; 1 withheld", t.at(-25*minute))
	t.want(`sum by (job) (fl)`, "1; "+named+"; 1 withheld", t.at(-12*minute))
	t.want(other, "1", strict, t.at(-25*minute))
	t.want(up, "0", strict, t.at(-25*minute))
	t.want(`sum(count_over_time(fl{job="a"}[20m]))`, "600; "+named, strict, t.at(-1))
}

func limited(t trial) {
	series := func(name string, from, to int) (all []string) {
		for i := from; i < to; i++ {
			all = append(all, fmt.Sprintf(`%s{instance="lm",n="%d"}`, name, i))
		}
		return all
	}
	t.live(-minute, series("lm_kept", 0, 2)...)
	t.push(t.samples(-minute, 0, 1, 1, series("lm_old", 0, 10)...))
	if err := t.write(t.Context(), t.samples(-30, -20, 1, 1, series("lm_new", 0, 10)...)); err == nil || !strings.Contains(err.Error(), "limit") {
		t.Errorf("beyond the limit: %v", err)
	}
	const named = `lm limited {__name__="lm_new"}`
	t.await(`sum(lm_new) or vector(0)`, "incomplete; "+named, t.at(-25))
	t.want(`sum(lm_new) or vector(0)`, "0", t.at(-40))
	t.want(`sum(lm_kept)`, "2", strict, t.at(-25))

	t.push(t.samples(1, 1, 1, produced.Stale, series("lm_old", 0, 10)...))
	t.keep(2, 0, series("lm_new", 0, 10)...)
	t.await(`sum(lm_new)`, "10", strict)
	t.want(`sum(lm_new)`, "incomplete; "+named, t.at(-25))
	if r := t.ask(`sum(count_over_time(lm_new[1h]))`, strict); !strings.HasSuffix(gist(r), "0; "+named) {
		t.Errorf("a window over the refusals should be shown, and name them: %s", r.JSON)
	}
}

func streams(t trial) {
	t.plan(`sum(st)`)
	t.live(-minute, `st{instance="st",cluster="east"}`, `up{instance="st",cluster="east"}`)
	t.push(t.samples(-minute, 0, 1, 1, `st{instance="st",cluster="west"}`, `up{instance="st",cluster="west"}`))
	const named = `st absent {cluster="west"}`
	t.await(`sum by (cluster) (st)`, "1; "+named+"; 1 withheld")
	t.wantByNextStep(`sum(st{cluster="west"}) or vector(0)`, "incomplete; "+named)
	t.want(`sum(st{cluster="east"})`, "1", strict)
}

func ending(t trial) {
	t.push(t.samples(-20*minute, -10*minute, 1, 1, `en{instance="en",pod="old"}`), t.samples(-20*minute, -3*minute, 1, 1, `en_young{instance="en"}`),
		t.samples(-20*minute, -1, 1, 1, `en{instance="en",pod="kept"}`))
	t.live(0, `en{instance="en",pod="kept"}`)
	t.await(`en_young`, `incomplete; en absent {__name__="en_young"}`)
	t.want(`sum(en)`, `incomplete; en absent {__name__="en", pod="old"}`) // In a backlog, it may yet come by another queue.
	if *lasting < 6*time.Minute && !harness.InCI() {
		return
	}
	t.until(5*minute + 15)
	t.await(`sum(en)`, "1", strict)
	t.want(`sum(en)`, "1", strict, t.at(-4*minute))
	t.want(`sum(en)`, `2; en gap {__name__="en", pod="old"}`, loose, t.at(-8*minute))
}

func retiring(t trial) {
	t.live(-5*minute, `rt{instance="rt-a"}`)
	t.push(t.samples(-5*minute, -2*minute, 5, 1, `rt{instance="rt-b"}`, `rt{instance="rt-c"}`))
	t.await(`sum(rt)`, "incomplete; rt-b absent; rt-c absent")
	t.push(t.samples(-115, -115, 5, produced.Stale, `rt{instance="rt-c"}`))
	t.want(`sum(rt)`, "2; rt-b absent")

	response, err := harness.Do(t.Context(), "POST", t.Query[0]+"/api/v1/producers/retire?producer=rt-b", nil)
	if err != nil || response.StatusCode/100 != 2 {
		t.Fatal(err, response.Text)
	}
	t.await(`sum(rt)`, "1", strict)
	t.want(`sum(rt)`, "3", strict, t.at(-3*minute))
	t.want(`sum(rt)`, "incomplete; rt-b gap", strict, t.at(-minute))
}

func byLabel(t trial) {
	t.live(-minute, `bl{instance="bl-a",job="usual"}`)
	t.push(t.samples(-minute, 0, 1, 1, `bl{instance="bl-brief",job="brief"}`, `bl_patient{instance="bl-patient",job="patient"}`))
	t.await(`sum(bl)`, "2; bl-brief absent", loose)
	t.await(`sum(bl)`, "2; bl-brief down", strict, t.at(14))
	t.until(30)
	t.await(`sum(bl)`, "1", strict)
	t.want(`sum(bl)`, "incomplete; bl-brief gap", strict, t.at(5))
	t.want(`sum(bl_patient)`, "1", strict)
	t.want(`sum(bl_patient)`, "stale", "max_staleness=5s")
}

func replaced(t trial) {
	t.plan(`sum by (job) (rp)`)
	for i := range 3 {
		t.push(t.samples(-20*minute, -7*minute+20*i, 1, 1, fmt.Sprintf(`rp{instance="rp-old-%d",job="shop"}`, i)))
		t.live(-7*minute+20*i-5, fmt.Sprintf(`rp{instance="rp-new-%d",job="shop"}`, i))
	}
	const old = "rp-old-0 absent; rp-old-1 absent; rp-old-2 absent"
	t.await(`sum by (job) (rp)`, "3; "+old, strict)
	t.want(`sum by (job) (rp)`, "6; "+old, t.at(-5*minute))

	// Newcomers to another job replace nobody.
	t.push(t.samples(-20*minute, -7*minute, 1, 1, `rq{instance="rq-0",job="db"}`, `rq{instance="rq-1",job="db"}`))
	t.live(-20*minute, `rq{instance="rq-2",job="db"}`)
	t.live(-7*minute, `rq{instance="rq-3",job="web"}`, `rq{instance="rq-4",job="web"}`)
	t.await(`sum by (job) (rq)`, "2; rq-0 absent; rq-1 absent; 1 withheld")
}

func delayed(t trial) {
	t.plan(`sum(dl)`)
	t.live(-2*minute, `dl{instance="dl-a"}`, `dl_other{instance="dl-a"}`)
	t.push(t.samples(-2*minute, -30, 1, 1, `dl{instance="dl-b"}`))
	t.keep(-29, 30, `dl{instance="dl-b"}`)
	t.await(`sum(count_over_time(dl[20s]))`, "40", strict)
	t.want(`sum(dl)`, "2; dl-b absent", "max_staleness=15s")
	t.want(`sum(dl)`, "2", strict, "max_staleness=45s")
	t.want(`dl_other`, "1", "max_staleness=15s")
}

func slowTarget(t trial) {
	t.plan(`sum(sl)`)
	t.push(t.samples(0, 0, minute, 1, `sl{instance="sl-a"}`, `sl{instance="sl-b"}`))
	t.push(t.samples(-2*minute-35, -35, minute, 1, `sm{instance="sm"}`))
	for ; t.now() < 24; t.until(t.now() + 1) {
		if r := t.ask(`sum(sl)`); r.Status != "success" || r.Certificate.WithheldCount > 0 {
			t.Fatalf("after %d s: %s", t.now(), r.JSON)
		}
		t.await(`sum(sm)`, "1", strict)
	}
}

func unlabelled(t trial) {
	t.live(-minute, `ul{site="a"}`)
	t.push(t.samples(-minute, -30, 1, 1, `ul{site="b"}`))
	t.await(`sum by (site) (ul)`, `1;  absent {site="b"}; 1 withheld`)
}
