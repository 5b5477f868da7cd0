package ruler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	"vouch/internal/log/shardlog"
	"vouch/internal/log/statelog"
	"vouch/internal/query/ownseries"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
	"vouch/internal/sched/meter"
	"vouch/internal/sched/pause"
	"vouch/internal/team"
	"vouch/internal/wire/access"
	"vouch/internal/wire/format"
)

const (
	maxFileName = 256       // characters
	maxAlerting = 200_000   // rules
	maxBadFiles = 20        // whose mistakes one error reports
	maxPutBytes = 128 << 20 // Each file may swell by its aliases, so the size of a request is no bound.
	filesEvery  = 2 * time.Second
	editTimeout = 30 * time.Second
)

// Invalid is the error for an edit that is wrong in itself, and has changed nothing.
type Invalid struct{ error }

func (e Invalid) Unwrap() error { return e.error }

// Put adds a rule file, or replaces the one of that name. Rules that stay keep their alerts. Once it has succeeded,
// no server answers by the old rules. After an error other than Invalid, it may or may not take effect, but never over a later edit.
func (r *Ruler) Put(ctx context.Context, name string, content []byte) error {
	return r.PutAll(ctx, map[string][]byte{name: content})
}

// charactersOf counts a file's name as its author wrote it. The ruler's API escapes each byte that is no Latin letter.
func charactersOf(name string) int {
	if plain, err := url.PathUnescape(name); err == nil {
		name = plain
	}
	return utf8.RuneCountInString(name)
}

// ParseAll returns the files that PutAll would load.
func (r *Ruler) ParseAll(ctx context.Context, contents map[string][]byte) (map[string]rule.File, error) {
	files := map[string]rule.File{}
	size := 0
	var errs []error
	for _, name := range slices.Sorted(maps.Keys(contents)) {
		if name == "" || charactersOf(name) > maxFileName || !utf8.ValidString(name) {
			return nil, Invalid{fmt.Errorf("a rule file's name must be 1 to %d characters of UTF-8", maxFileName)}
		} else if err := ctx.Err(); err != nil {
			return nil, fmt.Errorf("the rules were not changed; send the change again: %w", err)
		}
		file, err := r.Defaults().ParseFor(ctx, team.Of(ctx), contents[name])
		if meter.IsStopped(err) {
			return nil, err
		} else if err != nil {
			errs = append(errs, inFile(name, err))
			if len(errs) == maxBadFiles {
				break
			}
		} else if size += file.TextBytes(); size > maxPutBytes {
			return nil, Invalid{fmt.Errorf("the rules take more than %d MiB once they are read; split the change", maxPutBytes>>20)}
		} else {
			files[name] = file
		}
	}
	if errs != nil {
		return nil, Invalid{errors.Join(errs...)}
	}
	return files, nil
}

// Delete removes a rule file, if there is one, and resolves its alerts. It returns as Put does.
func (r *Ruler) Delete(ctx context.Context, name string) error {
	return r.edit(ctx, func(*rule.Set) alert.Edit { return alert.Edit{Remove: []string{name}} })
}

// reloadFiles makes the cluster's local files those that this server finds on its disk: all or none.
func (r *Ruler) reloadFiles(ctx context.Context) error {
	if len(r.cfg.Files) == 0 {
		return Invalid{errors.New("this server was started without --rules; use PUT /api/v1/rules/files/<name>")}
	}
	version := fingerprint(r.cfg.Files, r.Defaults())
	files, err := readFiles(r.cfg.Files, r.Defaults())
	if err == nil {
		r.weigher.learn(files)
		err = r.editWithinRoom(ctx, func(old *rule.Set) alert.Edit { return difference(old, files) })
	}
	if err == nil {
		err = r.noteDisk(ctx, version)
	}
	_, refused := errors.AsType[Invalid](err)
	r.filesRefused.Store(refused)
	return err
}

// RefusesFiles reports whether the files of --rules have a mistake, so that the old rules run.
func (r *Ruler) RefusesFiles() bool { return r.filesRefused.Load() }

func difference(old *rule.Set, files map[string]rule.File) alert.Edit {
	e := alert.Edit{Put: map[string]rule.File{}}
	for name, f := range old.Successors(files) {
		if !reflect.DeepEqual(f, old.Files[name]) {
			e.Put[name] = f
		}
	}
	for name, f := range old.Files {
		if _, stays := files[name]; f.Local && !stays {
			e.Remove = append(e.Remove, name)
		}
	}
	return e
}

// edit is for the cluster's own changes, which must not be refused for lack of memory.
func (r *Ruler) edit(ctx context.Context, change func(*rule.Set) alert.Edit) error {
	return r.editIf(ctx, change, func(context.Context, *alert.Ledger, *rule.Set) error { return nil })
}

