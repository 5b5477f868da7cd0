package batch

import "vouch/internal/wire/format"

// versionIn is the newest version of a batch that a format has.
func versionIn(f int) byte {
	switch {
	case f < format.Partials:
		return secondVersion
	case f < format.Mended:
		return thirdVersion
	}
	return version
}

// oldestVersion is the first that can hold the batch. Writing that one keeps spools, pushes and
// probes the same bytes for the build before, so that only batches with something that it lacks ever need Rewrite.
func (b *Batch) oldestVersion() byte {
	switch {
	case b.Held != 0 || b.Nonce != 0 || len(b.Samples.Notes) > 0:
		return version
	case len(b.Partials)+len(b.Exemplars) > 0:
		return thirdVersion
	}
	return secondVersion
}

// Fits reports whether a cluster in a format can read an encoded batch, if it is a batch at all.
func Fits(encoded []byte, f int) bool { return len(encoded) == 0 || encoded[0] <= versionIn(f) }

// Rewrite returns an encoded batch as a cluster in a format can read it. It keeps every sample. It may lose
// the exemplars, and the partials and the notes, which the servers then work out. What cannot be decoded is left for the server to refuse.
func Rewrite(encoded []byte, f int) []byte {
	if Fits(encoded, f) {
		return encoded
	}
	var b Batch
	if b.Decode(encoded) != nil {
		return encoded
	}
	return b.appendIn(nil, f)
}
