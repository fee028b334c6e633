# Inputs for a link to the outside were dropped, and its MW were left out of the export

**How it showed.** `links.csv` put a link of 100 MW out, and the pool made 500 MW for a load of 600. With the link in, a net export of 300 MW brought in 400. A running pool had no input for such a link.

**Found by.** A test of pools beside outside networks.

**Cause.** The link became part of two buses' shunts as the case was read.

**Fix.** A region's file lists such links, with where their power appears, and the usual `links` input moves it. A schedule counts the links. Neighbours compare their figures for each, as they do schedules. A ramp rate is refused.

**Test.** `TestAPoolBesideAnOutsideNetworkIsDispatchedAsTheWholeGridWouldBe`, `TestARunningPoolTakesInputsForALinkToTheOutside` and `TestALinkToTheOutsideTakesNoRampRate`.

**Cost.** Every member that holds a gateway must be given the link's inputs.
