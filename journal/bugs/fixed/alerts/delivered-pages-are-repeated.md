# A relabelled page lingered, or resolved falsely

**How it showed.** After a reload with new external labels, the alert under the old ones fired for an hour. And of two alerts that relabelling made equal, the end of one resolved the other.

**Found by.** Independent tests on real processes.

**Cause.** A link knew an alert by its labels before relabelling, and Alertmanager by those after. A reload made links that remembered nothing.

**Fix.** A link knows an alert by the labels that it sends. A new link inherits what the old one had told the same address, and ends what is no longer wanted.

**Cost.** A link keeps each alert's relabelled labels. [A restart still forgets](../../../limits/a-successor-does-not-know-what-was-said.md).

**Tests.** `TestAReloadEndsAlertsUnderTheirOldLabels` and `TestAlertsThatRelabellingMakesEqualAreOne`.
