package main

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/spf13/cobra"

	"vouch/internal/cli/importer"
	"vouch/internal/cli/render"
	"vouch/internal/collector/uplink"
	"vouch/internal/promql/engine"
	"vouch/internal/storage/backup/place"
)

// fromBucket is the flags of `vouch import` that only a bucket has.
type fromBucket struct {
	blocks, downloadDir string
	dryRun              bool
}

// A bucketImport takes one site after another through a folder of its own.
type bucketImport struct {
	importing
	cmd    *cobra.Command
	r      *remote
	link   *uplink.Uplink
	bucket place.Place
	job    importer.Job
	dir    string
}

func (flags fromBucket) run(cmd *cobra.Command, r *remote, in importing, location string) (err error) {
	b := bucketImport{importing: in, cmd: cmd, r: r}
	var matchers []*labels.Matcher
	if b.job, err = in.job(0, math.MaxInt64); err != nil {
		return err
	} else if flags.blocks != "" {
		if matchers, err = engine.ParseSelector(flags.blocks); err != nil {
			return fmt.Errorf("--blocks: %w", err)
		}
	}
	if b.bucket, err = place.Of(cmd.Context(), location); err != nil {
		return err
	}
	link, stop, err := connect(cmd.Context(), r)
	if err != nil {
		return err
	}
	defer stop()
	b.link = link
	b.dir = filepath.Join(flags.downloadDir, "vouch-import-"+shortHash(r.URL, b.bucket, in.choice(), flags.blocks))
	survey, err := importer.SurveyBucket(cmd.Context(), b.bucket, b.job.Within(oldestImported(link)), matchers)
	if err != nil {
		return fmt.Errorf("nothing is imported: %w", err)
	} else if flags.dryRun {
		return show(cmd, r, survey, writeSurvey)
	}
	writeSurvey(cmd.ErrOrStderr(), survey)
	if err := b.checkRoom(survey, flags.downloadDir); err != nil {
		return fmt.Errorf("nothing is imported: %w", err)
	}
	total := importer.Progress{Expired: survey.Expired}
	for i, site := range survey.Sites {
		p, err := b.importSite(site)
		if err != nil {
			return fmt.Errorf("%s, after %d of %s: %w", site.Labels, i, render.Count(len(survey.Sites), "site"), err)
		}
		total = total.Plus(p)
	}
	return errors.Join(os.RemoveAll(b.dir), reportImport(cmd, r, total), lacksRaw(survey))
}

// lacksRaw is the error for the times that have only downsampled blocks.
func lacksRaw(s importer.Survey) (err error) {
	for _, site := range s.OnlyDownsampled {
		err = errors.Join(err, fmt.Errorf("some times of %s between %s and %s are not imported, since they have only downsampled blocks. "+
			"To do without them, nothing more is needed, and --from and --until ask for that", site.Labels, timeText(site.From), timeText(site.To)))
	}
	return err
}

func shortHash(of ...any) string {
	sum := sha256.Sum256(fmt.Appendln(nil, of...))
	return fmt.Sprintf("%x", sum[:8])
}

func writeSurvey(w io.Writer, s importer.Survey) {
	for _, site := range s.Sites {
		fmt.Fprintf(w, "%s: %s of %s, from %s to %s.\n", site.Labels, render.Count(len(site.Blocks), "block"), render.Bytes(site.Bytes), timeText(site.From), timeText(site.To))
	}
	for _, why := range slices.Sorted(maps.Keys(s.Skipped)) {
		fmt.Fprintf(w, "Leaving out %s %s.\n", render.Count(s.Skipped[why], "block"), why)
	}
	for _, site := range s.OnlyDownsampled {
		fmt.Fprintf(w, "Warning: between %s and %s, %s has times with only downsampled blocks, which cannot be imported.\n", timeText(site.From), timeText(site.To), site.Labels)
	}
}

func (b bucketImport) folderOf(site *importer.Site) string {
	return filepath.Join(b.dir, shortHash(site.Labels))
}

// checkRoom wants room for the largest site, since each one's blocks are deleted before the next one's come.
func (b bucketImport) checkRoom(survey importer.Survey, dir string) error {
	if len(survey.Sites) == 0 {
		return errors.New("no block is left; check --blocks, --from, --until and the cluster's --retention")
	}
	var disk syscall.Statfs_t
	if err := syscall.Statfs(dir, &disk); err != nil {
		return fmt.Errorf("--download-dir %s: %w", dir, err)
	}
	free := int64(disk.Bavail) * int64(disk.Bsize)
	for _, site := range survey.Sites {
		free += site.Downloaded(b.folderOf(site))
	}
	for _, site := range survey.Sites {
		if site.Bytes <= free {
			continue
		}
		advice := "give --download-dir a larger disk"
		if until := site.Fitting(free); until >= site.From {
			advice += fmt.Sprintf(", or import a part with --until %.3f, and then the rest with that as --from", float64(until)/1000)
		}
		return fmt.Errorf("the blocks of %s take %s, and %s has room for %s; %s", site.Labels, render.Bytes(site.Bytes), dir, render.Bytes(free), advice)
	}
	return nil
}

// importSite leaves a note of its success, so that an import that is run again goes on with the next.
func (b bucketImport) importSite(site *importer.Site) (p importer.Progress, _ error) {
	dir := b.folderOf(site)
	note := dir + "-" + shortHash(site.Blocks, b.link.History(), b.link.Retention()) + ".json"
	if text, err := os.ReadFile(note); err == nil && json.Unmarshal(text, &p) == nil {
		b.cmd.PrintErrf("%s has been imported. Delete %s to begin again.\n", site.Labels, b.dir)
		return p, nil
	}
	had := site.Downloaded(dir)
	copied := startTelling(b.cmd, func(p *progress) {
		p.say("Downloaded %s of %s to %s.", render.Bytes(had+p.bytes.Load()), render.Bytes(site.Bytes), b.dir)
	})
	err := site.Download(b.cmd.Context(), b.bucket, dir, copied)
	copied.stop()
	if err == nil {
		p, err = b.sendSite(site, dir)
	}
	if err != nil {
		b.cmd.PrintErrf("What was downloaded is kept for the same command, in %s.\n", b.dir)
		return p, err
	}
	text, _ := json.Marshal(p) // Strings and numbers cannot fail.
	return p, errors.Join(os.WriteFile(note, text, 0o600), os.RemoveAll(dir))
}

func (b bucketImport) sendSite(site *importer.Site, dir string) (importer.Progress, error) {
	source, job, err := site.Open(dir, b.job)
	if err != nil {
		return importer.Progress{}, err
	}
	defer source.Close()
	return b.send(b.cmd, b.r, b.link, dir, source, job)
}
