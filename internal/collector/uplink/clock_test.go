package uplink

import (
	"context"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/clock"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/batch"
)

// told is what a server says of the time.
type told struct {
	ahead         time.Duration // of the collector's wall clock
	alone, unsure bool
	more          int // servers than three
}

func (t *told) tell(reply http.Header, server string) (wall int64) {
	now := time.Now().Add(t.ahead).UnixMilli()
	if !t.unsure {
		reply.Set(batch.TimeHeader, strconv.FormatInt(now, 10))
		reply.Set(batch.TellerHeader, clock.Teller{ID: uint32(server[0]), Servers: 3 + t.more, Alone: t.alone}.String())
	}
	return now
}

// The collector knows only of a at first.
func TestACollectorAsksOtherServersBeforeItGivesUpItsOwnTime(t *testing.T) {
	const never, paused = time.Minute, -15 * time.Second
	down := condition{status: http.StatusServiceUnavailable}
	tells := func(t told) condition { return condition{clock: &t} }
	for name, c := range map[string]struct {
		a, others     condition
		ahead, within time.Duration
	}{
		"all agree":                        {tells(told{}), down, 0, 0},
		"a was paused":                     {tells(told{ahead: paused}), tells(told{}), 0, 0},
		"a was paused, and is cut off":     {tells(told{ahead: paused, alone: true}), down, 0, never},
		"a was suspended, and says so":     {tells(told{unsure: true}), tells(told{ahead: time.Hour}), time.Hour, 0},
		"the host is wrong":                {tells(told{ahead: -time.Hour}), tells(told{ahead: -time.Hour}), -time.Hour, 0},
		"the host is wrong, and a too":     {tells(told{ahead: time.Hour + paused}), tells(told{ahead: time.Hour}), time.Hour, 0},
		"the host is wrong, and reaches a": {tells(told{ahead: -time.Hour}), down, -time.Hour, 20 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			n := &network{conditions: map[string]condition{"a": c.a, "b": c.others, "c": c.others}}
			u, err := New([]string{"http://a"}, &http.Client{Transport: n}, slog.New(slog.DiscardHandler))
			if err != nil {
				t.Fatal(err)
			}
			var wg sync.WaitGroup
			defer wg.Wait()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			wg.Go(func() { u.Run(ctx) })
			time.Sleep(c.within)
			synctest.Wait()
			if connected, ahead := u.ProducerLabel() != "", -u.Clock().Skew().Round(time.Second); connected != (c.within != never) || ahead != c.ahead {
				t.Errorf("%s: it has moved its time by %s, and is connected: %v", name, ahead, connected)
			}
		})
	}
}

// A silent server keeps an exchange open for 20 s. A host is overdue after 10 s, and an import waits no longer.
func TestASilentServerDoesNotKeepTheTimeFromACollector(t *testing.T) {
	for name, c := range map[string]struct {
		seeds, silent string
		alone         bool
		within        time.Duration
	}{
		"one of its seeds":     {"ab", "b", false, 2 * time.Second},
		"one of all":           {"abcdef", "b", false, 2 * time.Second},
		"half of all":          {"ab", "bcd", true, 7 * time.Second},
		"all but its only URL": {"a", "bcdef", false, 6 * time.Second},
	} {
		for range 20 { // It tries them in a random order.
			synctest.Test(t, func(t *testing.T) {
				n := &network{conditions: map[string]condition{}, joined: []string{"http://d", "http://e", "http://f"}}
				n.set(condition{clock: &told{ahead: time.Hour, alone: c.alone, more: 3}}, strings.Split("abcdef", "")...)
				n.set(paused, strings.Split(c.silent, "")...)
				var seeds []string
				for _, host := range c.seeds {
					seeds = append(seeds, "http://"+string(host))
				}
				u, err := New(seeds, &http.Client{Transport: n}, slog.New(slog.DiscardHandler))
				if err != nil {
					t.Fatal(err)
				}
				u.allegiance.obstacle = nil // It remembers its cluster, and calls no roll.
				var wg sync.WaitGroup
				defer wg.Wait()
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				wg.Go(func() { u.Run(ctx) })
				began := time.Now()
				pause.Until(ctx, u.Connected(), time.Minute)
				if took, ahead := time.Since(began), -u.Clock().Skew().Round(time.Second); took > c.within || ahead != time.Hour {
					t.Errorf("%s: after %s, it has moved its time by %s", name, took, ahead)
				}
			})
		}
	}
}
