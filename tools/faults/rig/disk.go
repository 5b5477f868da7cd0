package rig

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"vouch/tools/faults/record"
)

// Wipe empties a stopped process's folder.
func (r *Rig) Wipe(p *Process) {
	r.record.Note("wipe", p.Name, "")
	r.try(os.RemoveAll(p.dir))
}

// BackUp copies a stopped or paused process's folder, for Restore.
func (r *Rig) BackUp(p *Process) {
	r.record.Note("back up", p.Name, "")
	r.command("", "cp", "-a", p.dir, p.dir+".old")
}

// Restore puts the copy in place of a stopped process's folder.
func (r *Rig) Restore(p *Process) {
	r.record.Note("restore", p.Name, "")
	r.try(os.RemoveAll(p.dir))
	r.try(os.Rename(p.dir+".old", p.dir))
}

// FlipBits flips one bit in each of a stopped process's data files.
func (r *Rig) FlipBits(p *Process, seed uint64) {
	rng := rand.New(rand.NewPCG(seed, 0))
	r.damage(p, "flip bits", 1024, func(content []byte) []byte {
		content[rng.IntN(len(content))] ^= 1 << rng.IntN(8)
		return content
	})
}

// RotSamples flips one bit in each file of a server's stored samples, at a share of its length. The server may be running.
func (r *Rig) RotSamples(p *Process, where float64) {
	r.record.Note("rot samples", p.Name, "")
	paths, _ := filepath.Glob(filepath.Join(p.dir, "store/*/segment-*")) // The pattern is sound.
	if len(paths) == 0 {
		r.try(errors.New(p.Name + " has no samples to damage"))
	}
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		if at := int(float64(len(content)) * where); err == nil && at > 0 { // Or else it was merged away just now.
			_, err = f.WriteAt([]byte{content[at] ^ 4}, int64(at))
			r.try(err)
		}
		f.Close()
	}
}

// Summaries returns a stopped server's saved summaries, by the path of each file inside its folder.
func (r *Rig) Summaries(p *Process) map[string][]byte {
	files := map[string][]byte{}
	paths, _ := fs.Glob(os.DirFS(p.dir), "store/*/summaries") // The pattern is sound.
	for _, path := range paths {
		content, err := os.ReadFile(filepath.Join(p.dir, path))
		r.try(err)
		files[path] = content
	}
	if len(files) == 0 {
		r.try(errors.New(p.Name + " has saved no summaries"))
	}
	return files
}

// PutSummaries replaces a stopped server's saved summaries.
func (r *Rig) PutSummaries(p *Process, files map[string][]byte) {
	r.record.Note("put summaries", p.Name, "")
	for path, content := range files {
		r.try(os.WriteFile(filepath.Join(p.dir, path), content, 0o644))
	}
}

// CutShort takes the last third off each of a stopped process's data files.
func (r *Rig) CutShort(p *Process) {
	r.damage(p, "cut short", 32, func(content []byte) []byte { return content[:len(content)*2/3] })
}

// TearWrite leaves a stopped server as a kill does in the middle of a write to its log: with the start of a record that is longer than the file.
func (r *Rig) TearWrite(p *Process) {
	r.record.Note("tear write", p.Name, "")
	paths := r.logFiles(p)
	if len(paths) == 0 {
		return
	}
	content, err := os.ReadFile(slices.Max(paths))
	r.try(err)
	r.try(os.WriteFile(slices.Max(paths), append(content, content[:min(20, len(content))]...), 0o600))
}

// FlipLog flips one bit, a share of the way through each file of a stopped server's log.
func (r *Rig) FlipLog(p *Process, share float64) {
	r.record.Note("flip log", p.Name, "")
	for _, path := range r.logFiles(p) {
		content, err := os.ReadFile(path)
		r.try(err)
		if len(content) > 0 {
			content[int(share*float64(len(content)))] ^= 1
			r.try(os.WriteFile(path, content, 0o600))
		}
	}
}

// logFiles are oldest first.
func (r *Rig) logFiles(p *Process) []string {
	paths, _ := filepath.Glob(filepath.Join(p.dir, "log/*.wal")) // The pattern is sound.
	if len(paths) == 0 {
		r.try(errors.New(p.Name + " has no log to harm"))
	}
	return paths
}

// damage rewrites each file of over so many bytes, which spares those that only say whose folder it is.
func (r *Rig) damage(p *Process, how string, over int, change func([]byte) []byte) {
	damaged := 0
	r.try(filepath.WalkDir(p.dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil || len(content) <= over {
			return err
		}
		damaged++
		return os.WriteFile(path, change(content), 0o644)
	}))
	r.record.Note(how, p.Name, "")
	if damaged == 0 {
		r.try(errors.New(p.Name + " has no file to damage"))
	}
}

// LimitDisk gives a process that has not yet started a small file system of its own.
func (r *Rig) LimitDisk(p *Process) {
	r.try(os.MkdirAll(p.dir, 0o755))
	r.command("", "mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", p.dir)
}

// FillDisk takes all the room on a limited disk.
func (r *Rig) FillDisk(p *Process) {
	r.record.Note(record.DiskFull, p.Name, "")
	if err := os.WriteFile(filepath.Join(p.dir, "filler"), make([]byte, 256<<20), 0o644); !errors.Is(err, syscall.ENOSPC) {
		r.try(errors.Join(errors.New("the disk of "+p.Name+" did not fill"), err))
	}
}

// FreeDisk undoes FillDisk.
func (r *Rig) FreeDisk(p *Process) {
	r.record.Note("free disk", p.Name, "")
	r.try(os.Remove(filepath.Join(p.dir, "filler")))
}
