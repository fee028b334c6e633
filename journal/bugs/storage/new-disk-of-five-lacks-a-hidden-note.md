# A new disk of five was ready without a confirmed entry

**How it showed.** A write was on the lost disk, with a liar, and with a slow peer. The new disk heard three peers, of which the liar hid the note, and became ready.

**Found by.** [A review of the vault](../../reviews/review-vault.md), which left it as a limit.

**Cause.** Three peers of four share only one replica with the majority that stored a note.

**Fix.** Unless it has heard every peer, a new disk first settles an inventory. The agents' marks then make it fetch every note that was settled. Waiting for all four peers is simpler, but one dead site would then keep every new disk from being ready.

**Test.** `TestANewDiskOfFiveIsNotReadyWhileALiarHidesAConfirmedNote`.

**Cost.** While a peer is away, a new disk of five also needs a quorum of the agents.
