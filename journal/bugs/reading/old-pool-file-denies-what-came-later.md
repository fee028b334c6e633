# A reader with an old `pool.json` denied what came later

**How it showed.** A new client said that the pool had never had a region which had joined. `Recipients` failed for a later proof, and `status` went by the old deadline and names.

**Found by.** A test of the clients.

**Cause.** Each looked at the file that it was given, and not at the pool's amendments.

**Fix.** The client fetches them before it denies a region or a roster, and `status` uses those that it has read.

**Test.** `TestAClientWithTheFoundingFileDeniesNothingThatCameLater` and `TestStatusGoesByTheAmendmentsThatItHasRead`.

**Cost.** One more question, only for what the client does not know.
