# Tests changed when every replica came to make the dispatch

See [the entry](../decisions/dispatch-at-once.md). None was removed, and no limit or seed changed.

| test | change | why |
| --- | --- | --- |
| every plot of the simulator | A dishonest leader's `ShortRound` is replaced by the whole round and all the copies, and a dishonest witness is sent the whole as well (`short.go`). The referee is shown the content of each. | Either may do that, and the plots alter those frames. `short_test.go` has the liars that keep the short header. |
| a `Moment` at a `Round` | It is also met by a `ShortRound`. | That is now how a final round begins. |
| `TestAKeyThatIsRetiredInAnIntervalCannotSaveADispatchThatNoWitnessChecked`, `hideConfirmation` | They look up the content of a `ShortRound`. | It crosses no link. |
| the drill's test of a clean run at 20 ms | It counts a `ShortRound` as a round. | The same. |
| the drill's `equivocate`, `skew` and `replay` | The attacker asks its core for the whole dispatch, and leaves no victim to a witness. | A witness would send the victim the truth first. |
| the drill's `tamper` | It strikes the victim's copy whoever sends that. | It may be a witness. |
| `TestADispatchThatIsWrongAtTheAgentsBorderIsDeclined` | Its large shift of the angles also clears their fine parts. | After a change in the solver those no longer fitted the shifted angles, so the agent declined before it came to the balance. |
| the client's `rewriting` liars | They answer with the document, though asked for the binary form. | They alter its text. `binary_test.go` alters the binary form. |
| scripts 01, 05 to 10, 15, 19, 21 and 25 | Written again. | The messages differ. |
| `TestLeaderCannotHaveAWitnessSendALargeCopy` | It clears the copies' sizes after it has swollen a brief. | The audit's job now measures them. |
| the tests that make a `Piece` | They call `NewPiece`. | That trims it, where the encoding did. |
| the node's `fillableFile` | It fails `WriteSyncedAt` too. | The store now writes with that. |

**Someone else checked the last three rows,** which are mechanical.
