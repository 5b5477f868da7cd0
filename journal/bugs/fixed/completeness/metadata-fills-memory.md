# Descriptions of metrics filled servers and gateways, and only one of each metric was kept

**How it showed.** Some hundred pushes of long help texts took a server to twice its `--memory`, for good. One push of 1 MB, whose 4,000 producers shared one text, took a gateway to 1.5 GiB. And of twelve descriptions of one metric, `/api/v1/metadata` listed six.

**Found by.** The outside review of 0.2.

**Cause.** A shard bounded the number of descriptions and not their bytes, never dropped one, and kept only the last for each metric. A gateway copied a text into the batch of every producer that referred to it.

**Fix.** A help text is cut to 2 KiB, in the gateway and again in the shard. One push passes on at most 8 MiB of descriptions. A shard keeps 12 MiB, and drops those that it heard longest ago, so a flood leaves no trace once senders have repeated theirs. It keeps up to 32 for one metric, and drops one that has not been heard for half an hour while another has.

**Test.** `TestDescriptionsAreBoundedAndTheNewestStay` and `TestEachDescriptionOfAMetricIsListedWhileItIsInUse` in `internal/query`, and `TestOneTextThatManyProducersShareIsNotCopiedWithoutBound` in `internal/collector/receive`.

**Cost.** In format 5 a checkpoint says when each description was heard, and a delta lists those that were dropped. What format 4 has let in is trimmed within a minute of the rise.
