package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/cli/importer"
	"vouch/internal/cli/render"
	"vouch/internal/collector/receive"
	"vouch/internal/collector/uplink"
	"vouch/internal/promql/engine"
	"vouch/internal/storage/backup/place"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
)

const connectWait = 10 * time.Second

// importing is the flags of `vouch import`.
type importing struct {
	from, until, match, bookmark string
	labels                       map[string]string
	replicaLabels                []string
	allowGaps                    bool
}

func importCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "import {DIR | s3://BUCKET/PATH}", Args: arguments(1, 1),
		Short: "Copy the history in a Prometheus data folder or snapshot, or in a bucket of Thanos or Mimir, into the cluster",
		Long: `Import sends every sample that is within the cluster's retention, however much older than --max-late, and
needs the write token. Stop Prometheus first, or take a snapshot. If the import is interrupted, the same command
carries on, and running it twice saves nothing twice. It fails if it leaves out samples that it was not asked to.

Where Vouch's collectors have scraped the same targets, queries see each scrape once.

A bucket's blocks are downloaded one site at a time, a site being those with the same external labels. Replicas
that have copies of the same samples are merged. Of replicas that each scrape, choose one with --blocks.
Credentials and the endpoint are found as by AWS's own tools.`,
		Example: `  vouch import /var/lib/prometheus/snapshots/20270105T031500Z-5f1c --credentials certs/write --label site=north
  vouch import s3://thanos --replica-label replica --blocks '{replica!="b"}' --dry-run
  vouch import s3://mimir/shop --label team=shop`,
	}
	r, in, f := newRemote(cmd), importing{}, cmd.Flags()
	f.StringVar(&in.from, "from", "", "the `time` of the first samples to import, in Unix seconds or RFC 3339")
	f.StringVar(&in.until, "until", "", "the `time` of the last")
	f.StringVar(&in.match, "match", "", "import only the series that this `selector` matches")
	f.StringToStringVar(&in.labels, "label", nil, "`name=value` to add to each series: Prometheus's external_labels, but for the replica label. Those in Thanos's blocks are added anyway")
	f.StringSliceVar(&in.replicaLabels, "replica-label", receive.DefaultReplicaLabels, "`labels` that tell replicas apart, and are not saved; the same as on the gateways")
	f.BoolVar(&in.allowGaps, "allow-gaps", false, "also import samples that a recording rule's archive cannot take in, and have those steps named as a gap for good")
	f.StringVar(&in.bookmark, "bookmark", "vouch-import.json", "`file` that says how far an unfinished import has come")
	var bucket fromBucket
	f.StringVar(&bucket.blocks, "blocks", "", "import only a bucket's blocks whose Thanos labels this `selector` matches")
	f.StringVar(&bucket.downloadDir, "download-dir", ".", "a `folder` with room for one site's blocks")
	f.BoolVar(&bucket.dryRun, "dry-run", false, "only say what would be taken from a bucket")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if place.IsURL(args[0]) {
			return bucket.run(cmd, r, in, args[0])
		} else if bucket.blocks != "" || bucket.dryRun {
			return errors.New("--blocks and --dry-run are only for a bucket")
		}
		return in.fromFolder(cmd, r, args[0])
	}
	return cmd
}

func (in importing) fromFolder(cmd *cobra.Command, r *remote, dir string) error {
	source, err := importer.Open(dir)
	if err != nil {
		return err
	}
	defer source.Close()
	if len(source.Marked) > 0 {
		cmd.PrintErrf("Leaving out %s marked for deletion, such as %s.\n", render.Count(len(source.Marked), "block"), source.Marked[0])
	}
	job, err := in.job(source.First, source.Last)
	if err != nil {
		return err
	} else if job.Labels, err = source.ExternalLabels(in.labels, job.ReplicaLabels); err != nil {
		return err
	}
	link, stop, err := connect(cmd.Context(), r)
	if err != nil {
		return err
	}
	defer stop()
	p, err := in.send(cmd, r, link, dir, source, job)
	if err != nil {
		return err
	}
	return reportImport(cmd, r, p)
}

// oldestImported is the time of the first sample that a cluster would take now.
func oldestImported(link *uplink.Uplink) int64 {
	if link.Retention() <= 0 {
		return math.MinInt64
	}
	return link.Clock().Now().Add(batch.ImportMargin - link.Retention()).UnixMilli()
}

