package collectorapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"vouch/internal/clock"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/access"
	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
)

// Peers read 1 MiB of a server's directory, which has these names, and take a server whose directory is longer for unreachable.
func TestHostsWithWrongClocksAreReportedUnderShortNames(t *testing.T) {
	a := handlerWith(clock.NewServer("a", func() (wall, monotonic time.Duration) { return time.Hour, 0 }))
	for i := range 100 {
		c := &call.Call{R: httptest.NewRequest("POST", "/", nil)}
		c.R.Header.Set(batch.SkewHeader, "1h")
		b := batch.Batch{Producer: strconv.Itoa(i) + strings.Repeat("<", batch.MaxProducerBytes-2), Kind: batch.Open} // JSON takes six bytes for each.
		a.noteSkew(c, [][]byte{b.AppendTo(nil)}, []batch.Verdict{{Outcome: batch.Saved}})
	}
	hosts := a.Clock.OwnHosts()
	if text, _ := json.Marshal(hosts); len(hosts) == 0 || len(text) > 64<<10 {
		t.Errorf("%d hosts take %d bytes", len(hosts), len(text))
	}
}

// A lone server's clock is put an hour ahead, and it is right. One sender says otherwise, under many names.
func TestOneSenderDoesNotOutnumberTheOtherWitnessesOfAJump(t *testing.T) {
	for _, version := range []string{"0.2", "0.3"} {
		wall, monotonic := 1_800_000_000*time.Second, time.Duration(0)
		a := handlerWith(clock.NewServer("s", func() (_, _ time.Duration) { return wall + monotonic, monotonic }))
		hear := func(host int, name string, now time.Duration) {
			r := &http.Request{RemoteAddr: fmt.Sprintf("10.0.0.%d:%d", host, 1024+monotonic/time.Second), Header: http.Header{}}
			if name != "" {
				r.Header.Set(batch.WitnessHeader, fmt.Sprint(name, " ", now.Milliseconds()))
			}
			a.hearWitness(&call.Call{R: r})
		}
		a.Clock.Steer(1)
		wall += time.Hour
		for ; monotonic < 2*time.Minute; monotonic += time.Second {
			a.Clock.Steer(1)
			for i := range 1000 {
				hear(0, fmt.Sprint("forged-", i), wall+monotonic-time.Hour)
			}
			for host := 1; host <= 10; host++ {
				if version == "0.2" {
					hear(host, "", 0)
				} else {
					hear(host, fmt.Sprint("host-", host), wall+monotonic)
				}
			}
		}
		if err := a.Clock.Doubt(); err != nil {
			t.Errorf("beside ten collectors of %s: %v", version, err)
		}
	}
}

func TestAWriteTokenHasOneVoiceAtAnAddress(t *testing.T) {
	wall, monotonic := 1_800_000_000*time.Second, time.Duration(0)
	a := handlerWith(clock.NewServer("s", func() (_, _ time.Duration) { return wall + monotonic, monotonic }))
	hear := func(host int, g access.Grant, name string, now time.Duration) {
		r := &http.Request{RemoteAddr: fmt.Sprintf("10.0.0.%d:1", host), Header: http.Header{}}
		r.Header.Set(batch.WitnessHeader, fmt.Sprint(name, " ", now.Milliseconds()))
		a.hearWitness(&call.Call{R: access.WithGrant(r, g)})
	}
	a.Clock.Steer(1)
	wall += time.Hour
	for ; monotonic < 2*time.Minute; monotonic += time.Second {
		a.Clock.Steer(1)
		hear(1, access.Grant{Role: access.Host, Producer: "1"}, "host", wall+monotonic)
		hear(2, access.Grant{Role: access.Write}, "gateway", wall+monotonic)
		for i := range 100 { // One of them is the host's name.
			hear(0, access.Grant{Role: access.Write}, fmt.Sprint(i), wall+monotonic-time.Hour)
		}
	}
	testkit.KnownIssue(t, "one-paused-host-holds-up-a-tiny-fleet", a.Clock.Doubt())
}

// A collector believes a server at once that does not.
func TestAServerThatTellsTheTimeSaysWhoItIs(t *testing.T) {
	a := handlerWith(clock.NewServer("a", func() (wall, monotonic time.Duration) { return time.Hour, 0 }))
	a.Clock.Hear("b", clock.Reading{Wall: time.Hour.Milliseconds()}, 0)
	a.Clock.Steer(3)
	w := httptest.NewRecorder()
	a.tellTime(&call.Call{W: w})
	if by := clock.ParseTeller(w.Header().Get(batch.TellerHeader)); by.ID == 0 || by.Servers != 3 {
		t.Errorf("its reply has %v", w.Header())
	}
}

func handlerWith(c *clock.Clock) *handler {
	return &handler{Dispatcher: &dispatch.Dispatcher{Config: dispatch.Config{Clock: c}}}
}
