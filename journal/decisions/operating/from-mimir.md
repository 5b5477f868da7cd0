# A path from Mimir and Thanos

> Current. Their paths, rule files and ruler API, reading a rule file back, and retiring by a selector.

**The problem.** An operator's trial of the move found no `/api/v1/push`, no `/prometheus`, no ruler API, and rule files refused for one field. Retiring a depot took a `curl` for each host.

**Paths** are rewritten once, before any check. Registering each twice would have given every list of roles and reads a second spelling to forget.

**The ruler's API.** Each group is a file of its own.

| option | outcome |
| --- | --- |
| a namespace is a file | Not built. A change to one group would read and rewrite the others, and two clients could undo each other. |
| list every loaded file | Not built. A client that syncs deletes what it sees and does not have, so it would remove files from `--rules` and from Git. |
| write groups out from what was parsed | Not for this API. Defaults are filled in and labels merged, so a client would find a difference in each group at each sync. |
| **keep the text of files that name a namespace** | Others pay nothing. `vouch rules get` writes those out from what was parsed. |

`source_tenants` is refused, since dropping it would change what a rule reads.

**`vouch retire --match`** takes only producers that are absent or down. Retiring a live one would end its series until its next sample. `--dry-run` lists them first.

**Not done.** The requests were written from Mimir's documents and its client's source, and `mimirtool` itself was not run. [Their buckets](../ingest/import-from-a-bucket.md) have an entry of their own.

**Timed,** once each, with one server on three busy cores: `retire --match` took 0.06 s for 5 producers and 1.3 s for 10,000. For 5 rules and 10,000, `rules apply --shadow` took 0.07 and 1.9 s, and `rules get` 0.05 and 0.3 s.
