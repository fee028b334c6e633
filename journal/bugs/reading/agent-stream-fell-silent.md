# An agent's stream fell silent while the replicas could not answer

**How it showed.** With one replica and two agents of four killed, twelve readers of another agent's stream saw 17 silences of 20 to 50 s in one minute. An idle stream must speak every 15 s.

**Found by.** A record of clients' requests under faults.

**Cause.** The loop that keeps a stream alive also asked the replicas whether the agent had caught up, which waits a patience when they cannot say. By then it was due to ask again, and chose at random between that, speaking and sending news.

**Fix.** The asking has a goroutine of its own. A reader that was already told that the agent may be behind gets news without waiting for an answer.

**Test.** `TestReplicasThatDoNotAnswerHoldBackNeitherNewsNorSignsOfLife`.

**Cost.** Up to two more goroutines for each stream. After such news, `caught_up` turns true in an event of its own.
