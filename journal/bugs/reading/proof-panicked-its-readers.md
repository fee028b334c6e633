# A forged proof crashed every replica and client that read it

**How it showed.** A review made a proof from the roster and one replica's key, which could be a retired one. One boundary in it had two angles and one fine
part. Every replica, mirror and client that checked it panicked with an index out of range.

**Found by.** The review of 582b9f50.

**Cause.** A proof of miscomputation can call every region absent, so its accused can invent all of it. The check of a pair read a dispatch's boundary values
that nothing had validated.

**Fix.** `WideAngles` and `WidePrices` leave out fine parts unless there is one for each figure. As a net under that, `Proof.Verify` turns a panic into an
error, and `parallel.Run` hands a worker's panic to its caller. A replica's solves and checks [have one too](../consensus/panic-in-a-check-stopped-its-replica.md).

**Test.** `TestProofWithShortFineAnglesCrashesNoReplica` and `TestProofWithShortFineAnglesCrashesNoReader`. `TestShortFineAnglesCrashNoCheckOfAPair` goes round
the net, and `TestAWorkersPanicIsTheCallers` tests the handing over.

**Cost.** None that we measured. A fault in the check of a proof now loses a conviction, and not the process.