// editWithinRoom is for those that bring rules.
func (r *Ruler) editWithinRoom(ctx context.Context, change func(*rule.Set) alert.Edit) error {
	return r.editIf(ctx, change, r.checkRoom)
}

// editIf tries until its record is the first edit after the rules that it was checked against.
func (r *Ruler) editIf(ctx context.Context, change func(*rule.Set) alert.Edit, fits func(context.Context, *alert.Ledger, *rule.Set) error) error {
	if doubt := r.cfg.Clock.Doubt(); doubt != nil { // A new rule starts from the time of its record.
		return fmt.Errorf("the rules were not changed, as this server does not know the time; send the change again: %w", doubt)
	}
	for {
		if _, err := r.write(ctx, alert.Record{}); err != nil {
			return fmt.Errorf("the rules were not changed; send the change again: %w", err)
		}
		before := r.Ledger()
		if basis, given := access.Basis(ctx); given && before.Edited() > basis {
			return access.ErrOvertaken
		}
		e := change(before.Rules())
		e.Basis, e.Afresh = before.Edited(), format.MissedEpisodes.IsOpenIn(r.cfg.InUse.Format())
		after := e.Against(before.Rules())
		if err := check(after); err != nil {
			return err
		} else if err := fits(ctx, before, after); err != nil {
			return err
		}
		e.Terms = r.changeOf(before, after)
		if len(e.Put)+len(e.Remove) == 0 && e.Terms.Empty() {
			return r.awaitPeers(ctx) // An earlier try may have saved it.
		}
		if size := len(statelog.EncodeQuickly(&entry{Record: alert.Record{Edit: &e}})); size > shardlog.MaxEntry {
			return Invalid{fmt.Errorf("the change takes %d MiB when compressed, and the limit is %d MiB; split it", size>>20, shardlog.MaxEntry>>20)}
		}
		position, err := r.write(ctx, alert.Record{Edit: &e})
		if err != nil {
			return fmt.Errorf("the change may not have been saved; send it again: %w", err)
		}
		if slices.Contains(r.Ledger().Edits, position) {
			r.cfg.Logger.Info("changed the rules", "files", len(e.Put)+len(e.Remove))
			return cmp.Or(r.declare(ctx), r.awaitPeers(ctx))
		}
	}
}

func check(s *rule.Set) error {
	if len(s.Alerting) > maxAlerting {
		return Invalid{fmt.Errorf("that would make %d alerting rules, and the limit is %d", len(s.Alerting), maxAlerting)}
	}
	var errs []error
	for _, r := range s.Rules {
		if r.Records && ownseries.IsBuiltin(r.Name) {
			errs = append(errs, fmt.Errorf("%s: that is one of Vouch's own metrics; record under another name", r.Place()))
		}
	}
	if err := errors.Join(errs...); err != nil {
		return Invalid{err}
	}
	return nil
}

// find takes a pattern that matches nothing for a mistake, so that a missing mount deletes no rules.
func find(patterns []string) (paths []string, err error) {
	for _, pattern := range patterns {
		matches, _ := filepath.Glob(pattern) // A bad pattern matches nothing.
		paths = append(paths, matches...)
		if len(matches) == 0 {
			return nil, Invalid{fmt.Errorf("--rules %s matches no file", pattern)}
		}
	}
	return paths, nil
}

