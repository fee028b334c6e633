# Tests changed with the audits of a lost site

- `agent.TestTheDispatchDoesNotDecideWhatIsAudited` begins twenty audits of one dispatch. It now forgets the last audit before each, as it forgot the count of draws, since a repeated dispatch keeps its draw.
- `agent.TestAStandInIsFetchedOnceButEachDispatchIsCheckedAgainstIt` moves an angle of its second dispatch by 10⁻¹⁵. Under ADMM that dispatch had the very figures of the first, and so needs no new reply.
