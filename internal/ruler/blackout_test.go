package ruler

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/notifier"

	"vouch/internal/ruler/alert"
	"vouch/tools/testkit"
)

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func reply(status int) (*http.Response, error) {
	return &http.Response{StatusCode: status, Body: http.NoBody}, nil
}

// Alerts are sent every 3 s, each with the time of that. For a minute, a post hangs until the way is open again or it is given up.
// A proxy gives it up sooner, and answers for that, so the one post that it holds may still arrive.
func TestAnAlertmanagerThatIsBackHearsNothingOutOfDate(t *testing.T) {
	for _, c := range []struct {
		count              int
		proxyWaits, oldest time.Duration
	}{{1, time.Hour, time.Second}, {1000, time.Hour, time.Second}, {1000, 5 * time.Second, 5 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			from := time.Now().Add(10 * time.Second)
			var heardAgain atomic.Pointer[time.Time]
			until := from.Add(time.Minute)
			client := &http.Client{Transport: transportFunc(func(r *http.Request) (*http.Response, error) {
				if time.Now().After(from) {
					select {
					case <-r.Context().Done():
						return nil, r.Context().Err()
					case <-time.After(c.proxyWaits):
						return reply(http.StatusGatewayTimeout)
					case <-time.After(time.Until(until)):
					}
				}
				var alerts []notifier.Alert
				must(0, json.NewDecoder(r.Body).Decode(&alerts))
				if len(alerts) > 0 && time.Since(alerts[0].StartsAt) > c.oldest {
					t.Errorf("it hears what was so %s ago", time.Since(alerts[0].StartsAt))
				} else if len(alerts) > 0 && time.Now().After(from) {
					heardAgain.CompareAndSwap(nil, new(time.Now()))
				}
				return reply(http.StatusOK)
			})}
			s := &sender{undelivered: new(sync.Map)}
			s.Manager = notifier.NewManager(&notifier.Options{QueueCapacity: maxOutbox, Do: func(ctx context.Context, _ *http.Client, r *http.Request) (*http.Response, error) {
				return s.do(ctx, client, r)
			}}, model.UTF8Validation, quiet)
			must(0, s.start(must(Settings{Alertmanagers: []string{"http://nobody"}}.alertingConfig())))
			defer s.close()
			for range 30 {
				batch := make([]*notifier.Alert, c.count)
				for i := range batch {
					batch[i] = &notifier.Alert{Labels: labels.FromStrings("alertname", "A"), StartsAt: time.Now()}
				}
				s.Send(batch...)
				time.Sleep(retryEvery)
				if failed := s.failed.Swap(false); !failed && time.Now().After(until) && heardAgain.Load() == nil {
					t.Error("nothing says that the alerts must be sent again")
				}
			}
			if at := heardAgain.Load(); at == nil || at.After(until.Add(2*retryEvery)) {
				t.Errorf("it is back at %s, and hears alerts at %s", until, at)
			}
		})
	}
}

// Only a reset shows that the kernel has given the post up too.
func TestAPostThatIsGivenUpIsNotLeftToTheKernel(t *testing.T) {
	t.Parallel()
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	alerting := must(Settings{Alertmanagers: []string{"http://" + listener.Addr().String()}}.alertingConfig())
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	s := &sender{undelivered: new(sync.Map)}
	s.Manager = notifier.NewManager(&notifier.Options{QueueCapacity: 1, Do: func(_ context.Context, c *http.Client, r *http.Request) (*http.Response, error) {
		return s.do(ctx, c, r)
	}}, model.UTF8Validation, quiet)
	must(0, s.start(alerting))
	defer s.close()
	s.Send(&notifier.Alert{Labels: labels.FromStrings("alertname", "A")})
	conn := must(listener.Accept())
	defer conn.Close()
	must(conn.Read(make([]byte, 1)))
	giveUp()
	if _, err := io.Copy(io.Discard, conn); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the connection ends with the error %v", err)
	}
}

// HTTP/2, which Alertmanager speaks over TLS, would keep the connection, with the post in it.
func TestAPostThatIsGivenUpTakesItsConnectionAlong(t *testing.T) {
	t.Parallel()
	ctx, giveUp := context.WithCancel(t.Context())
	var closed atomic.Bool
	endpoint := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		giveUp()
		<-r.Context().Done()
	}))
	endpoint.EnableHTTP2, endpoint.Config.ConnState = true, func(_ net.Conn, s http.ConnState) { closed.CompareAndSwap(false, s == http.StateClosed) }
	endpoint.StartTLS()
	defer endpoint.Close()
	s := &sender{undelivered: new(sync.Map)}
	if _, err := s.do(ctx, endpoint.Client(), must(http.NewRequest(http.MethodPost, endpoint.URL, nil))); err == nil {
		t.Fatal("it was answered")
	}
	eventually(t, "the connection is closed", closed.Load)
}

