# An incident's page named the company that had taken the liar's place

**How it showed.** Replica 1 was proved to have lied, and another company then ran replica 1 under a new key. The console's page of that incident gave the new company's name as the party that was named.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** The page looked the party's number up in the newest roster. [The cure for old dispatches](old-dispatches-with-new-names.md) had not reached it.

**Fix.** The page takes the name from the enrolment of the key that the proof bars.

**Test.** `TestAnIncidentDoesNotNameWhoeverHasTakenTheLiarsPlace`, in a real browser.

**Cost.** None.
