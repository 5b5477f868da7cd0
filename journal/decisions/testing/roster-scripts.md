# The roster's rules as scripts

> Current. Why each rule of the roster has a story that can be read without the code.

## The problem

The roster's README had twenty rules. Their tests were in `internal/query`, in Go, each with helpers of its own. A reviewer could not tell which rule had a test, or see what a user gets when it applies.

## Options

| option | why not, or why |
| --- | --- |
| The simulation's scripts | Their hosts have a fixed page and send by themselves. These rules are about single requests that come late, early or never. |
| The names of small worlds | They have an oracle, but only one kind of target, and a name is no story. |
| **Requests and questions, line by line, on one real shard** | Five commands were enough. A sample's value is its time, so an answer shows whose scrape it has. |

No oracle checks a script, so `-rewrite` can make a wrong answer pass. The worlds and the simulation remain the proof, and the scripts say what is meant. Each is also played with a restart before every answer, which must change nothing.

## What writing them showed

Three of the first stories did not go as the README had led their author to expect. None was a bug.

- A series that leaves its schedule with two like gaps has a new interval, and is not named.
- A series that an OTLP export ends gets no marker. Its last value stays for the lookback, as in Prometheus, and only its absence is no longer named.
- A slow series is not named when only the export of its turn is lost, if the next comes within half its interval. A slower series may have waited for that one, and an export without it ends it.
