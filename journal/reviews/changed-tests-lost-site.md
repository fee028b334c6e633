# Tests changed with the audits of a lost site

- `agent.TestTheDispatchDoesNotDecideWhatIsAudited` begins twenty audits of one dispatch. It now forgets the last audit before each, as it forgot the count of draws, since a repeated dispatch keeps its draw.
