package e2e_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/storage/backup/place"
	"vouch/tools/harness"
)

const bucketURL = "s3://backups/history"

var wholeBucket = flag.Bool("whole-bucket", false, "also run the bucket's long steps, which take two minutes")

// A bucketFront stands between the servers and the S3 server. It can delay the requests for days, and hold them at a step of a move.
type bucketFront struct {
	s3    *httputil.ReverseProxy
	trap  atomic.Pointer[trap]
	delay atomic.Int64
	// Objects is the bucket without the front.
	objects place.Place
}

type trap struct {
	method   string      // "" for all
	late     bool        // it holds the reply, and not the request
	caught   chan string // the objects' names
	released chan struct{}
}

func startBucketFront(t testing.TB) *bucketFront {
	harness.Bucket(t)
	target, err := url.Parse(os.Getenv("AWS_ENDPOINT_URL"))
	harness.Must(t, err)
	f := &bucketFront{s3: httputil.NewSingleHostReverseProxy(target)}
	f.s3.ErrorLog, f.s3.Transport = slog.NewLogLogger(slog.DiscardHandler, 0), &http.Transport{MaxIdleConnsPerHost: 256}
	f.objects, err = place.Of(t.Context(), bucketURL)
	harness.Must(t, err)
	listener := httptest.NewServer(f)
	t.Cleanup(func() { f.set(nil); listener.Close() })
	t.Setenv("AWS_ENDPOINT_URL", listener.URL)
	t.Setenv("AWS_ENDPOINT_URL_S3", listener.URL)
	return f
}

// set lets go of all that the last trap has caught.
func (f *bucketFront) set(next *trap) *trap {
	if next != nil {
		next.caught, next.released = make(chan string, 1000), make(chan struct{})
	}
	if last := f.trap.Swap(next); last != nil {
		close(last.released)
	}
	return next
}

func (f *bucketFront) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	time.Sleep(time.Duration(f.delay.Load()))
	trap := f.trap.Load()
	if trap == nil || trap.method != "" && (trap.method != r.Method || !strings.HasSuffix(r.URL.Path, ".day")) {
		f.s3.ServeHTTP(w, r)
		return
	}
	body, _ := io.ReadAll(r.Body) // What is cut short fails its signature.
	r.Body = io.NopCloser(bytes.NewReader(body))
	if trap.late {
		f.s3.ServeHTTP(httptest.NewRecorder(), r)
		r.Body = io.NopCloser(bytes.NewReader(body))
	}
	select {
	case trap.caught <- strings.TrimPrefix(r.URL.Path, "/backups/history/"):
	default:
	}
	select {
	case <-trap.released:
		f.s3.ServeHTTP(w, r)
	case <-r.Context().Done():
	}
}

func (tr *trap) await(t *testing.T) string {
	t.Helper()
	select {
	case name := <-tr.caught:
		return name
	case <-time.After(harness.Timeout):
		t.Fatalf("no %s has come", tr.method)
		return ""
	}
}

// days lists the objects whose names match.
func (f *bucketFront) days(t testing.TB, pattern string) []string {
	files, err := f.objects.List()
	harness.Must(t, err)
	matches := regexp.MustCompile(pattern + `.*\.day$`).MatchString
	return slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(name string) bool { return !matches(name) })
}

func (f *bucketFront) replace(t *testing.T, name string, change func([]byte) []byte) (undo func()) {
	file, err := f.objects.Open(name)
	harness.Must(t, err)
	defer file.Close()
	was, err := io.ReadAll(file)
	put := func(data []byte) error {
		return f.objects.Put(name, func(w io.Writer) error { _, err := w.Write(data); return err })
	}
	harness.Must(t, errors.Join(err, put(change(slices.Clone(was)))))
	return func() { harness.Must(t, put(was)) }
}

func uploaderOf(t *testing.T, c *harness.Cluster, object string) string {
	for _, p := range c.Processes {
		log, _ := os.ReadFile(filepath.Join(c.Dir, p.Name+".log"))
		if bytes.Contains(log, []byte(object)) && regexp.MustCompile("uploading a day.*"+object).Match(log) {
			return p.Name
		}
	}
	t.Fatal("nobody has uploaded ", object)
	return ""
}

// metricOf adds one up over all servers.
func metricOf(t testing.TB, c *harness.Cluster, name string) (sum float64) {
	for _, server := range c.Query {
		reply, _ := harness.Do(t.Context(), "GET", server+"/metrics", nil)
		var v float64
		_, line, _ := strings.Cut(reply.Text, "\n"+name+" ")
		fmt.Sscan(line, &v)
		sum += v
	}
	return sum
}