// send checks a job on the source in a folder, and then does what its bookmark has left of it.
func (in importing) send(cmd *cobra.Command, r *remote, link *uplink.Uplink, dir string, source *importer.Source, job importer.Job) (p importer.Progress, err error) {
	job = job.Within(oldestImported(link))
	dir, _ = filepath.Abs(dir) // It has been opened.
	mark := bookmark{Job: fmt.Sprint(r.URL, " ", dir, " ", in.choice(), " ", source.Blocks()), From: job.From, History: link.History()}
	mark = mark.resumed(cmd, in.bookmark)
	left := job
	left.From = max(job.From, mark.Through+1)
	if err := in.check(cmd, r, source, left, link.Clock().Now()); err != nil {
		return p, fmt.Errorf("nothing is imported: %w", err)
	} else if err := mark.noteExpired(cmd, source, job); err != nil {
		return p, err
	} else if p, err = mark.run(cmd, in.bookmark, source, link, job); err != nil {
		return p, err
	}
	return p, checkHistory(cmd.Context(), r, mark.History)
}

// noteExpired looks for samples that a job is to leave out for the retention, and that no earlier run has sent.
func (b *bookmark) noteExpired(cmd *cobra.Command, source *importer.Source, job importer.Job) error {
	unsent, last := max(job.Wanted(), b.Through+1), min(job.From-1, job.To)
	if unsent > last {
		return nil
	}
	some, err := job.HasSampleIn(cmd.Context(), source, unsent, last)
	if some {
		cmd.PrintErrf("Leaving out what is from before %s, which is beyond the cluster's --retention.\n", timeText(job.From))
		b.Expired = job.From
	}
	return err
}

// reportImport fails unless all is saved that was asked for.
func reportImport(cmd *cobra.Command, r *remote, p importer.Progress) error {
	err := show(cmd, r, p, func(w io.Writer, p importer.Progress) {
		fmt.Fprintf(w, "Imported %s.\n", render.Count(p.Saved, "sample"))
	})
	if p.Refused > 0 {
		err = errors.Join(err, fmt.Errorf("the cluster refused %s, such as %s", render.Count(p.Refused, "sample"), p.Why))
	}
	if p.Expired != 0 {
		err = errors.Join(err, fmt.Errorf("the samples from before %s are not imported, since they are beyond the cluster's --retention. "+
			"Raise that and run the same command again. To do without them, nothing more is needed, and a later --from asks for that", timeText(p.Expired)))
	}
	if err == nil && p.Saved == 0 {
		return errors.New("there is nothing to import; check --match, --from and --until")
	}
	return err
}

// choice is the flags that say which samples are imported, and under which names.
func (in importing) choice() string {
	return fmt.Sprintf("%q %q %q %q %q", in.from, in.until, in.match, in.labels, in.replicaLabels)
}

// job takes the times that the source has.
func (in importing) job(first, last int64) (job importer.Job, err error) {
	job = importer.Job{From: first, To: last, Labels: in.labels, ReplicaLabels: in.replicaLabels}
	if in.from != "" {
		if job.From, err = apiv1.ParseTime(in.from); err != nil {
			return job, fmt.Errorf("--from: %w", err)
		}
	}
	if in.until != "" {
		if job.To, err = apiv1.ParseTime(in.until); err != nil {
			return job, fmt.Errorf("--until: %w", err)
		}
	}
	job.From = max(job.From, first)
	job.To = min(job.To, last)
	if in.match != "" {
		job.Matchers, err = engine.ParseSelector(in.match)
	}
	return job, err
}

// check fails if a job would count some scrapes twice, or be missing from an archive.
func (in importing) check(cmd *cobra.Command, r *remote, source *importer.Source, job importer.Job, now time.Time) error {
	if job.From > job.To {
		return nil
	} else if err := importer.CheckReplicas(cmd.Context(), source, job); err != nil {
		return err
	} else if err := importer.CheckCopies(cmd.Context(), source, job); err != nil {
		return err
	} else if err := importer.CheckEarlierImports(cmd.Context(), source, job, r.ImportedTimes); err != nil {
		return err
	} else if err := importer.CheckNotedLabels(cmd.Context(), source, job, in.labels, now.UnixMilli(), r.LackedLabels); err != nil {
		return err
	}
	return checkArchives(cmd, r, source, job, in.allowGaps)
}

