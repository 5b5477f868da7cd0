# A sender whose lane had been released could send a second value

**How it showed.** A standby's lane made room for another replica. Other values for its times then got a 204, and a plain resend took its samples out of an earlier cut.

**Found by.** An independent test of an aged cluster.

**Cause.** A new lane took every sample for new.

**Fix.** A producer keeps the time of its released lanes' newest sample. A lane that is made later looks up its samples until then in the store.

**Test.** `TestASenderWhoseLaneWasReleasedKeepsItsFirstValues`.

**Cost.** A new format of the roster's checkpoint.