func dateOf(t int64) string { return time.UnixMilli(t).UTC().Format(time.DateOnly) }

// aMonth has every kind of sample, hosts of which one has an outage, and each day a pod.
func aMonth(began int64) []pastSeries {
	all := threeDays(began)[:5]
	of := func(instance string, first, count int64) pastSeries {
		return pastSeries{labels: labels.FromStrings("__name__", "load", "instance", instance, "job", "old"), first: first, every: 120_000, count: count,
			float: func(i int64) float64 { return float64(i%977) / 7 }}
	}
	for i := range 6 {
		all = append(all, of(fmt.Sprint("host", i), began, 30*720-1))
	}
	for day := range int64(30) {
		all = append(all, of(fmt.Sprint("pod", day), began+day*dayMs+7_200_000, 200))
	}
	return all
}

// A month is a cluster with thirty old days.
type month struct {
	*harness.Cluster
	t     *testing.T
	front *bucketFront
	began int64
	want  map[string][2]uint64
}

func (m *month) ask(c *harness.Cluster, expr string) (text string, _ error) {
	params := url.Values{"query": {expr}, "start": {fmt.Sprint(m.began/1000 + 3600)}, "end": {fmt.Sprint((m.began + 30*dayMs) / 1000)}, "step": {"3h"}, "min_coverage": {"0"}}
	reply, err := harness.Do(m.t.Context(), "GET", c.Query[len(c.Query)-1]+"/api/v1/query_range?"+params.Encode(), nil)
	var body struct {
		Data     struct{ Result json.RawMessage }
		Warnings []string
	}
	if err != nil || reply.StatusCode != http.StatusOK {
		return "", fmt.Errorf("%v %s", err, reply.Text)
	}
	err = json.Unmarshal([]byte(reply.Text), &body)
	return fmt.Sprintf("%s %q", body.Data.Result, body.Warnings), err
}

func (m *month) answers(c *harness.Cluster) (all []string) {
	for _, expr := range []string{`sum(load)`, `max_over_time(load{instance="host2"}[1d])`, `count by (instance) (count_over_time(load[2d]))`, `histogram_sum(rate(growing[1h]))`} {
		harness.Eventually(m.t, func() error {
			text, err := m.ask(c, expr)
			if err == nil {
				all = append(all, text)
			}
			return err
		})
	}
	return all
}

func (m *month) wantAll(c *harness.Cluster) {
	m.t.Helper()
	dir := m.t.TempDir()
	succeeds(m.t, c, []string{"status", "--wait", "1m"})
	succeeds(m.t, c, []string{"export", dir, "--allow-gaps", "--block-length", "10d", "--match", `{instance!="recent"}`})
	wantDigest(m.t, dir, m.want)
}

// awaitRest waits until no day is due, and the bucket has so many objects.
func (m *month) awaitRest(objects int) {
	m.t.Helper()
	harness.Eventually(m.t, func() error {
		if due, has := metricOf(m.t, m.Cluster, "vouch_bucket_due_days"), len(m.front.days(m.t, "")); due > 0 || has != objects {
			return fmt.Errorf("%v days are due, and there are %d objects", due, has)
		}
		return nil
	})
}

func (m *month) delete(instance string) {
	reply, err := harness.Do(m.t.Context(), "POST", m.Query[1]+"/api/v1/admin/tsdb/delete_series?match[]="+url.QueryEscape(`{instance="`+instance+`"}`), nil)
	harness.Must(m.t, errors.Join(err, lacks(fmt.Sprint(reply.StatusCode, reply.Text), "204")))
	maps.DeleteFunc(m.want, func(name string, _ [2]uint64) bool { return strings.Contains(name, `"`+instance+`"`) })
}

// awaitOthers waits until the objects that match a pattern are no longer some earlier ones.
func (m *month) awaitOthers(pattern string, before []string) {
	m.t.Helper()
	harness.Eventually(m.t, func() error {
		if now := m.front.days(m.t, pattern); len(now) != len(before) || slices.Equal(now, before) {
			return fmt.Errorf("the objects were %v, and are %v", before, now)
		}
		return nil
	})
}