// root returns the deepest folder that all that the patterns can match is in.
func root(patterns []string) string {
	var common []string
	for i, pattern := range patterns {
		absolute, _ := filepath.Abs(pattern) // It fails only if there is no working folder, and then so does reading.
		folders := strings.Split(filepath.Dir(absolute), string(filepath.Separator))
		n := 0
		for n < len(folders) && !strings.ContainsAny(folders[n], `*?[\`) && (i == 0 || n < len(common) && common[n] == folders[n]) {
			n++
		}
		common = folders[:n]
	}
	return strings.Join(common, string(filepath.Separator)) + string(filepath.Separator)
}

// readFiles names each file by its path from the patterns' root. So servers may keep the tree in different
// places, and a file that is added renames no other. Its error has the mistakes of all the files.
func readFiles(patterns []string, defaults rule.Defaults) (map[string]rule.File, error) {
	paths, err := find(patterns)
	if err != nil {
		return nil, err
	}
	files, top := map[string]rule.File{}, root(patterns)
	var errs []error
	for _, path := range paths {
		var f rule.File
		content, err := os.ReadFile(path)
		if err == nil {
			f, err = defaults.Parse(content)
		}
		if err != nil {
			errs = append(errs, inFile(path, err))
			continue
		}
		absolute, _ := filepath.Abs(path)
		f.Local = true
		files[strings.TrimPrefix(absolute, top)] = f
	}
	if errs != nil {
		return nil, Invalid{errors.Join(append(errs, check(rule.NewSet(files)))...)}
	}
	return files, nil
}

// inFile puts a file's name before each of its mistakes.
func inFile(name string, err error) error {
	return errors.New(name + ": " + strings.ReplaceAll(err.Error(), "\n", "\n"+name+": "))
}

// watchFiles reloads whenever the files have changed and then stood still: one that is being written may
// be valid and lack half its rules.
func (r *Ruler) watchFiles(ctx context.Context) {
	if len(r.cfg.Files) == 0 {
		r.noteNoFiles(ctx)
		return
	}
	var loaded uint64
	found := foundFiles{Ruler: r, version: fingerprint(r.cfg.Files, r.Defaults())}
	for now, previous := found.version, found.version; ; previous, now = now, fingerprint(r.cfg.Files, r.Defaults()) {
		if now != loaded && now == previous {
			load := r.Reload
			if now == found.version {
				load = found.load
			}
			attempt, cancel := context.WithTimeout(ctx, editTimeout)
			err := load(attempt)
			cancel()
			if _, refused := errors.AsType[Invalid](err); refused {
				loaded = now
				found.version = 0
				r.cfg.Logger.Error("refusing the rule files; the old rules keep running; see VouchRuleFilesRefused in the runbook", "err", err)
			} else if err == nil {
				loaded = now
				found.version = 0
			} else if now != found.version {
				found = foundFiles{Ruler: r, version: now}
			}
		}
		if !pause.For(ctx, filesEvery) {
			return
		}
	}
}

// foundFiles are rule files that may be out of date: a server has found them at its start, or while it was cut off.
type foundFiles struct {
	*Ruler
	version uint64
	changed bool // the server had others before
}

// load reloads files that the cluster has never had. Any others are its own, or older ones that a server has kept
// because it was down or has an old disk. They are taken for a rollback only once every server that reads files has them.
func (s *foundFiles) load(ctx context.Context) error {
	if _, err := s.write(ctx, alert.Record{}); err != nil {
		return err
	}
	before := s.Ledger()
	if !slices.Contains(before.Versions, s.version) {
		return s.reloadFiles(ctx)
	}
	s.changed = s.changed || before.Disks[s.cfg.Name] != s.version
	if err := s.noteDisk(ctx, s.version); err != nil {
		return err
	}
	l := s.Ledger()
	differs := func(name string) bool { return l.Disks[name] != s.version && !l.HasNoFiles(name) }
	if s.changed && !slices.ContainsFunc(s.cfg.Members(), differs) {
		return s.reloadFiles(ctx)
	}
	files, _ := readFiles(s.cfg.Files, s.Defaults()) // They were sound when the cluster had them.
	if e := difference(l.Rules(), files); len(e.Put)+len(e.Remove) > 0 {
		s.cfg.Logger.Warn("this server's rule files are older than the cluster's rules, which stay; update the files, or reload to go back to them")
	}
	return nil
}

// noteNoFiles tells the servers that read rule files not to wait for this one's when they go back. Silence would not do,
// as it is also what comes from a server that has newer files and is down, or is of an older version.
func (r *Ruler) noteNoFiles(ctx context.Context) {
	for r.await(ctx, func(l *alert.Ledger) bool { return len(l.Versions) > 0 && !l.HasNoFiles(r.cfg.Name) }) == nil {
		attempt, cancel := context.WithTimeout(ctx, editTimeout)
		_, _ = r.write(attempt, alert.Record{Disk: &alert.Disk{Server: r.cfg.Name, Version: alert.NoFiles}}) // The ledger shows whether it came.
		cancel()
		if !pause.For(ctx, filesEvery) {
			return
		}
	}
}

func (r *Ruler) noteDisk(ctx context.Context, version uint64) (err error) {
	if r.Ledger().Disks[r.cfg.Name] != version {
		_, err = r.write(ctx, alert.Record{Disk: &alert.Disk{Server: r.cfg.Name, Version: version}})
	}
	return err
}

// fingerprint is the same on all servers that have the same files. It reads them, since an edit may keep a file's size and time.
func fingerprint(patterns []string, defaults rule.Defaults) uint64 {
	digest := xxhash.New()
	top := root(patterns)
	if defaults != (rule.Defaults{}) {
		fmt.Fprintln(digest, defaults)
	}
	paths, _ := find(patterns) // reloadFiles reports it, and any file that cannot be read.
	for _, path := range paths {
		absolute, _ := filepath.Abs(path)
		content, err := os.ReadFile(path)
		fmt.Fprintln(digest, strings.TrimPrefix(absolute, top), xxhash.Sum64(content), err == nil)
	}
	return digest.Sum64()
}
