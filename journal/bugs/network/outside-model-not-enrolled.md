# An agent bid a model of the outside that was not the enrolled one

**How it showed.** Two holders of gateways followed the runbook to change their model of an outside network. One restarted before the amendment, or only one restarted after it. Every interval was saved with all regions covered,
and with 30 MW generated for a load that was nowhere. By reading, a gateway's load that was edited in `region.json` did the same.

**Found by.** A tester, on real processes.

**Cause.** The model's digest was compared only between enrolments, and never with the file that an agent ran on. The digest is also just a string in that file, since it covers the other members' gateways too.

**Fix.** An agent takes no part unless its file has its enrolment's digest. That alone would leave the late agent held at its old loads, beside the other's new ones, so a stand-in now lapses when its region's model changes.
The interval is then [refused](gateway-leaves.md) until that agent has been restarted. A region's file also has a checksum of its own gateways, and is refused if they no longer match it.

**Test.** `TestAnAgentWhoseModelOfTheOutsideIsNotItsEnrolledOneStaysOut`, `TestNoRegionIsHeldAtTheLoadsOfAnOldModelOfTheOutside` and `TestARegionsFileWhoseGatewaysWereEditedIsRefused`.

**Cost.** After a change of model, intervals are refused from the first holder's restart until the last one's. An earlier program cannot read a file with the checksum, and a file that it wrote has none until it is cut again.
The checksum guards against a slip, and not against an operator who means to misstate its load.