func TestOldDaysLiveInABucket(t *testing.T) {
	m := &month{t: t, front: startBucketFront(t), began: (time.Now().UnixMilli()/dayMs - 40) * dayMs}
	source := t.TempDir()
	writePast(t, source, aMonth(m.began))
	m.want = digestOf(t, source)
	flags := []string{"--retention", "400d", "--object-store", bucketURL, "--local-retention", "2d", "--object-store-grace", "2s"}
	m.Cluster = harness.Up(t, "--nodes", "4", "--shards", "2", "--retention", "400d")
	importInto(t, m.Cluster, source)
	before := m.answers(m.Cluster)
	m.Up.Stop(syscall.SIGTERM)
	m.front.set(&trap{method: "PUT"})
	m.ResumeWith(append(flags, "--shards", "2")...)

	for _, step := range []struct {
		name   string
		isLong bool
		do     func()
	}{
		{"a kill at each step", true, m.killAtEachStep},
		{"two movers", false, m.haveTwoMovers},
		{"nothing has changed", false, func() {
			m.front.delay.Store(int64(20 * time.Millisecond)) // So many queries meet a move.
			for isLast := false; !isLast; {
				isLast = metricOf(t, m.Cluster, "vouch_bucket_objects") == 3*60
				if after := m.answers(m.Cluster); !slices.Equal(after, before) {
					t.Fatalf("the answers were\n%.3000s\nand are\n%.3000s", before, after)
				}
			}
			m.front.delay.Store(0)
			m.awaitRest(60)
			m.wantAll(m.Cluster)
		}},
		{"trouble", true, m.haveTrouble},
		{"an import and a deletion", true, m.importAndDelete},
		{"a trial restore", true, func() { m.restoreBeside(flags) }},
		{"a day is given up", false, m.giveUp},
		{"a shorter retention", true, func() { m.shortenRetention(flags) }},
	} {
		if step.isLong && !*wholeBucket {
			continue
		}
		began := time.Now()
		step.do()
		t.Logf("%s: %s", step.name, time.Since(began).Round(time.Second))
	}
}

func (m *month) shortenRetention(flags []string) {
	t := m.t
	m.Up.Stop(syscall.SIGTERM)
	m.ResumeWith(append(flags, "--shards", "2", "--retention", "25d")...) // That counts back from each shard's newest sample.
	harness.Eventually(t, func() error {
		return lacks(fmt.Sprint(len(m.front.days(t, dateOf(m.began+3*dayMs))), " and ", len(m.front.days(t, dateOf(m.began+16*dayMs)))), "0 and 2")
	})
}

func (m *month) killAtEachStep() {
	for _, step := range []trap{{method: "PUT"}, {method: "PUT", late: true}, {method: "GET"}, {method: "PUT"}} { // The last follows a confirmation.
		object := m.front.set(&step).await(m.t)
		uploader := uploaderOf(m.t, m.Cluster, object)
		m.Kill(uploader)
		m.front.set(new(step)).await(m.t)
		for _, p := range m.Processes {
			if p.Name != uploader {
				m.Kill(p.Name)
			}
		}
		m.Up.Stop(syscall.SIGKILL)
		m.Resume()
	}
	m.wantAll(m.Cluster)
}

// haveTwoMovers freezes one in its upload, until another has moved that day.
func (m *month) haveTwoMovers() {
	held := m.front.set(&trap{method: "PUT"})
	first := held.await(m.t)
	frozen := m.Process(uploaderOf(m.t, m.Cluster, first)).Pid
	harness.Must(m.t, syscall.Kill(frozen, syscall.SIGSTOP))
	defer syscall.Kill(frozen, syscall.SIGCONT)
	m.front.set(nil)
	day := regexp.MustCompile(`shard-\d+/[-\d]{10}`).FindString(first)
	harness.Eventually(m.t, func() error {
		logs, _ := harness.Run(m.t, "sh", "-c", `cat "$0"/server-*.log`, m.Dir)
		if moved := regexp.MustCompile(`has moved to the bucket.*` + day + `.*`).FindString(logs); moved == "" || strings.Contains(moved, first) {
			return fmt.Errorf("%s was frozen, and then %q", first, moved)
		}
		return nil
	})
}

func (m *month) haveTrouble() {
	t, day := m.t, dateOf(m.began+20*dayMs)
	harness.Eventually(t, func() error {
		return harness.Write(t.Context(), m.Push[0], harness.Sample{Labels: labels.FromStrings("__name__", "fresh", "instance", "recent"), T: time.Now().UnixMilli(), V: 7})
	})
	wantRefusal := func(parts ...string) {
		t.Helper()
		m.Up.Stop(syscall.SIGTERM) // So nothing is cached.
		m.Resume()
		_, err := m.ask(m.Cluster, `sum(load)`)
		harness.Must(t, lacks(fmt.Sprint(err), parts...))
		awaitValue(t, m.Cluster, 0, 7, `last_over_time(fresh[1h])`, "min_coverage", "0")
	}
	object := m.front.days(t, day)[0]
	undo := m.front.replace(t, object, func(data []byte) []byte { data[100] ^= 1; return data })
	wantRefusal("cannot read "+day+" from the bucket", "checksum")
	harness.Must(t, m.front.objects.Remove(object))
	wantRefusal("cannot read "+day+" from the bucket", "no such object")
	undo()
	m.front.set(&trap{})
	wantRefusal(" to "+dateOf(m.began+29*dayMs), "does not answer")
	m.front.set(nil)
	m.answers(m.Cluster)
	harness.Eventually(t, func() error {
		return lacks(fmt.Sprint(metricOf(t, m.Cluster, "vouch_bucket_damaged_days"), " days"), "0 days")
	})
}

