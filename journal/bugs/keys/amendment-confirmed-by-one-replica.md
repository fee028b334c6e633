# An amendment was confirmed when one replica alone held it

**How it showed.** Site 1's links were cut, but its API could be reached. A clerk submitted the rotation of a stolen key there, and `pool amend` said that the pool had adopted it.
The pool went on under the old key. Site 1 then lost its disk, and the amendment was gone, with no word to anyone.

**Found by.** A tester, on real processes.

**Cause.** A replica answered 200 once it had stored the amendment itself. The client was content with a majority of the URLs that it had been given, and the guide says that one is enough.

**Fix.** A replica answers 200 only once a majority of the newest roster's replicas say that they hold that version. It takes their word from their statuses and from visits,
which are all that a pool has while it waits for the switch from format 1. After 10 s it answers 503 with the code `not_spread`, and keeps spreading the amendment.
A client that has the URLs of a majority counts such answers for itself, so sites that are being moved or replaced, and cannot hear each other, still confirm.

A lying peer can claim a version that it lacks, but that misleads only a replica which has not reached an honest one, and that takes a second fault. By keeping silent it holds up nothing.
A clerk with one URL has only that site's word. No more can be had until the next dispatch, which is signed with its version.

**Test.** `TestAnAmendmentThatOneReplicaAloneHoldsIsNotConfirmed`, `TestAnAmendmentToAPoolOfFormat1IsConfirmedOnceAMajorityHoldIt`, `TestOnlyTheNewestRostersReplicasConfirmAnAmendment`,
`TestAnAmendmentThatChangesEveryReplicasKeyIsConfirmed` and `TestAClerkWhoReachesAMajorityNeedsNoReplicasWordForTheOthers`.

**Cost.** The answer comes a heartbeat later, or after a second or two if the replicas' keys change. A site that the amendment replaces can no longer confirm it alone. No message has changed.
