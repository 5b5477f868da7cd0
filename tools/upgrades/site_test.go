// These tests start the built binaries on what older versions wrote. They set the clocks back to that day, so the fixtures do not age.
package upgrades_test

import (
	"archive/zip"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"vouch/internal/cli/client"
	"vouch/internal/clock"
	"vouch/tools/harness"
	"vouch/tools/testkit"
)

func TestMain(m *testing.M) { harness.MainWithClocks(m) }

// A site is three servers or more, and a collector that is also a gateway.
type site struct {
	t       *testing.T
	binary  string
	dir     string
	port    int
	ahead   time.Duration // of the true time
	servers []*harness.Program
	flags   []string // of every server

	collector *harness.Program // if it has traffic
}

func newSite(t *testing.T, binary string) *site {
	return &site{t: t, binary: binary, dir: t.TempDir(), port: testkit.Ports(t), servers: make([]*harness.Program, 3)}
}

func unpack(t *testing.T, fixture string) *site {
	t.Parallel()
	files, err := zip.OpenReader(fixture)
	harness.Must(t, err)
	defer files.Close()
	s := newSite(t, harness.Vouch())
	harness.Must(t, os.CopyFS(s.dir, files))
	s.forgetBoot()
	return s
}

// forgetBoot keeps a fixture's clocks from running on to the true time, as they would on the machine that made it.
func (s *site) forgetBoot() {
	clocks, err := filepath.Glob(filepath.Join(s.dir, "*", "clock.json"))
	harness.Must(s.t, err)
	for _, file := range clocks {
		text, err := os.ReadFile(file)
		harness.Must(s.t, err)
		harness.Must(s.t, os.WriteFile(file, []byte(strings.ReplaceAll(string(text), clock.ReadUptime().Boot, "another")), 0o644))
	}
}

func (s *site) setTime(unix int64) { s.ahead = time.Until(time.Unix(unix, 0)).Truncate(time.Second) }

func (s *site) url(server int) string { return "http://" + testkit.Address(s.port+server) }

func (s *site) gateway() string { return s.url(len(s.servers)) }

func (s *site) start(command, folder string, flags ...string) *harness.Program {
	dir := filepath.Join(s.dir, folder)
	if s.ahead != 0 {
		harness.SetClock(s.t, dir, s.ahead)
	}
	return harness.Start(s.t, append([]string{s.binary, command, "--dir", dir}, flags...)...)
}

func (s *site) startServer(i int, flags ...string) {
	var members []string
	for j := range s.servers {
		members = append(members, fmt.Sprintf("server-%d=%s", j, testkit.Address(s.port+j)))
	}
	name := fmt.Sprint("server-", i)
	s.servers[i] = s.start("server", name, slices.Concat([]string{"--name", name, "--members", strings.Join(members, ","), "--shards", "2"}, s.flags, flags)...)
}

func (s *site) startServers(flags ...string) {
	for i := range s.servers {
		s.startServer(i, flags...)
	}
}

// found starts a new cluster. A release before 0.6 has no init, and needs none.
func (s *site) found(flags ...string) {
	s.startServers(flags...)
	if _, err := harness.Run(s.t, s.binary, "init", "--help"); err == nil {
		s.vouch("init")
	}
	s.vouch("status", "--wait", "1m")
}

// restore starts the servers on empty folders, from the backup.
func (s *site) restore(flags ...string) {
	for i := range s.servers {
		harness.Must(s.t, os.RemoveAll(filepath.Join(s.dir, fmt.Sprint("server-", i))))
	}
	s.startServers(append([]string{"--restore", filepath.Join(s.dir, "backup")}, flags...)...)
}

func (s *site) startCollector(config string) *harness.Program {
	return s.start("collector", "collector", "--servers", s.url(0)+","+s.url(1)+","+s.url(2),
		"--listen", strings.TrimPrefix(s.gateway(), "http://"), "--config", harness.File(s.t, "prometheus.yml", config))
}

// awaitReply holds every server to an exact answer. One that is not ready would pass the query on.
func (s *site) awaitReply(at int64, expr string, isRight func(*client.Reply) bool) {
	s.t.Helper()
	for i := range s.servers {
		harness.Eventually(s.t, func() error {
			if ready, err := harness.Do(s.t.Context(), "GET", s.url(i)+"/-/ready", nil); err != nil || ready.StatusCode != 200 {
				return fmt.Errorf("server %d is not ready: %v", i, err)
			}
			reply, err := client.New(s.url(i), nil).Query(s.t.Context(), url.Values{"query": {expr}, "time": {fmt.Sprint(at)}, "min_coverage": {"0"}, "source": {"exact"}})
			if err == nil {
				err = reply.Err()
			}
			if err == nil && !isRight(reply) {
				err = fmt.Errorf("server %d answers %s with %s", i, expr, reply.JSON)
			}
			return err
		})
	}
}

func (s *site) await(want float64, at int64, expr string) {
	s.t.Helper()
	s.t.Logf("want %v from %s", want, expr)
	s.awaitReply(at, expr, func(reply *client.Reply) bool {
		return len(reply.Data.Series) == 1 && float64(reply.Data.Series[0].Values[0].Value) == want
	})
}

// awaitPage returns a page of the first server, once it has some text.
func (s *site) awaitPage(path, want string) (text string) {
	s.t.Helper()
	harness.Eventually(s.t, func() error {
		reply, err := harness.Do(s.t.Context(), "GET", s.url(0)+path, nil)
		text = reply.Text
		if err == nil && !strings.Contains(text, want) {
			err = fmt.Errorf("%s lacks %q: %.1000s", path, want, text)
		}
		return err
	})
	return text
}

func (s *site) vouch(args ...string) {
	s.t.Helper()
	if output, err := harness.Run(s.t, append(append([]string{s.binary}, args...), "--server", s.url(0))...); err != nil {
		s.t.Fatalf("vouch %s: %v\n%s", args[0], err, output)
	}
}
