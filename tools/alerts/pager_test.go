package alerts_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"vouch/tools/harness"
	"vouch/tools/testkit"
)

// A page is an alert as the webhook gets it.
type page struct {
	Status              string
	Labels, Annotations map[string]string
	StartsAt, EndsAt    time.Time
	GeneratorURL        string

	heard time.Time
}

func (p page) String() string {
	return strings.TrimSpace(p.Status + " " + p.Labels["alertname"] + " " + p.Labels["depot"] + " " + p.Labels["instance"])
}

// A pager is an Alertmanager with the example's configuration but shorter waits, and its webhook.
type pager struct {
	address string

	mu    sync.Mutex
	pages []page
}

func startPager(t *testing.T) *pager {
	p := &pager{address: testkit.Address(testkit.Ports(t))}
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var message struct{ Alerts []page }
		if json.NewDecoder(r.Body).Decode(&message) != nil {
			return // Alertmanager was stopped in mid-sentence.
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		for _, a := range message.Alerts {
			a.heard = time.Now()
			p.pages = append(p.pages, a)
		}
	}))
	t.Cleanup(hook.Close)
	config := strings.NewReplacer("http://127.0.0.1:5001/", hook.URL, "group_wait: 10s", "group_wait: 1s", "group_interval: 1m", "group_interval: 1s").
		Replace(example(t, "alertmanager.yml"))
	harness.Start(t, harness.Installed(t, "prometheus-alertmanager"), "--config.file", harness.File(t, "alertmanager.yml", config),
		"--web.listen-address", p.address, "--cluster.listen-address", "", "--storage.path", t.TempDir())
	awaitReady(t, "http://"+p.address)
	return p
}

func example(t *testing.T, name string) string {
	content, err := os.ReadFile("../../examples/" + name)
	harness.Must(t, err)
	return string(content)
}

func awaitReady(t *testing.T, url string) {
	harness.Eventually(t, func() error {
		reply, err := harness.Do(t.Context(), "GET", url+"/-/ready", nil)
		if err == nil && reply.StatusCode != http.StatusOK {
			err = fmt.Errorf("%s: %s", url, reply.Text)
		}
		return err
	})
}

func (p *pager) all() []page {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.pages)
}

func (p *pager) await(t *testing.T, want string) (found page) {
	t.Helper()
	harness.Eventually(t, func() error {
		all := p.all()
		i := slices.IndexFunc(all, func(p page) bool { return p.String() == want })
		if i < 0 {
			return fmt.Errorf("no page says %q: %v", want, all)
		}
		found = all[i]
		return nil
	})
	return found
}

// score compares the pages with those that are called for, each once.
func (p *pager) score(want []string) (wrong, missed []string) {
	missed = slices.Clone(want)
	for _, page := range p.all() {
		if i := slices.Index(missed, page.String()); i >= 0 {
			missed = slices.Delete(missed, i, i+1)
		} else {
			wrong = append(wrong, page.String())
		}
	}
	return wrong, missed
}

func TestTheExampleMutesNoPageThatIsHeldBack(t *testing.T) {
	t.Parallel()
	p := startPager(t)
	post := func(labels string) {
		_, err := harness.Do(t.Context(), "POST", "http://"+p.address+"/api/v2/alerts", []byte(`[{"labels": {`+labels+`}}]`), "Content-Type", "application/json")
		harness.Must(t, err)
	}
	post(`"alertname": "HostDead"`)
	p.await(t, "firing HostDead")
	post(`"alertname": "VouchRulesUnknown", "cause": "withheld", "severity": "page"`)
	p.await(t, "firing VouchRulesUnknown")
}
