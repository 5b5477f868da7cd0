# A server whose reads hung kept its rules, and they did not page

**How it showed.** On one server, reads of stored samples were made to hang, while its log went on. It stayed ready. Of 40 rules, 10 had not paged after 170 s, though the other servers answered their queries. Only `VouchRulesUnknown` fired.

**Found by.** A tester of the core.

**Cause.** A rule belongs to a server for as long as that sends heartbeats and is ready, which says nothing of whether its evaluations end. No deadline ends a read of a file, so the workers were soon all stuck, and nobody else looked at their rules.

**Fix.** The two servers that would own a rule next watch it. If it stands still for 30 s though its step is complete, the first decides it, and then each step that is 15 s overdue, until the owner takes one first. The second waits twice as long.
The owner keeps the rule, since a server that gave its rules up for being slow would pass an overload on, and at last leave them with nobody. A stand-in has three workers of its own, which begin nothing while the server's own rules wait.
A step can now be taken by another server while it waits for a worker, so a worker checks that the rule is where the scheduler found it.

**Test.** `TestTheRulesOfAServerWhoseReadsHangAreStillDecided` in `internal/ruler`. `TestServersThatAreAllOverloadedKeepToTheirOwnRules` fails if stand-ins do not give way. In the tester's case all 40 rules paged within 32 s on three servers. On five there was [a second cause](../storage/a-replica-whose-reads-hung-passed-for-a-busy-one.md).

**Cost.** Such a server's pages are 15 to 30 s late, and later if its rules are costly or many. Nobody stands in while the others are overloaded themselves, and `VouchRulesUnknown` then fires as before. While a stand-in keeps up, only its log and `vouch_rule_decision_seconds` show that the owner is unwell, and the owner's corrections wait until it has recovered.
An idle server also stands in for one that is overloaded, with up to three queries at a time that may read that one's shards.
