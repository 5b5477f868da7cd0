package ruler

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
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
)

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// Alerts are sent every 3 s, each with the time of that. For a minute, a post hangs until the way is open again or it is given up.
func TestAnAlertmanagerThatIsBackHearsNothingOutOfDate(t *testing.T) {
	for _, count := range []int{1, 1000} {
		synctest.Test(t, func(t *testing.T) {
			from := time.Now().Add(10 * time.Second)
			var heardAgain atomic.Pointer[time.Time]
			until := from.Add(time.Minute)
			client := &http.Client{Transport: transportFunc(func(r *http.Request) (*http.Response, error) {
				if time.Now().After(from) {
					select {
					case <-r.Context().Done():
						return nil, r.Context().Err()
					case <-time.After(time.Until(until)):
					}
				}
				var alerts []notifier.Alert
				must(0, json.NewDecoder(r.Body).Decode(&alerts))
				if len(alerts) > 0 && time.Since(alerts[0].StartsAt) > time.Second {
					t.Errorf("it hears what was so %s ago", time.Since(alerts[0].StartsAt))
				} else if len(alerts) > 0 && time.Now().After(from) {
					heardAgain.CompareAndSwap(nil, new(time.Now()))
				}
				return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(""))}, nil
			})}
			s := &sender{undelivered: new(sync.Map)}
			s.Manager = notifier.NewManager(&notifier.Options{QueueCapacity: maxOutbox, Do: func(ctx context.Context, _ *http.Client, r *http.Request) (*http.Response, error) {
				return s.do(ctx, client, r)
			}}, model.UTF8Validation, quiet)
			must(0, s.start(must(Settings{Alertmanagers: []string{"http://nobody"}}.alertingConfig())))
			defer s.close()
			for range 30 {
				batch := make([]*notifier.Alert, count)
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
