# Two sides that had each recovered without the other both went on answering

**How it showed.** In simulation. Six servers are split in halves, and an operator runs `vouch recover --without` on each. When the network is back, both acknowledge and answer, each without the other's samples. Only the log had a line about it.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Neither history gives way once both have taken entries, which is right, and nothing else was done about it.

**Fix.** A server refuses queries and samples while it hears of a leader in the rival history. Senders keep their samples meanwhile. A single disk that returns from a rival leads nothing, and so stops nobody.

**Test.** `TestTwoRecoveriesThatBothWentOnKnowOfEachOther` in `log/consensus`, and `TestAStoreWithARivalNeitherAnswersNorAcknowledges` in `storage/store`.

**Cost.** Such a cluster serves nothing until an operator stops one side.