func (m *month) importAndDelete() {
	source, day := m.t.TempDir(), dateOf(m.began+4*dayMs)
	late := pastSeries{labels: labels.FromStrings("__name__", "late", "instance", "host1"), first: m.began + 4*dayMs, every: 60_000, count: 100, float: func(i int64) float64 { return float64(i) }}
	writePast(m.t, source, []pastSeries{late})
	maps.Copy(m.want, digestOf(m.t, source))
	before := m.front.days(m.t, day)
	importInto(m.t, m.Cluster, source)
	m.wantAll(m.Cluster)
	m.awaitOthers(day, before)

	day = dateOf(m.began + 9*dayMs)
	before = m.front.days(m.t, day)
	m.delete("pod9")
	m.wantAll(m.Cluster)
	m.awaitOthers(day, before)
	m.awaitRest(60)
	m.wantAll(m.Cluster)
}

// restoreBeside restores into more shards, and has the first cluster replace an object that the second lists.
func (m *month) restoreBeside(flags []string) {
	t, dir, day := m.t, filepath.Join(m.t.TempDir(), "backup"), dateOf(m.began+17*dayMs)
	succeeds(t, m.Cluster, []string{"backup", dir}, "is whole", "only lists what has moved to "+bucketURL+": "+dateOf(m.began)+" to ")
	succeeds(t, m.Cluster, []string{"backup", dir, "--check"}, "is whole")
	trial := harness.Up(t, append(flags, "--nodes", "1", "--shards", "4", "--restore", dir)...)
	then, before := *m, m.front.days(t, day)
	then.want = maps.Clone(m.want)
	then.wantAll(trial)

	m.delete("pod17")
	harness.Eventually(t, func() error {
		return lacks(fmt.Sprint(metricOf(t, m.Cluster, "vouch_bucket_kept_for_others_bytes") > 0), "true")
	})
	time.Sleep(4 * time.Second) // That is twice the grace.
	trial.Up.Stop(syscall.SIGTERM)
	trial.ResumeWith(append(flags, "--shards", "4")...)
	then.wantAll(trial)
	m.wantAll(m.Cluster)

	trial.Up.Stop(syscall.SIGTERM)
	files, err := m.front.objects.List()
	harness.Must(t, err)
	own := regexp.MustCompile(`/days(/[^/]+/)`).FindStringSubmatch(before[0])[1]
	for name := range files {
		if strings.Contains(name, "/lists/") && !strings.Contains(name, own) {
			harness.Must(t, m.front.objects.Remove(name))
		}
	}
	m.awaitOthers(day, before)
	output, err := m.Vouch("backup", dir, "--check")
	harness.Must(t, lacks(fmt.Sprint(output, err), "cannot read "+day+" from the bucket", "exit status 1"))
	late := harness.Up(t, append(flags, "--nodes", "1", "--shards", "2", "--restore", dir)...)
	harness.Eventually(t, func() error {
		return lacks(fmt.Sprint(metricOf(t, late, "vouch_bucket_damaged_days"), " days"), "1 days") // No query has read it yet.
	})
	_, err = m.ask(late, `sum(load)`)
	harness.Must(t, lacks(fmt.Sprint(err), "cannot read "+day+" from the bucket"))
	late.Up.Stop(syscall.SIGTERM)
}

func (m *month) giveUp() {
	day, whole := dateOf(m.began+25*dayMs), m.answers(m.Cluster)[0]
	succeeds(m.t, m.Cluster, []string{"give-up-day", day}, "nothing was changed")
	harness.Must(m.t, m.front.objects.Remove(m.front.days(m.t, day)[0]))
	succeeds(m.t, m.Cluster, []string{"give-up-day", day}, "Gave up "+day+" in 1 shard")
	harness.Eventually(m.t, func() error { // A server that has yet to hear of it may still have the day in its cache.
		text, err := m.ask(m.Cluster, `sum(load)`)
		unwarned := lacks(text, "may have lost samples")
		if err == nil && unwarned != nil && text != whole {
			m.t.Fatalf("the answer has changed, without a warning: %s", text)
		}
		return errors.Join(err, unwarned)
	})
}