// A server without a majority posts only every 30 s, and never tries again sooner. And one URL may be configured twice, as with two proxies.
func TestAPostThatHasNotWaitedIsDeliveredThoughAnotherHasHung(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, back := &sender{undelivered: new(sync.Map)}, time.Now().Add(time.Minute)
		sound := &http.Client{Transport: transportFunc(func(*http.Request) (*http.Response, error) { return reply(http.StatusOK) })}
		broken := &http.Client{Transport: transportFunc(func(r *http.Request) (*http.Response, error) {
			if time.Now().Before(back) {
				<-r.Context().Done()
				return nil, r.Context().Err()
			}
			return reply(http.StatusOK)
		})}
		for range 4 {
			for _, client := range []*http.Client{broken, sound} {
				due := client == sound || time.Now().After(back)
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				if _, err := s.do(ctx, client, must(http.NewRequest(http.MethodPost, "http://nobody", nil))); due && err != nil {
					t.Errorf("%s before the way is back: %v", time.Until(back), err)
				}
				cancel()
			}
			time.Sleep(resendEvery)
		}
	})
}

// The server before it has just failed to get through. A first post that hung for a while would arrive after that one's later words.
func TestAServerThatBeginsToStandInSendsAnEmptyPostFirst(t *testing.T) {
	t.Parallel()
	var b inbox
	_, round := notifyingDesk(t, "b", &b)
	cutOff, self := alert.Record{Server: "a", Mute: "no route"}, alert.Record{Server: "b"}
	round(alert.Record{Server: "a"}, self)
	eventually(t, "it has notified", func() bool { round(cutOff, self); _, ok := b.names.Load("Always"); return ok })
	if empty := b.empty.Load(); empty != 1 {
		t.Errorf("it has sent %d empty posts", empty)
	}
}

// A stand-in's last post is held up for 5 s. Meanwhile the first server, which can notify again, says that the alert has ended.
func TestAPostThatIsHeldUpBrieflyIsNotTheLastWord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var last atomic.Value
		say := func(word string, delay time.Duration) {
			client := &http.Client{Transport: transportFunc(func(r *http.Request) (*http.Response, error) {
				select {
				case <-r.Context().Done():
					return nil, r.Context().Err()
				case <-time.After(delay):
					last.Store(word)
					return reply(http.StatusOK)
				}
			})}
			s := &sender{undelivered: new(sync.Map)}
			_, _ = s.do(t.Context(), client, must(http.NewRequest(http.MethodPost, "http://nobody", nil))) // Only what arrives counts.
		}
		go say("firing", 5*time.Second)
		time.Sleep(2 * time.Second)
		say("resolved", 0)
		time.Sleep(retryEvery + time.Second)
		testkit.KnownIssue(t, "a-stand-ins-last-post-comes-late", differs([]string{last.Load().(string)}, "resolved"))
	})
}

func TestOnlyAnAlertmanagersAnswerCountsAsADelivery(t *testing.T) {
	refusesAlerts := func(_ *http.Request, body string) int {
		if body == "[]" {
			return http.StatusOK
		}
		return http.StatusBadRequest
	}
	for name, c := range map[string]struct {
		answer    func(r *http.Request, body string) int
		says      string
		delivered bool
	}{
		"an invalid alert":                {refusesAlerts, `"invalid label set: invalid name \"a.b\""`, true},
		"a list that cannot be parsed":    {refusesAlerts, `{"code":400,"message":"parsing alerts body"}`, false},
		"a proxy that dislikes some text": {refusesAlerts, "<html>400 Bad Request</html>", false},
		"one that does not say why":       {refusesAlerts, "", false},
		"a port that wants TLS":           {func(*http.Request, string) int { return http.StatusBadRequest }, `"use TLS"`, false},
		"a redirect that drops the alerts": {func(r *http.Request, _ string) int {
			if r.URL.Path == "/moved" {
				return http.StatusOK
			}
			return http.StatusMovedPermanently
		}, "", false},
		"a redirect that keeps them": {func(r *http.Request, _ string) int {
			if r.URL.Path == "/moved" {
				return http.StatusOK
			}
			return http.StatusPermanentRedirect
		}, "", true},
	} {
		client := &http.Client{Transport: transportFunc(func(r *http.Request) (*http.Response, error) {
			var body []byte
			if r.Body != nil {
				body = must(io.ReadAll(r.Body))
			}
			return &http.Response{StatusCode: c.answer(r, string(body)), Header: http.Header{"Location": {"/moved"}}, Body: io.NopCloser(strings.NewReader(c.says)), Request: r}, nil
		})}
		s := &sender{undelivered: new(sync.Map)}
		must(s.do(t.Context(), client, must(http.NewRequest(http.MethodPost, "http://nobody", strings.NewReader("[{}]"))))).Body.Close()
		if _, noted := s.undelivered.Load("http://nobody"); noted == c.delivered || s.failed.Load() == c.delivered {
			t.Errorf("%s: a failure is noted: %t", name, noted)
		}
	}
}
