# A round with a lie to a straggler is certified (open)

**How it showed.** The victim was 500 ms slow. The true version of that round was certified, the agents acted on it, and the liar was named only afterwards.
If only the victim's links to the witnesses were slow, even a dispatch that covered it was saved first, since the liar passed on its answers.

**Found by.** A test of lies under ordinary faults, on real processes. The second case was found by reading, and shown in the simulator.

**Cause.** A round does not wait for a straggler, so nobody yet knows what that was sent.

**Fix, of the second case.** From format 4, a report with a result lists the last eight headers that its agent has not seen certified. No witness signs a dispatch without those reports.
So it holds the proof first, unless the leader has buried its lie under eight more such headers. The agent shows the witnesses those too, over the slow link.

**Still open.** Until the straggler answers, the witnesses have received the very same messages as under an honest leader. So they must either certify that round, or wait for the straggler in every round, which is promised not to happen.

**Test.** `TestALieToAStragglerIsProvedBeforeADispatchCoversIt`. `TestARoundWithALieToAStragglerIsNotCertified` is expected to fail, and so is `TestAResultListsALieThatIsBuriedUnderMoreHeaders`.
A longer list would only take more headers to fill, and the victim cannot tell which of them is the lie. We have built no other cure for that.

**Cost.** About 240 bytes of a report for each such header. A clean interval has none.
