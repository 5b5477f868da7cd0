# Old names

The earlier entries use words that the code and [the glossary](../docs/glossary.md) have since given up.

| in the journal | now |
| --- | --- |
| archive | of labels, cold index; of a frame, raw store; of a recording rule, still archive |
| audience | selector state |
| beat | in the store, group commit; between servers, heartbeat |
| blind, `VouchBlind` | unknown, `VouchRulesUnknown` |
| bulk, habit, stranger | over quota, usual rate, unknown sender |
| bulletin, edition, moment, standing | in the roster: update, undo record, publication, progress |
| census | replica status; of series, a count |
| charter | cluster metadata |
| cohort, seat, attendance | shared scope, member state, scope state |
| copy, holder | replica, owner |
| course | a clock's estimate |
| deaf | refusing senders, which pauses the detection of absence |
| door, guest, knock, invitation | backlog admission, admitted sender, probe, grant |
| episode | an occurrence of an alert |
| excerpt, ask | read response, read request |
| hole | in a query, placeholder; in the log, damaged entry; in a file of samples, lost span |
| image | snapshot |
| journal, line (of a shard's summaries) | change log, entry |
| keeper | of memory, heap monitor; in the log, state machine |
| layout | of a batch, series list; of the cluster, placement |
| lean, outlook | direction, assessment |
| line (of the roster) | absentee |
| lineup, ticket, parcel | write queue, pending batch, record in flight |
| memo, sheet | results cache, window cache or the cache of coverage; function cache |
| outline | unlisted series |
| patience, shun | hedge delay, timeout, longest delay or staleness bound; mark unhealthy |
| reading | of the roster, completeness report; of raw samples, read buffer |
| remark, note | annotation |
| replica (of a Prometheus) | HA replica |
| roll | producer list |
| roomy, tight, full, `VouchMemoryTight` | memory pressure: none, high, critical; `VouchMemoryHigh` |
| `Rules` (of a shard) | limits |
| run (of summaries) | extent |
| rush, lull | burst, trough |
| seat, heir (in the store) | shard handle, pending reader |
| slice | view |
| speaker, overhear | the notifying server, reading Alertmanager |
| stamp | sentinel file |
| survey | validating extents |
| tally | producer count |
| the peer, the yardstick | Prometheus with recording rules, the reference workload |
| turn (of a producer) | transition |
| view (of a recording rule) | recording |
| way, family | variant, variant set |