// checkArchives fails if a job has samples that an archive cannot take in, or else has those steps named.
func checkArchives(cmd *cobra.Command, r *remote, source *importer.Source, job importer.Job, allowGaps bool) error {
	fixed, err := r.FixedSteps(cmd.Context(), job.From, job.To)
	if err != nil {
		return fmt.Errorf("cannot check the recording rules' archives: %w; run the same command again", err)
	}
	gaps, err := importer.Gaps(cmd.Context(), source, job, fixed)
	if err != nil || len(gaps) == 0 {
		return err
	}
	var steps []apiv1.ArchivedSteps
	var clearFrom int64
	for i, gap := range gaps {
		if i < shownPlaces {
			cmd.PrintErrf("The archive of %q cannot take samples into its steps from %s to %s, since %s.\n", gap.Rule, timeText(gap.From), timeText(gap.To), gap.Why)
		}
		steps, clearFrom = append(steps, gap.ArchivedSteps), max(clearFrom, gap.To+gap.Ahead+time.Minute.Milliseconds())
	}
	if !allowGaps {
		return fmt.Errorf("the archives would lack samples in %s. Leave those out with --match or with --from %s, "+
			"or give --allow-gaps, and answers will name a gap at those steps", render.Count(len(gaps), "place"), timeText(clearFrom))
	}
	return r.NameGaps(cmd.Context(), steps)
}

// connect returns a link to the cluster, as a collector has.
func connect(ctx context.Context, r *remote) (_ *uplink.Uplink, stop func(), err error) {
	url := r.URL
	if !strings.Contains(url, "://") {
		url = r.credentials.Scheme() + url
	}
	link, err := uplink.New([]string{url}, r.credentials.Client(), slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, nil, err
	}
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	running.Go(func() { link.Run(ctx) })
	stop = func() { cancel(); running.Wait() }
	select {
	case <-link.Connected():
		return link, stop, nil
	case <-time.After(connectWait):
		stop()
		return nil, nil, errors.Join(fmt.Errorf("cannot write to %s; give --server a server, not a gateway, and --credentials the write token", url), link.Denied())
	}
}

// checkHistory fails if the cluster may have lost some of what it has acknowledged in a history.
func checkHistory(ctx context.Context, r *remote, history string) error {
	link, stop, err := connect(ctx, r)
	if err != nil {
		return err
	}
	defer stop()
	if link.History() != history {
		return errors.New("the cluster was restored, recovered or replaced during the import, and may have lost some of it; run the same command again")
	}
	return nil
}

// A bookmark is the progress of one job.
type bookmark struct {
	Job     string `json:"job"`
	From    int64  `json:"from"`    // where it began, which depends on the cluster's retention
	History string `json:"history"` // the cluster's
	importer.Progress
}

// resumes reports whether all that a job would send up to a bookmark is in the cluster.
func (b bookmark) resumes(job bookmark) bool {
	return b.Job == job.Job && b.History == job.History && b.From <= job.From
}

// resumed returns the bookmark in a file, if that is this job's. One that is torn or lost only costs time.
func (b bookmark) resumed(cmd *cobra.Command, file string) bookmark {
	var saved bookmark
	if text, err := os.ReadFile(file); err == nil && json.Unmarshal(text, &saved) == nil && saved.resumes(b) {
		b = saved
		cmd.PrintErrf("Carrying on from %s. Delete %s to begin again.\n", timeText(b.Through), file)
	}
	return b
}

// run carries on from the bookmark, and keeps it in a file.
func (b bookmark) run(cmd *cobra.Command, file string, source *importer.Source, link *uplink.Uplink, job importer.Job) (importer.Progress, error) {
	var told time.Time
	p, err := importer.Run(cmd.Context(), source, link, job, b.Progress, func(p importer.Progress) {
		if time.Since(told) < progressEvery {
			return
		}
		told, b.Progress = time.Now(), p
		text, _ := json.Marshal(b) // Strings and numbers cannot fail.
		if err := os.WriteFile(file, text, 0o600); err != nil {
			cmd.PrintErrln("Cannot keep a bookmark:", err)
		}
		cmd.PrintErrf("%d%%: %s, up to %s.\n", 100*(p.Through-job.From)/max(1, job.To-job.From), render.Count(p.Saved, "sample"), timeText(p.Through))
	})
	if errors.Is(err, context.Canceled) {
		err = errors.New("the import was interrupted")
	}
	if err != nil {
		return p, fmt.Errorf("%w; run the same command again to carry on", err)
	}
	if b.Through != 0 {
		os.Remove(file)
	}
	return p, nil
}

func timeText(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }
