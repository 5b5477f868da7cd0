package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/cli/render"
	"vouch/internal/roster/moved"
	"vouch/internal/ruler"
	"vouch/internal/storage/backup"
	"vouch/internal/storage/history"
	"vouch/internal/storage/store"
)

// discardWait is how long a backup that failed, or was interrupted, tries to delete its files.
const discardWait = 20 * time.Second

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "backup DIR", Args: arguments(1, 1),
		Short: "Copy a running cluster's samples, plan, rules and alerts into a folder or an S3 bucket",
		Long: `The backup has every sample that was acknowledged before the command began, and each of them once,
however many replicas the cluster keeps. To restore it, start any number of servers on empty folders,
each with --restore DIR.

DIR is a folder or s3://BUCKET/PATH. A bucket's credentials, region and endpoint come from where AWS's
tools find them, such as AWS_ACCESS_KEY_ID, AWS_REGION and AWS_ENDPOINT_URL.`,
		Example: `  vouch backup /backups/monday --server https://10.0.0.1:9090 --credentials certs/admin
  vouch backup /backups/monday --check
  vouch up --dir new --restore /backups/monday
  vouch backup s3://backups/vouch --keep 24 --every 1h --status :9390`,
	}
	r := newRemote(cmd)
	f := cmd.Flags()
	// This finds a damaged backup before it is needed. It is off because it then makes none. Use it on a backup that has been copied or has lain
	// for long. Nothing was measured: journal/bugs/fixed/storage/damaged-backup-called-whole.md.
	check := f.Bool("check", false, "make no backup, but read the one in DIR, or the newest there, and fail unless it is whole")
	// A restore of such a backup loses nothing and names nothing. It is off because the cluster takes no samples from then on.
	// Give it to move to more shards: journal/decisions/storage/final-backups.md.
	final := f.Bool("final", false, "first halt the cluster, so that a restore loses nothing; it takes no more samples until vouch resume")
	// A series copies only what is new. It is off because it deletes old backups, and because none of its backups can be moved by itself.
	// Turn it on for any backup that you repeat: journal/decisions/storage/incremental-backups.md.
	keep := f.Int("keep", 0, "add an incremental backup to the series in DIR, and then delete all but this `many` of this cluster's")
	// The next two take the place of cron, and let an alert tell that backups fail. They are off because the command then never ends.
	// Turn them on in a service: journal/decisions/storage/incremental-backups.md.
	var schedule backupSchedule
	durationVar(f, &schedule.every, "every", "with --keep: keep running, and take a backup this often")
	f.StringVar(&schedule.status, "status", "", "with --every: `host:port` at which anybody may read /metrics, for the alert VouchBackupOverdue")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		job := backupJob{cmd, r, &backupServers{given: r.Client}, args[0], *final}
		switch {
		case *final && (*check || f.Changed("every")):
			return errors.New("--final takes one last backup, so it goes with neither --check nor --every")
		case *check && (f.Changed("keep") || f.Changed("every")):
			return errors.New("--check makes no backup, so it takes neither --keep nor --every")
		case *keep < 1 && (f.Changed("keep") || f.Changed("every")):
			return errors.New("say how many backups to keep, as in --keep 24")
		case schedule.every == 0 && (f.Changed("every") || f.Changed("status")):
			return errors.New("say how often to take a backup, as in --every 1h")
		case *check:
			return job.check()
		case schedule.every > 0:
			_, _, _ = job.servers.find(cmd.Context()) // The given one may be gone before a backup is due, which reports any failure.
			return schedule.run(cmd, job.newestBegan(), func() error { return job.addToSeries(*keep) })
		case *keep > 0:
			return job.addToSeries(*keep)
		}
		return job.takeSingle()
	}
	return cmd
}

// A backupJob is a command with the place that it was given.
type backupJob struct {
	cmd     *cobra.Command
	remote  *remote
	servers *backupServers
	dir     string
	final   bool
}

func (j backupJob) takeSingle() error {
	began := time.Now()
	server, status, err := j.servers.find(j.cmd.Context())
	if err != nil {
		return err
	}
	w, err := backup.Create(j.cmd.Context(), j.dir)
	if err != nil {
		return err
	}
	b, sent, err := j.copy(server, status, began, w)
	if err != nil {
		return fmt.Errorf("%w; %s is not a backup, so delete it", err, j.dir)
	}
	return j.report(b, sent)
}

func (j backupJob) addToSeries(keep int) error {
	began := time.Now()
	server, status, err := j.servers.find(j.cmd.Context())
	if err != nil {
		return err
	}
	if err := backup.CheckSeries(status.Format); err != nil {
		return err
	}
	series, err := backup.OpenSeries(j.cmd.Context(), j.dir)
	if err != nil {
		return err
	}
	w, err := series.Begin(status.History, began)
	if err != nil {
		return err
	}
	b, sent, err := j.copy(server, status, began, w)
	if err != nil {
		j.discard(w)
		return fmt.Errorf("%w; the earlier backups in %s are as they were", err, j.dir)
	}
	if err := j.report(b, sent); err != nil {
		return err
	}
	if err := series.Prune(b, keep, time.Now(), lossesOf); err != nil {
		return fmt.Errorf("the backup was made, but older ones could not be deleted: %w", err)
	}
	return nil
}

// discard may fail, since a later backup deletes what is left.
func (j backupJob) discard(w *backup.Writer) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(j.cmd.Context()), discardWait)
	defer cancel()
	if series, err := backup.OpenSeries(ctx, j.dir); err == nil {
		_ = series.Discard(w)
	}
}

func (j backupJob) newest() (*backup.Backup, error) {
	series, err := backup.OpenSeries(j.cmd.Context(), j.dir)
	if err != nil {
		return nil, err
	}
	return series.Newest()
}

// newestBegan is the zero time if no backup can be opened.
func (j backupJob) newestBegan() time.Time {
	b, err := j.newest()
	if err != nil {
		return time.Time{}
	}
	return b.Began
}

func (j backupJob) check() error {
	b, err := j.newest()
	if err != nil {
		return err
	}
	if err := j.readThrough(b); err != nil {
		return err
	}
	expired, err := probeMoved(j.cmd.Context(), b)
	if err != nil {
		return err
	}
	return j.report(b, b.Bytes(), expired...)
}

func (j backupJob) readThrough(b *backup.Backup) error {
	meter := startProgress(j.cmd, "Checked", len(b.Pieces))
	defer meter.stop()
	for _, piece := range b.Pieces {
		if err := b.Read(piece, func(r io.Reader) error { _, err := io.Copy(meter, r); return err }); err != nil {
			return err
		}
		meter.done.Add(1)
	}
	for _, stream := range store.Streams(b.Shards) {
		if err := store.CheckPosition(b, b.Piece(stream)); err != nil {
			return err
		}
	}
	return nil
}

// report says what a backup has. Checked is how many of its bytes this command has seen, and expired the days that its bucket has let go since.
func (j backupJob) report(b *backup.Backup, checked int64, expired ...moved.Date) error {
	shortfalls, err := store.Shortfalls(b)
	if err != nil {
		return err
	}
	lostFiles, err := lostArchiveFiles(b)
	if err != nil {
		return err
	}
	var lost int
	var lacksBefore int64
	for _, s := range shortfalls {
		lost += len(s.LostSpans)
		lacksBefore = max(lacksBefore, s.LacksBefore)
	}
	return show(j.cmd, j.remote, b.Manifest, func(w io.Writer, m backup.Manifest) {
		fmt.Fprintf(w, "The backup in %s is whole: %s, with all that was acknowledged before %s", b.Location(), render.Bytes(m.Bytes()), m.Began.Format(time.RFC3339))
		var except, entries []string
		if lost > 0 {
			except = append(except, render.Count(lost, "span")+" of samples")
			entries = append(entries, "VouchDataLost")
		}
		if len(lostFiles) > 0 {
			except = append(except, render.Count(len(lostFiles), "file")+" of recording rules' archives")
			entries = append(entries, "VouchArchiveFailing")
		}
		if except != nil {
			fmt.Fprintf(w, ", except for %s that the cluster had already lost; see %s in the runbook", strings.Join(except, " and "), strings.Join(entries, " and "))
		}
		fmt.Fprintln(w, ".")
		if dates, where := movedDates(shortfalls); dates != nil {
			fmt.Fprintf(w, "It only lists what has moved to %s: %s. A restore needs that as its --object-store.\n", where, history.NameDates(dates))
		}
		if expired != nil {
			fmt.Fprintf(w, "The bucket no longer has %s. That time has passed the retention since, and a restore lacks it.\n", history.NameDates(expired))
		}
		if b.IsFinal() {
			fmt.Fprintln(w, "It is final: its cluster takes no more samples. Stop that and restore the backup, or run `vouch resume`.")
		}
		if lacksBefore > 0 {
			fmt.Fprintf(w, "It comes from servers that had dropped samples from before %s. If one that keeps more is down, take another backup once that is back.\n", time.UnixMilli(lacksBefore).UTC().Format(time.RFC3339))
		}
		if checked < m.Bytes() {
			fmt.Fprintf(w, "%s is new. The rest is in files of earlier backups, of which only the sizes were checked; --check reads them.\n", render.Bytes(checked))
		}
	})
}

func lostArchiveFiles(b *backup.Backup) (lost []string, err error) {
	err = b.Read(b.Piece(ruler.Stream), func(piece io.Reader) (err error) {
		lost, err = ruler.LostFiles(piece)
		return err
	})
	return lost, err
}

func lossesOf(b *backup.Backup) (backup.Losses, error) {
	files, err := lostArchiveFiles(b)
	if err != nil {
		return nil, err
	}
	losses := backup.Losses{}
	add := func(span backup.Span, of ...any) {
		name := fmt.Sprintln(of...)
		losses[name] = append(losses[name], span)
	}
	for _, file := range files {
		add(backup.Span{}, "archive", file)
	}
	shortfalls, err := store.Shortfalls(b)
	for shard, s := range shortfalls {
		for _, lost := range s.LostSpans {
			add(backup.Span{First: max(lost.Span.First, s.KeptFrom), Last: lost.Span.Last}, "series", shard, lost.Ref)
		}
		for _, lost := range s.LostTime {
			add(backup.Span{First: lost.From, Last: lost.To}, "log", shard)
		}
	}
	return losses, err
}
