package roster

import "vouch/internal/wire/batch"

// An import leaves out what is beyond the retention, and answers about that time must warn as if it had been dropped.
// Raising the horizon would do, but could not be taken back by a second import under a longer retention.

// noteImport takes the word of the import that reaches furthest back, among those that have brought a producer's samples.
func (r *Roster) noteImport(p *Producer, job batch.Import) {
	if job.From == 0 || p.importedFrom != 0 && p.importedFrom <= job.From {
		return
	}
	p.importedFrom = job.From
	was := p.importCut
	p.importCut = 0
	if job.Cut {
		p.importCut = job.From
	}
	if was != 0 && was == r.importCut {
		r.findImportCut()
	}
	r.importCut = max(r.importCut, p.importCut)
}

func (r *Roster) findImportCut() {
	r.importCut = 0
	for _, p := range r.producers {
		r.importCut = max(r.importCut, p.importCut)
	}
}
