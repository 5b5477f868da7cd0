# No one type for all caches

> Current. The caches keep their own maps, since a library's costs more and fits only two of them.

A review of the design counted eight caches with a sweep of their own, and thought that one container would save 300 lines. We read them, and timed
`maypok86/otter` v2.4.0, which has weights, expiry and a clock that can be replaced.

| with 5,000 texts of queries | a map under a lock | otter |
| --- | --- | --- |
| a hit, in three runs | 29 to 41 ns | 201 to 216 ns |
| an entry | 44 bytes | 107 bytes |
| an empty cache | nothing | 20 KB and a goroutine |

| cache | what a common type would not do for it |
| --- | --- |
| prepared queries | An entry grows while it is in use. When the cache is full, newcomers wait, so that a flood of one-off queries evicts no open panel. |
| tiles | It thins a shelf before it drops it, and a session goes on using one that is dropped. |
| windows of raw samples | Each appended batch finds them by bundle, to spoil them. |
| counts of coverage | There is one for each set of selectors, and most are empty. |
| scopes, and compiled lists | They hold weak pointers, and have no bound of their own. |
| exchanges, and silent producers' shares | Nothing. These two fit. |

The containers of the last two have about 110 lines together. We estimate that the options and the adapter for our clock would take half of that back. That is not worth a
dependency, so we built no replacement. Think again if the cache of prepared queries is rebuilt with entries of a fixed weight.
