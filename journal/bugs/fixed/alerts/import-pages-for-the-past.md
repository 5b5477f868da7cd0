# An import paged for targets that had left days ago

**How it showed.** `up == 0` and `HostDead` fired for a target whose last sample was ten days old.

**Found by.** The outside review of 0.2.

**Cause.** The roster took imported samples for a sender that was late, and then silent.

**Fix.** A series remembers that it has come only by an import. Such an `up` gets no zeros and makes no producer absent, and a producer with only such series never pages. They are still named, since the rest of the import may be on its way.

**Test.** `TestATargetThatHasOnlyBeenImportedPagesNobody` in `internal/ruler`.

**Cost.** A host that died before it ever pushed is not paged by Vouch. The rule is part of format 5.
