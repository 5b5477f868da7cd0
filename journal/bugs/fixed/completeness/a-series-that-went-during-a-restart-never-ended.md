# A series that went while its collector was down got no stale marker

**How it showed.** A host rebooted into a new kernel, and for 5 minutes had two `node_uname_info`, so that a rule which joins on it failed for the whole fleet. A pod that left during a restart had its host absent for as long.

**Found by.** The outside review of 0.2.

**Cause.** A collector forgot its series when it stopped.

**Fix.** It keeps them in `--dir`, and the first good scrape marks those that it lacks. A series stays in the file for 20 s after its marker, which a crash could lose. A whole target ends likewise if its job is gone, or is static and no longer lists it. With other discovery it stays named, since discovery may just be failing.

**Test.** `TestASeriesThatGoesWhileItsLoopIsReplacedGetsAStaleMarker`, `TestATargetThatIsNotDiscoveredAgainEndsOnlyIfThatIsSure`, `TestAStaleMarkerThatDiesWithItsCollectorIsWrittenAgain`, `TestADamagedTargetsFileIsPassedOver`.
