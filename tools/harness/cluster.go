package harness

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"vouch/internal/cli/client"
	"vouch/internal/cli/cluster"
	"vouch/internal/wire/access"
	"vouch/tools/testkit"
)

// A Cluster is a running `vouch up`.
type Cluster struct {
	cluster.Manifest
	Dir  string
	Port int
	Up   *Program

	t       testing.TB
	flags   []string
	servers []client.Client
}

// Up starts a cluster in a new folder, and returns once it answers.
func Up(t testing.TB, flags ...string) *Cluster {
	t.Helper()
	c := &Cluster{Port: testkit.Ports(t), t: t}
	c.Renew(flags...)
	return c
}

// Renew starts a cluster in a new folder and on the same ports, once the last one has ended.
func (c *Cluster) Renew(flags ...string) {
	c.t.Helper()
	c.newFolder()
	c.ResumeWith(flags...)
}

func (c *Cluster) newFolder() {
	dir := c.t.TempDir()
	c.t.Cleanup(func() {
		logs, _ := filepath.Glob(filepath.Join(dir, "*.log"))
		for _, log := range logs {
			review(c.t, log)
		}
	})
	c.Dir = dir
}

// ResumeWith is Resume with other flags.
func (c *Cluster) ResumeWith(flags ...string) {
	c.t.Helper()
	c.flags = flags
	c.Resume()
}

// Resume runs `vouch up` on the cluster's folder, once the last one has ended.
func (c *Cluster) Resume() {
	c.t.Helper()
	os.Remove(c.File()) // There is none the first time.
	c.Up = Start(c.t, append([]string{Vouch(), "up", "--dir", c.Dir, "--port", strconv.Itoa(c.Port)}, c.flags...)...)
	Eventually(c.t, func() (err error) {
		if !c.Up.Running() {
			c.t.Fatal("vouch up has ended")
		}
		c.Manifest, err = cluster.ReadManifest(c.Dir)
		return err
	})
	c.Use(c.Query)
}

// Use makes these the URLs of the servers, for a cluster whose members have changed.
func (c *Cluster) Use(urls []string) {
	admin, err := access.Load(c.FolderOf(access.ForRole(access.Admin)))
	Must(c.t, err)
	c.Query, c.servers = urls, nil
	for _, url := range c.Query {
		c.servers = append(c.servers, client.New(url, admin))
	}
}

// File is the path of cluster.json.
func (c *Cluster) File() string { return filepath.Join(c.Dir, "cluster.json") }

// Server is a client of one server, and its administrator if the cluster is secure.
func (c *Cluster) Server(i int) client.Client { return c.servers[i] }

// Process finds a process by its name.
func (c *Cluster) Process(name string) *cluster.Process {
	return &c.Processes[slices.IndexFunc(c.Processes, func(p cluster.Process) bool { return p.Name == name })]
}

// Kill is kill -9. It returns once the process is gone.
func (c *Cluster) Kill(name string) {
	c.t.Helper()
	pid := c.Process(name).Pid
	Must(c.t, syscall.Kill(pid, syscall.SIGKILL))
	Eventually(c.t, func() error {
		if syscall.Kill(pid, 0) == nil {
			return fmt.Errorf("%s is still there", name)
		}
		return nil
	})
}

// Restart runs a dead process's argv again.
func (c *Cluster) Restart(name string) {
	c.t.Helper()
	p := c.Process(name)
	p.Pid = Start(c.t, p.Argv...).cmd.Process.Pid
}

// EmptyServers kills all servers, and starts them on empty folders.
func (c *Cluster) EmptyServers() {
	c.t.Helper()
	servers := slices.DeleteFunc(slices.Clone(c.Processes), func(p cluster.Process) bool { return p.Role != cluster.Server })
	for _, p := range servers {
		c.Kill(p.Name)
		Must(c.t, os.RemoveAll(p.Dir))
	}
	for _, p := range servers {
		c.Restart(p.Name)
	}
}

// FoundAnew begins another cluster at the same addresses.
func (c *Cluster) FoundAnew() {
	c.t.Helper()
	c.EmptyServers()
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	defer cancel()
	_, err := c.Server(0).Init(ctx, func(error) {})
	Must(c.t, err)
}

// Crash is kill -9 of every process at once, and of `up`.
func (c *Cluster) Crash() {
	c.t.Helper()
	for _, p := range c.Processes {
		Must(c.t, syscall.Kill(p.Pid, syscall.SIGKILL))
	}
	c.Up.Stop(syscall.SIGKILL)
}

// Vouch runs a command of the command line against the first server.
func (c *Cluster) Vouch(args ...string) (string, error) {
	return Run(c.t, slices.Concat([]string{Vouch()}, args, []string{"--server", c.Query[0]})...)
}

// Ask returns one server's answer. params are names and values in turn. A refusal is an error.
func (c *Cluster) Ask(server int, expr string, params ...string) (*client.Reply, error) {
	form := url.Values{"query": {expr}}
	for pair := range slices.Chunk(params, 2) {
		form.Set(pair[0], pair[1])
	}
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	defer cancel()
	reply, err := c.Server(server).Query(ctx, form)
	if err != nil {
		return nil, err
	}
	return reply, reply.Err()
}

// A Sample is one value of a series, at a time in Unix milliseconds.
type Sample struct {
	Labels labels.Labels
	T      int64
	V      float64
}

// Write sends samples to a gateway by remote write 1.0. No error means that they are acknowledged.
func Write(ctx context.Context, gateway string, samples ...Sample) error {
	return WriteWith(ctx, gateway, nil, samples...)
}

// WriteWith is Write with further headers, as for Do.
func WriteWith(ctx context.Context, gateway string, headers []string, samples ...Sample) error {
	var write prompb.WriteRequest
	for _, s := range samples {
		write.Timeseries = append(write.Timeseries, prompb.TimeSeries{
			Labels: prompb.FromLabels(s.Labels, nil), Samples: []prompb.Sample{{Timestamp: s.T, Value: s.V}},
		})
	}
	body, err := write.Marshal()
	if err != nil {
		return err
	}
	reply, err := Do(ctx, http.MethodPost, gateway+"/api/v1/write", snappy.Encode(nil, body),
		append([]string{"Content-Type", "application/x-protobuf", "Content-Encoding", "snappy"}, headers...)...)
	if err == nil && reply.StatusCode/100 != 2 {
		err = fmt.Errorf("HTTP %d: %s", reply.StatusCode, reply.Text)
	}
	return err
}

// A Response has had its body read.
type Response struct {
	*http.Response
	Text string
}

// plain adds no headers of its own about compression.
var plain = &http.Client{Transport: &http.Transport{DisableCompression: true}, Timeout: Timeout}

// Do makes a request. headers are names and values in turn.
func Do(ctx context.Context, method, url string, body []byte, headers ...string) (Response, error) {
	req, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return Response{}, err
	}
	for pair := range slices.Chunk(headers, 2) {
		req.Header.Set(pair[0], pair[1])
	}
	resp, err := plain.Do(req)
	if err != nil {
		return Response{}, err
	}
	text, err := io.ReadAll(resp.Body)
	return Response{resp, string(text)}, errors.Join(err, resp.Body.Close())
}
