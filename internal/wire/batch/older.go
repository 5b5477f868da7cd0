package batch

import (
	"slices"
	"strings"

	"vouch/internal/wire/codec"
)

// Earlier versions of a batch are still read: logs and spools have them, and older collectors send them.
// The first had no streams. It and the second had one block of partials, which is passed over. The third lacks Held, Nonce
// and the notes. The fourth was in no release. The fifth was the last without flags. The sixth lacks only the starts and the program.
const firstVersion, secondVersion, thirdVersion, fifthVersion, sixthVersion = 1, 2, 3, 5, 6

// version is the oldest that can say all of a batch.
func (b *Batch) version() byte {
	if b.MarksStarts || b.Program != 0 || b.statesTeam() && b.Team != "" || slices.ContainsFunc(b.Turns, func(t Turn) bool { return t.Unsaved }) {
		return version
	}
	return sixthVersion
}

// readOldKind reads the two kinds that stood for a Push with a replica, and for an imported one.
func (h *Header) readOldKind(r *codec.Decoder) {
	const replicaPush, importedPush = 5, 6
	switch h.Kind {
	case replicaPush:
		h.Kind = Push
		h.HAReplica = HAReplica(r.Uvarint64())
	case importedPush:
		h.Kind = Push
		h.Imported = true
	}
}

// moveOldFlags takes two flags out of the numbers that stood for them.
func (b *Batch) moveOldFlags() {
	switch b.Kind {
	case Push:
		b.Confined = b.Epoch != 0
		b.Epoch = 0
	case Resend:
		b.Partial = b.Seq != 0
		b.Seq = 0
	}
}

// Verdicts had no flags until format 6, and the end of the detail stood for FailsElsewhere.
const (
	oldVerdictsVersion = 2
	oldFailsElsewhere  = " (another sender finds a target of this producer failing)"
)

// The last formats whose collectors know of no flags, and of no Verdict.RefusedAt.
const lastWithOldVerdicts, lastWithoutRefusedAt = 5, 7

// AppendVerdictsFor is AppendVerdicts for a collector that writes a format.
func AppendVerdictsFor(format int, dst []byte, verdicts []Verdict) []byte {
	switch {
	case format <= lastWithOldVerdicts:
		return appendOldVerdicts(dst, verdicts)
	case format <= lastWithoutRefusedAt:
		verdicts = slices.Clone(verdicts)
		for i := range verdicts {
			verdicts[i].RefusedAt = ""
		}
	}
	return AppendVerdicts(dst, verdicts)
}

func appendOldVerdicts(dst []byte, verdicts []Verdict) []byte {
	dst = appendCount(append(dst, oldVerdictsVersion), len(verdicts))
	for _, v := range verdicts {
		if v.FailsElsewhere {
			v.Detail += oldFailsElsewhere
		}
		dst = v.appendCommon(dst)
	}
	return dst
}

func (v *Verdict) moveOldFlags() {
	v.Detail, v.FailsElsewhere = strings.CutSuffix(v.Detail, oldFailsElsewhere)
}

// Confinable returns a batch in a version that has room for Confine. One that cannot be read is left for the shard to refuse.
func Confinable(encoded []byte) []byte {
	var b Batch
	if len(encoded) == 0 || encoded[0] > fifthVersion || b.Decode(encoded) != nil || b.Kind == Push {
		return encoded
	}
	return b.AppendTo(nil)
}
