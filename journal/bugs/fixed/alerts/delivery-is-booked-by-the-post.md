# A refused page counted as sent, or blocked all others

**How it showed.** Alertmanager 0.25 refused an alert with the label `service.name`. Vouch counted it as accepted, and reported nothing. A proxy answered 413 to an alert of over 1 MiB, which was in every later post, so nobody was paged any more.

**Found by.** Independent tests on real processes.

**Cause.** A post succeeded or failed as a whole. One kind of 400 passed for a success, and any other refusal for an outage.

**Fix.** If a post is refused and an empty one is not, the post is halved until the alert is alone. That alert is then sent trimmed, and then without its annotations, since a report alone pages nobody.
If it is still refused, the server is mute: `vouch status` names the alert, the next server tries too, and it is tried again every 30 s.

**Not chosen.** Keeping a refused episode owed. A receipt is a position, so every later episode would be owed, and shown as firing, for ever.

**Cost.** About six more posts for each refused alert, once. An ended episode that is refused in every form is not replayed later.

**Tests.** `TestARefusedAlertPagesInALesserFormAndHoldsUpNoOther`, `TestAnAlertThatIsRefusedInEveryFormIsReportedAndTriedAgain` and `FuzzNoAlertOrDestinationHoldsUpAnother`.
