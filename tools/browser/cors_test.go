package browser_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"vouch/tools/harness"
	"vouch/tools/testkit"
)

func TestAPageOfAnAllowedOriginQueriesWithAToken(t *testing.T) {
	t.Parallel()
	page := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<main>a dashboard</main>") })
	allowed := httptest.NewServer(page)
	defer allowed.Close()
	b, c, address := newTab(t), harness.Up(t, "--nodes", "1", "--secure"), testkit.Address(testkit.Ports(t))
	harness.Start(t, harness.Vouch(), "collector", "--servers", c.Query[0], "--listen", address, "--allowed-origins", allowed.URL,
		"--credentials", filepath.Join(c.Credentials, "gateways", "gateway-0"))
	token, err := os.ReadFile(filepath.Join(c.Credentials, "admin", "token"))
	harness.Must(t, err)
	gets := func(want, method, path string) error {
		got, err := eval[string](b, `fetch(%q, {method: %q, headers: {Authorization: %q}}).then(r => r.text(), error => error.message)`,
			"https://"+address+"/api/v1/"+path, method, "Bearer "+strings.TrimSpace(string(token)))
		if !strings.Contains(got, want) {
			err = errors.Join(err, fmt.Errorf("%s %s gives %q, want %q", method, path, got, want))
		}
		return err
	}
	b.open(allowed.URL)
	harness.Eventually(t, func() error { return gets(`"42"]`, "POST", "query?query=6*7") })
	harness.Must(t, gets("bad_data", "GET", "query?query=("))
}
