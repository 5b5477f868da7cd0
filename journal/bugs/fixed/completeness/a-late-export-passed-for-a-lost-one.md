# A late OTLP export passed for a lost one, and a series that had simply ended was named

**How it showed.** On a busy machine, `TestAHealthyFleet` now and then had a `gap` for a series that an export had left out, though no export was missing.

**Found by.** The project's own tests or fault scenarios.

**Cause.** Such a series was named if that export came over one and a half intervals after its last sample. The interval is the shorter of the last two gaps, and one late export makes the next gap short.

**Fix.** The longer of the two gaps counts too, unless they keep to a schedule, as for a series that goes on. The test's checker was wrong as well: it took no notice of a real pause before such an export, and of any other only after 8 s. It now allows a pause to be named once its end has been sent.

**Test.** `TestALateExportIsNoMissingOne`.

**Cost.** It takes format 5.
