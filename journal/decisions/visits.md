# Learning new keys without a link

Links are pinned to the keys in the roster, and amendments travel over links. So when two replicas of three
got new keys while the third was away, no agent could link to anyone, and the pool stopped until operators
copied `pool.json` by hand. The simulator had hidden this by doing that copying itself. Without that help,
`TestPoolGoesOnWhenReplicasGetNewKeysWhileOneIsAway` shows the halt.

| option | why not, or why |
| --- | --- |
| A replica goes on showing its old key to those who lack the amendment. | Not built. A replica whose keys were lost, or which was replaced, has no old key. |
| Agents fetch `pool.json` from a replica's HTTP API. | Not built. Away from loopback that needs a token and a certificate that agents do not have. |
| Link to whatever key is shown, and take only amendments from it. | Not built. A lying replica could pass the connection on to an honest one, where it would displace the agent's real link. |
| **A visit:** a connection that is marked as no link, on which the two ends compare versions. | It needs no trust in the peer, and displaces nothing. |

A visit carries amendments both ways, and the caller tries each of its own keys in turn, because the same halt
arises when only the agents have an amendment that changed their keys. `TestPartiesThatKnowNoneOfEachOthersKeysFindEachOther`
plays three such cases over real sockets.

The failed dial that starts a visit counts against the replica's 50 handshakes a second for strangers. We have not
measured how long thousands of agents take to get through that. And nothing here helps an agent that knows no
running replica's address.

## The details, in format 3

Two parties cannot link if one has missed a change of the other's key. The one that dials then makes a **visit**: a connection on which it accepts any key, and on which
the two only pass on amendments. Those carry their consents, so it does not matter who brings them. None is sent to a key that the pool has never listed.

Two parties of which one does not know the other's format have only a visit. So an old program is never sent what it would take for a lie, and to the pool it is simply down.
