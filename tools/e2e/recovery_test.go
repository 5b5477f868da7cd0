package e2e_test

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/wire/access"
	"vouch/internal/wire/batch"
	"vouch/tools/harness"
)

func TestAGatewayTellsEmptiedFoundersWhatTheyHaveLost(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--shards", "2")
	write := func() error {
		return harness.Write(t.Context(), c.Push[0], harness.Sample{Labels: labels.FromStrings("__name__", "parcels", "instance", "a"), T: time.Now().UnixMilli(), V: 1})
	}
	harness.Eventually(t, write)
	lostEdits := func() string {
		status, _ := c.Server(0).Status(t.Context()) // A server that does not answer warns of nothing.
		return strings.Join(status.LostEdits, " ")
	}
	if warning := lostEdits(); warning != "" {
		t.Error("a sound cluster warns that ", warning)
	}
	c.FoundAnew()
	harness.Eventually(t, func() error {
		if err := write(); err != nil {
			return err
		}
		reply, err := c.Ask(0, "sum(count_over_time(parcels[1h])) or vector(0)", "source", "exact", "min_coverage", "0")
		if err != nil {
			return err
		}
		edits := lostEdits()
		return errors.Join(lacks(strings.Join(reply.Warnings, " "), "may have lost samples"), lacks(edits, "of rules"), lacks(edits, "of declared queries"))
	})
}

func TestAHostTellsEmptiedFoundersWhatTheyHaveLostOnlyWithTheirSignature(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--secure", "--shards", "2")
	certs(t, c.Credentials, "--hosts", "a,b")
	// show saves a sample. The server gives a new receipt once it has done with the one that it is shown.
	show := func(host string, receipts ...string) (next string) {
		credentials, err := access.Load(filepath.Join(c.Credentials, "hosts", host))
		harness.Must(t, err)
		harness.Eventually(t, func() error {
			b := batch.Batch{Producer: host}
			b.Samples.Add(labels.FromStrings("__name__", "parcels", "instance", host), []promql.FPoint{{T: time.Now().UnixMilli()}}, nil)
			req, err := http.NewRequestWithContext(t.Context(), "POST", c.Query[0]+"/internal/v1/batches", bytes.NewReader(batch.AppendRequest(nil, [][]byte{b.AppendTo(nil)})))
			harness.Must(t, err)
			req.Header[batch.ReceiptHeader] = receipts
			req.Close = true
			resp, err := credentials.Client().Do(req)
			if err != nil {
				return err
			}
			if next = resp.Header.Get(batch.ReceiptHeader); next == "" {
				err = errors.New("there is no receipt")
			}
			return errors.Join(err, resp.Body.Close())
		})
		return next
	}
	named := func() (warnings string) {
		harness.Eventually(t, func() error {
			reply, err := c.Ask(0, "sum(count_over_time(parcels[1h])) or vector(0)", "source", "exact", "min_coverage", "0")
			if err == nil {
				warnings = strings.Join(reply.Warnings, " ")
			}
			return err
		})
		return warnings
	}
	signed := show("a", "")
	c.FoundAnew()
	text, _, _ := strings.Cut(signed, ".")
	_, another, _ := strings.Cut(show("a", ""), ".")
	for _, forged := range []string{text, text + "." + another} {
		var hosts sync.WaitGroup
		hosts.Go(func() { show("a", forged) })
		hosts.Go(func() { show("b", forged) })
		hosts.Wait()
	}
	if warnings := named(); strings.Contains(warnings, "may have lost samples") {
		t.Fatal("two hosts have made up a loss: ", warnings)
	}
	show("a", show("a"), signed) // A newer one does not hide it.
	harness.Eventually(t, func() error { return lacks(named(), "may have lost samples") })
}

// The survivor is a restored server whose backup is gone, which the new history must not ask for.
func TestTwoDeadMachinesAreReplacedAfterARecovery(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--shards", "2")
	write := func(instance string) {
		sample := harness.Sample{Labels: labels.FromStrings("__name__", "parcels", "instance", instance), T: time.Now().UnixMilli(), V: 1}
		harness.Eventually(t, func() error { return harness.Write(t.Context(), c.Push[0], sample) })
	}
	insist := func(args ...string) {
		harness.Eventually(t, func() error {
			if output, err := c.Vouch(args...); err != nil {
				return errors.New(output)
			}
			return nil
		})
	}
	write("before")
	backup := filepath.Join(t.TempDir(), "backup")
	succeeds(t, c, []string{"backup", backup})
	c.Up.Stop(syscall.SIGINT)
	c.Renew("--shards", "2", "--restore", backup)
	succeeds(t, c, []string{"status", waitFlag})
	harness.Must(t, os.RemoveAll(backup))

	c.Kill("server-1")
	c.Kill("server-2")
	insist("recover", "--yes", "--without", "server-1,server-2")
	harness.Start(t, joinArgv(t, c, 3)...)
	harness.Start(t, joinArgv(t, c, 4)...)
	insist("remove", "server-1")
	insist("remove", "server-2")
	succeeds(t, c, []string{"status", waitFlag}, "safe to stop any one server")
	write("after")
	awaitValue(t, c, 0, 2, "sum(count_over_time(parcels[1h]))", "source", "exact", "min_coverage", "0")
}

func TestWrongFlagsAreNotWrittenOverADamagedIdentity(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--shards", "2")
	c.Up.Stop(syscall.SIGINT)
	p := c.Process("server-0")
	harness.Must(t, os.WriteFile(filepath.Join(p.Dir, "server.json"), []byte("junk"), 0o600))
	if output, err := harness.Run(t, append(slices.Clone(p.Argv), "--shards", "3")...); err == nil {
		t.Fatal("it has run with the wrong number of shards: ", output)
	}
	c.Resume()
}
