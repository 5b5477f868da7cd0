# With the example for Alertmanager, any dead host muted every page that was held back

**How it showed.** It was found by reading. A large fleet always has a dead host, and `HostDead` inhibited `VouchRulesUnknown` for missing producers, whichever those were.

**Found by.** The outside review of 0.2.

**Cause.** The inhibition matched both severities of that alert, and it has no label that could tie it to a host.

**Fix.** The example inhibits only the ticket.

**Test.** `TestTheExampleMutesNoPageThatIsHeldBack` in `tools/alerts`.

**Cost.** A dark depot that holds an alert back is two pages.
